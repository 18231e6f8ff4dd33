package io.revmirror.protocol.runtime;

import java.util.concurrent.Executor;

/**
 * Runs finite blocking tasks, such as disk I/O and compression. A task never waits for another
 * task. Each submitter bounds the number of tasks that it has outstanding.
 */
public interface WorkerPool extends Executor {
  /** Lets the queued tasks finish and discards later ones. Does not wait or interrupt. */
  void close();
}
