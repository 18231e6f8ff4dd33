package io.revmirror.bench.worker;

/** What a worker process holds. */
public enum WorkerRole {
  /** A client without a mirror. It has its own process, so its commits delay no mirror's reads. */
  DIRECT_WRITER,
  /** A mirror on the coordinator's machine, which the coordinator pauses with a signal. */
  PAUSED_MIRROR,
  /** A mirror on the coordinator's machine that sends expensive requests. */
  HEAVY_CLIENT,
  /** A mirror that receives the read and transaction load. */
  MIRROR,
  /** A mirror that only follows the stream, which shows the cost of following. */
  PASSIVE_MIRROR,
  /** A process without a client, until a workload opens a mirror in it. */
  COLD_MIRROR,
  /** A process with many partial mirrors. */
  PARTIAL_PROCESS
}
