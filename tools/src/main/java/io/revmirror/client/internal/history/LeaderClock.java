package io.revmirror.client.internal.history;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.protocol.admin.NodeRole;
import java.util.concurrent.CompletableFuture;

/** The leader's wall clock, as its status reports it. */
public record LeaderClock(AdminClient admin) {
  /** A silent member delays the status of the others by up to 4 s. */
  private static final long TIMEOUT_MILLIS = 6000;

  /** Blocks, and returns false if no leader answers. */
  public boolean agreesWithLocalClock() {
    long minMillis = System.currentTimeMillis() - BackupClock.MAX_SKEW_MILLIS;
    CompletableFuture<ClusterStatus> cluster = admin.getStatus();
    if (!Futures.waitForSuccess(cluster, TIMEOUT_MILLIS)) {
      return false;
    }
    long maxMillis = System.currentTimeMillis() + BackupClock.MAX_SKEW_MILLIS;
    return cluster.resultNow().nodes().stream()
        .map(DefaultNodeReport::getStatus)
        .anyMatch(
            status ->
                status != null
                    && status.role() == NodeRole.LEADER
                    && status.timeMillis() >= minMillis
                    && status.timeMillis() <= maxMillis);
  }
}
