package io.revmirror.client.internal.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Compares the wall clock of every member with the local one. Methods block, and are for one thread
 * at a time.
 */
public final class ClockSurvey {
  /** Also bounds the uncertainty of the local time at which a node read its clock. */
  private static final long TIMEOUT_MILLIS = 2000;

  private static final long AGREEMENT_VALIDITY_NANOS = SECONDS.toNanos(1);

  /** A survey that waits for a silent member delays the batches, so it is repeated rarely. */
  private static final long DISAGREEMENT_VALIDITY_NANOS = SECONDS.toNanos(30);

  private final AdminClient admin;
  private boolean hasAgreement;
  private long surveyedRevision;
  private long expiryNanos = System.nanoTime();

  public ClockSurvey(AdminClient admin) {
    this.admin = admin;
  }

  /**
   * Returns whether all clocks agreed after the commit of {@code revision}, or within the last
   * second. Any member may have been its leader, so one that does not report its clock disagrees.
   */
  public boolean verifyClocks(long revision) {
    if (System.nanoTime() - expiryNanos >= 0 && (!hasAgreement || revision > surveyedRevision)) {
      hasAgreement = verifyAllClocks();
      expiryNanos =
          System.nanoTime()
              + (hasAgreement ? AGREEMENT_VALIDITY_NANOS : DISAGREEMENT_VALIDITY_NANOS);
    }
    return hasAgreement;
  }

  /** Returns whether the leader's clock agrees. */
  public boolean verifyLocalClock() {
    // A silent member delays the status of the others by up to two timeouts.
    return compareClocks(3 * TIMEOUT_MILLIS).stream()
        .flatMap(Optional::stream)
        .anyMatch(status -> status.role() == NodeRole.LEADER);
  }

  private boolean verifyAllClocks() {
    List<Optional<NodeStatus>> statuses = compareClocks(TIMEOUT_MILLIS);
    for (Optional<NodeStatus> status : statuses) {
      if (status.isEmpty()) {
        return false;
      }
      surveyedRevision = Math.max(surveyedRevision, status.get().replica().revision());
    }
    return !statuses.isEmpty();
  }

  /** Returns each member's status if its clock agrees, or an empty list if the query fails. */
  private List<Optional<NodeStatus>> compareClocks(long timeoutMillis) {
    long minMillis = System.currentTimeMillis() - BackupClock.MAX_SKEW_MILLIS;
    CompletableFuture<ClusterStatus> cluster = admin.getStatus();
    if (!Futures.waitForSuccess(cluster, timeoutMillis)) {
      return List.of();
    }
    long maxMillis = System.currentTimeMillis() + BackupClock.MAX_SKEW_MILLIS;
    return cluster.resultNow().nodes().stream()
        .map(
            node ->
                Optional.ofNullable(DefaultNodeReport.getStatus(node))
                    .filter(
                        status ->
                            status.timeMillis() >= minMillis && status.timeMillis() <= maxMillis))
        .toList();
  }
}
