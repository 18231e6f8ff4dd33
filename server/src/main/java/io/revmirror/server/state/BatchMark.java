package io.revmirror.server.state;

/** What every node does after applying a batch. Each constant includes the work of the previous. */
public enum BatchMark {
  NONE,
  /** Write a checkpoint of the state after this batch. */
  CHECKPOINT,
  /** Write a checkpoint, then drop the history that it covers. */
  COMPACTION
}
