package io.revmirror.protocol.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The threads of one {@link SystemEnvironment}. It records whether any has run out of memory, which
 * may interrupt a task between any two statements. Recording allocates nothing.
 */
public final class RuntimeThreadGroup extends ThreadGroup {
  private volatile boolean hasRunOutOfMemory;

  static {
    // Resolving the classes that the method names would allocate at the first error.
    var _ =
        List.of(
            OutOfMemoryError.class,
            Throwable.class,
            Error.class,
            RuntimeException.class,
            Thread.class);
  }

  RuntimeThreadGroup() {
    super("revmirror");
  }

  /** Records {@code failure} if it is an {@link OutOfMemoryError}. Call it before logging. */
  public static void recordFailure(@Nullable Throwable failure) {
    if (isOutOfMemory(failure)
        && Thread.currentThread().getThreadGroup() instanceof RuntimeThreadGroup group) {
      group.hasRunOutOfMemory = true;
    }
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    recordFailure(failure);
    super.uncaughtException(thread, failure);
  }

  boolean hasRunOutOfMemory() {
    return hasRunOutOfMemory;
  }

  private static boolean isOutOfMemory(@Nullable Throwable failure) {
    return failure instanceof OutOfMemoryError
        || (failure != null && failure.getCause() instanceof OutOfMemoryError);
  }
}
