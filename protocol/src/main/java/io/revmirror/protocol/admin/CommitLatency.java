package io.revmirror.protocol.admin;

/** Percentiles of the time from a commit's arrival until its reply, over the last few seconds. */
public record CommitLatency(long p50Micros, long p99Micros) {
  /** Stands for no recent commit, or for a node without monitoring. */
  public static final CommitLatency NONE = new CommitLatency(0, 0);
}
