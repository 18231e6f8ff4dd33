package io.revmirror.systemtests.faults.worker;

/** A line on the standard input of a worker, which echoes it once it is done. */
public enum WorkerCommand {
  /** Starts or resumes reads and writes. */
  START_LOAD,
  /** Stops writing and waits for the writes in flight. */
  STOP_WRITES,
  /** Stops reading and waits for the reads in flight. */
  STOP_READS,
  /** Retries until a transaction and a fresh read have succeeded. */
  PROVE_PROGRESS,
  /**
   * Reads all items and the whole owner index at one revision, and waits for the feed to reach it.
   */
  READ_EVERYTHING
}
