package io.revmirror.client.internal.sync;

import io.revmirror.protocol.runtime.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Starts each task after a random delay. All mirrors apply the same stream, so a task that it
 * triggers would otherwise start in all of them at once, and fill a machine that they share.
 */
record StaggeredExecutor(
    Executor workers, EventLoop loop, RandomGenerator random, LongSupplier maxDelayNanos)
    implements Executor {
  @Override
  public void execute(Runnable task) {
    long boundNanos = maxDelayNanos.getAsLong();
    if (boundNanos == 0) {
      workers.execute(task);
    } else {
      loop.schedule(random.nextLong(boundNanos), () -> workers.execute(task));
    }
  }
}
