package io.revmirror.client.internal.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.ClusterFloor;
import io.revmirror.client.internal.Futures;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.rpc.RpcConnection;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Excludes nodes that have the cluster's id but not its history, such as former hosts that have
 * elected a leader among themselves. Loop-confined.
 *
 * <p>Their term may be lower or higher than that of the real leader. A lower term is never
 * admitted, nor a second leader of the accepted term. A higher term is accepted once a quorum read
 * in it has reached the revisions that the process has seen, as it does under every real leader.
 * After a vouch, that read also tells which revisions were skipped or replaced; the process must
 * have seen none.
 */
final class TermFence {
  private static final long CHECK_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final Runnable changeHandler;
  private final Set<RpcConnection> pendingChecks = new HashSet<>();
  private long acceptedTerm;
  private volatile long commitTerm;
  private long probedRevision;
  private int acceptedLeaderId;
  private @Nullable String regression;

  TermFence(Runnable changeHandler) {
    this.changeHandler = changeHandler;
  }

  /** Returns whether a node that reports {@code topology} may answer the client. */
  boolean isAdmitted(Topology topology, UUID clusterId) {
    if (acceptedTerm == 0 && topology.mayHaveSkippedRanges(clusterId)) {
      return false; // A reply could precede the check that reports the ranges.
    }
    return topology.leaderId() == 0
        ? topology.term() >= acceptedTerm && !followsVouch(topology)
        : topology.term() == acceptedTerm && topology.leaderId() == acceptedLeaderId;
  }

  void inheritState(TermFence previous) {
    acceptedTerm = previous.acceptedTerm;
    commitTerm = previous.commitTerm;
    acceptedLeaderId = previous.acceptedLeaderId;
    probedRevision = previous.probedRevision;
  }

  void recordProbe(long revision) {
    probedRevision = Math.max(probedRevision, revision);
  }

  long getProbedRevision() {
    return probedRevision;
  }

  long getAcceptedTerm() {
    return acceptedTerm;
  }

  /**
   * Returns a term in which every revision that the client has received was committed. It may be
   * above the accepted term, because a stream continues during the check of a leader. Thread-safe.
   */
  long getCommitTerm() {
    return commitTerm;
  }

  /** Describes a newer leader that lacks a revision that the process has seen, or returns null. */
  @Nullable String findRegression() {
    return regression;
  }

  /**
   * Accepts a newer leader that {@code link} reports, if it has reached {@code revisionFloor} and
   * every probed revision. An operator's vouch may lose the latter, which no caller has seen.
   */
  void checkNewLeader(NodeLink link, ClusterFloor revisionFloor) {
    Topology topology = link.getTopology();
    RpcConnection connection = link.getConnection();
    if (topology.leaderId() == 0 || topology.term() <= acceptedTerm) {
      return;
    }
    if (!followsVouch(topology)) {
      commitTerm = Math.max(commitTerm, topology.term());
    }
    long minRevision =
        Math.max(revisionFloor.getRevision(), followsVouch(topology) ? 0 : probedRevision);
    if (minRevision == 0 && !topology.mayHaveSkippedRanges(connection.getWelcome().clusterId())) {
      acceptLeader(topology);
    } else if (pendingChecks.add(connection)) {
      Futures.addCallback(
          connection.call(new DelayProbe(), DelayProbe.class, CHECK_TIMEOUT_NANOS),
          (reply, _) -> {
            pendingChecks.remove(connection);
            if (reply != null && topology.term() > acceptedTerm) {
              onRevisionRead(topology, reply, minRevision, revisionFloor);
            }
          });
    }
  }

  private void onRevisionRead(
      Topology topology, DelayProbe reply, long minRevision, ClusterFloor revisionFloor) {
    long lostRevision =
        revisionFloor.findLostRevision(
            (revision, term) -> SkippedRange.isLost(revision, term, reply.skippedRanges()));
    if (lostRevision != 0) {
      regression =
          SkippedRange.describeLoss(
                  lostRevision, SkippedRange.isLost(lostRevision, reply.skippedRanges()))
              + ", which this process has seen; restart the process";
    } else if (reply.revision() >= minRevision) {
      for (SkippedRange range : reply.skippedRanges()) {
        SkippedRange.Tail tail = range.tail();
        revisionFloor.addReportedRange(
            range.afterRevision(),
            range.beforeRevision(),
            tail.committedRevision(),
            tail.lastLogTerm(),
            tail.vouchTerm(),
            tail.hasIntactMajority());
      }
      acceptLeader(topology);
      changeHandler.run();
    } else {
      regression =
          "the leader of term %d is at revision %d, but this process has seen revision %d"
              .formatted(topology.term(), reply.revision(), minRevision);
    }
  }

  boolean followsVouch(Topology topology) {
    return topology.term() / Topology.TERMS_PER_VOUCH > acceptedTerm / Topology.TERMS_PER_VOUCH;
  }

  private void acceptLeader(Topology topology) {
    if (followsVouch(topology)) {
      probedRevision = 0;
    }
    acceptedTerm = topology.term();
    commitTerm = Math.max(commitTerm, acceptedTerm);
    acceptedLeaderId = topology.leaderId();
    regression = null;
  }
}
