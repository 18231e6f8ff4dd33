package io.revmirror.raft;

import io.revmirror.raft.log.RaftLog;

/**
 * When one voter, the leader included, last showed that it can help to commit a new entry: it had
 * synced every committed entry, and had either just synced more or had nothing left to sync.
 *
 * <p>Every commit follows such progress by a majority. A voter that answers heartbeats while its
 * disk is stalled, or while it downloads a snapshot or an old part of the log, shows none.
 */
final class SyncProgress {
  private final RaftContext context;
  private long durableIndex;
  private long progressNanos;

  SyncProgress(RaftContext context) {
    this.context = context;
    progressNanos = context.getNowNanos();
  }

  void recordDurableIndex(long index) {
    RaftLog log = context.log();
    if (index >= log.getCommitIndex() && (index > durableIndex || index == log.getLastIndex())) {
      progressNanos = context.getNowNanos();
    }
    durableIndex = index;
  }

  long getProgressNanos() {
    return progressNanos;
  }
}
