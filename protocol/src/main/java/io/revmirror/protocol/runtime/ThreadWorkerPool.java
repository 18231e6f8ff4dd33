package io.revmirror.protocol.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/** A worker pool whose threads start on demand and end when idle. */
final class ThreadWorkerPool implements WorkerPool {
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  private final ThreadPoolExecutor executor;

  private ThreadWorkerPool(
      int coreCount, int maxCount, BlockingQueue<Runnable> queue, ThreadFactory threadFactory) {
    executor =
        new ThreadPoolExecutor(
            coreCount,
            maxCount,
            IDLE_TIMEOUT_SECONDS,
            SECONDS,
            queue,
            threadFactory,
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
  }

  static ThreadWorkerPool createBounded(int threadCount, ThreadFactory threadFactory) {
    return new ThreadWorkerPool(
        threadCount, threadCount, new LinkedBlockingQueue<>(), threadFactory);
  }

  /** Creates a pool in which no task waits for another. */
  static ThreadWorkerPool createUnbounded(ThreadFactory threadFactory) {
    return new ThreadWorkerPool(0, Integer.MAX_VALUE, new SynchronousQueue<>(), threadFactory);
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  ExecutorService getExecutor() {
    return executor;
  }
}
