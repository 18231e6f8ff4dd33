package io.revmirror.protocol.trace;

/**
 * A part of the latency of a transaction. The stages do not overlap, and their sum is the latency.
 * The ordinal is the wire encoding, so constants may only be appended.
 */
public enum TraceStage {
  /** The body runs, and its reads and writes are collected. */
  BODY,
  /** The attempt waits for the mirror's thread to wake up or finish other work. */
  MIRROR_QUEUE,
  /** Time in sockets, TLS and the network, including the wake-up of each receiving thread. */
  NETWORK,
  /** The leader derives index changes and hands the attempt to its consensus thread. */
  LEADER_PREPARATION,
  /** The attempt waits for the leader's scheduler, is validated, and waits for its batch. */
  LEADER_QUEUE,
  /** The node that the mirror streams from syncs the batch. */
  SYNC,
  /** That node waits until a majority has announced its sync. */
  QUORUM_WAIT,
  /** The committed batch waits until that node sends it. */
  STREAM_QUEUE,
  /** The mirror applies the batch and those that arrived with it. */
  APPLY,
  /** The caller's thread or executor wakes up, for a retry or the result. */
  CALLER_WAKE_UP,
  /** After a conflict, the leader withholds its reply until the transaction may retry. */
  LEASE_WAIT,
  /** After that reply, the mirror waits for the revision that the retry must read. */
  CATCH_UP,
  /** Before its body runs, the transaction waits for room in its client's window. */
  ADMISSION_WAIT
}
