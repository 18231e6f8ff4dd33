package io.revmirror.protocol.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/** A worker pool whose threads start on demand and end when idle. */
final class ThreadWorkerPool implements WorkerPool {
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  private final ThreadPoolExecutor executor;

  ThreadWorkerPool(int threadCount, ThreadFactory threadFactory) {
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_TIMEOUT_SECONDS,
            SECONDS,
            new LinkedBlockingQueue<>(),
            threadFactory,
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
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
