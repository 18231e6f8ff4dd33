package io.revmirror.engine.memory;

import java.lang.ref.Cleaner;
import java.util.function.Supplier;

/**
 * Frees a native resource exactly once: when the guard is closed and no guarded action is running,
 * or when the guard becomes unreachable. Closing never waits for an action.
 */
public final class ResourceGuard implements AutoCloseable {
  private static final Cleaner CLEANER = Cleaner.create();

  private final String resourceName;
  private final Cleaner.Cleanable cleanable;
  private int runningActionCount;
  private boolean isClosed;

  /** {@code freeResource} must not refer to the owner of this guard. */
  public ResourceGuard(String resourceName, Runnable freeResource) {
    this.resourceName = resourceName;
    this.cleanable = CLEANER.register(this, freeResource);
  }

  /**
   * Returns the result of {@code action}, during which the resource stays allocated.
   *
   * @throws IllegalStateException if the guard is closed
   */
  public <T> T callGuarded(Supplier<T> action) {
    beginAction();
    try {
      return action.get();
    } finally {
      endAction();
    }
  }

  /** As {@link #callGuarded}, without a result. */
  public void runGuarded(Runnable action) {
    beginAction();
    try {
      action.run();
    } finally {
      endAction();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    freeIfUnused();
  }

  private synchronized void beginAction() {
    if (isClosed) {
      throw new IllegalStateException("the " + resourceName + " is closed");
    }
    runningActionCount++;
  }

  private synchronized void endAction() {
    runningActionCount--;
    freeIfUnused();
  }

  private void freeIfUnused() {
    if (isClosed && runningActionCount == 0) {
      cleanable.clean();
    }
  }
}
