package io.revmirror.protocol.runtime;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.function.Supplier;

/**
 * Keeps Netty's thread-locals off application threads, where they would retain the class loader.
 */
final class CallerThreadLocals {
  private CallerThreadLocals() {}

  /** Removes the thread-locals that {@code action} sets, unless the thread uses Netty anyway. */
  static <T> T callWithCleanup(Supplier<T> action) {
    boolean usesNetty = FastThreadLocal.size() > 0;
    try {
      return action.get();
    } finally {
      if (!usesNetty) {
        FastThreadLocal.removeAll();
      }
    }
  }
}
