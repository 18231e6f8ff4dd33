package io.revmirror.client.internal.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.protocol.admin.NodeStatus;
import java.util.concurrent.CompletionException;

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
      hasAgreement = compareClocks();
      expiryNanos =
          System.nanoTime()
              + (hasAgreement ? AGREEMENT_VALIDITY_NANOS : DISAGREEMENT_VALIDITY_NANOS);
    }
    return hasAgreement;
  }

  private boolean compareClocks() {
    long minMillis = System.currentTimeMillis() - BackupClock.MAX_SKEW_MILLIS;
    ClusterStatus cluster;
    try {
      cluster = admin.getStatus().copy().orTimeout(TIMEOUT_MILLIS, MILLISECONDS).join();
    } catch (CompletionException _) {
      return false;
    }
    long maxMillis = System.currentTimeMillis() + BackupClock.MAX_SKEW_MILLIS;
    for (NodeReport node : cluster.nodes()) {
      NodeStatus status = DefaultNodeReport.getStatus(node);
      if (status == null || status.timeMillis() < minMillis || status.timeMillis() > maxMillis) {
        return false;
      }
      surveyedRevision = Math.max(surveyedRevision, status.replica().revision());
    }
    return true;
  }
}
