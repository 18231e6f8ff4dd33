package io.revmirror.raft;

import io.revmirror.raft.log.RaftLog;
import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the leader's log to one follower. It probes with empty requests until it finds a position
 * that both logs share, then pipelines entries within a byte window. A heartbeat names the last
 * entry sent, so a lost request causes a rejection and a new probe. A probe at the base of the log
 * tells a follower that cannot match it to fetch a snapshot.
 */
final class Replicator {
  private final RaftContext context;
  private final RaftLog log;
  private final int followerId;
  private final InFlightWindow window;
  private boolean probing = true;
  private boolean probeDue;

  /** The index before the next entry to send; while probing, the index being probed. */
  private long previousIndex;

  private long sentNanos;
  private long sentRound;
  private long sentCommitIndex;

  Replicator(RaftContext context, int followerId, long previousIndex) {
    this.context = context;
    this.log = context.log();
    this.followerId = followerId;
    this.previousIndex = previousIndex;
    this.window = new InFlightWindow(context.config().maxInFlightBytes());
  }

  void onResponse(AppendResponse response) {
    window.removeThrough(response.durableIndex());
    AppendResponse.Rejection rejection = response.rejection();
    if (rejection == null) {
      if (probing && response.receivedIndex() >= previousIndex) {
        probing = false;
        previousIndex = response.receivedIndex();
        window.removeAfter(previousIndex);
      }
    } else if (!probing || rejection.previousIndex() == previousIndex) {
      probing = true;
      LogPosition hint = rejection.hint();
      if (hint.index() > rejection.previousIndex() && !log.contains(hint)) {
        // The hint is the base of the follower's log. A probe there shows it that the logs differ.
        previousIndex = Math.min(hint.index(), log.getLastIndex());
      } else {
        previousIndex = log.findPossibleMatch(hint).index();
        // Repeating the rejected probe is left to the next heartbeat.
        probeDue = previousIndex != rejection.previousIndex();
      }
    }
  }

  void sendRequests(long round, AppendRequest.@Nullable Admission admission) {
    if (previousIndex < log.getBaseIndex()) {
      previousIndex = log.getBaseIndex();
      probing = true;
    }
    while (!probing && !window.isFull()) {
      List<LogEntry> entries = log.fetchEntries(followerId, previousIndex + 1, log.getLastIndex());
      if (entries.isEmpty()) {
        break;
      }
      window.add(entries);
      sendRequest(entries, round, admission);
    }
    if (probeDue || round > sentRound || isCommitNotificationDue()) {
      sendRequest(List.of(), round, admission);
    }
  }

  /** Sync notices usually make a notification redundant, so at most one is sent in each tick. */
  private boolean isCommitNotificationDue() {
    return !probing
        && getKnowableCommitIndex() > sentCommitIndex
        && context.getNowNanos() > sentNanos;
  }

  /** Returns the commit index, limited to the entries that the follower has been sent. */
  private long getKnowableCommitIndex() {
    return Math.min(log.getCommitIndex(), previousIndex);
  }

  private void sendRequest(
      List<LogEntry> entries, long round, AppendRequest.@Nullable Admission admission) {
    AppendRequest request =
        new AppendRequest(
            context.getTerm(),
            log.getPosition(previousIndex),
            entries,
            log.getCommitIndex(),
            log.getBaseIndex(),
            round,
            admission,
            new AppendRequest.Fingerprint(
                context.state().getIncarnation(), log.sumIncarnationsAt(previousIndex)));
    context.outbox().send(followerId, request);
    previousIndex += entries.size();
    sentNanos = context.getNowNanos();
    sentRound = round;
    sentCommitIndex = getKnowableCommitIndex();
    probeDue = false;
  }
}
