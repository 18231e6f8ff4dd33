package io.revmirror.client.internal.history;

import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.client.internal.admin.DefaultAdminProvider;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The administrative requests of a backup, which go to the cluster that its stream follows. */
public final class BackupAdmin implements AutoCloseable {
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(10);

  /** A silent member delays the status of the others by up to 4 s. */
  private static final long STATUS_TIMEOUT_MILLIS = 6000;

  private final @Nullable TlsConfig tlsConfig;
  private ClusterSelector selector;
  private volatile DefaultAdminClient admin;

  public BackupAdmin(ClusterSelector selector, @Nullable TlsConfig tlsConfig) {
    this.selector = selector;
    this.tlsConfig = tlsConfig;
    admin = createClient(selector, tlsConfig);
  }

  /** A change of the cluster fails the running requests. For one thread at a time. */
  public void setSelector(ClusterSelector current) {
    if (Objects.equals(current.expectedClusterId(), selector.expectedClusterId())) {
      admin.setEndpoints(current.endpoints());
    } else {
      DefaultAdminClient previous = admin;
      admin = createClient(current, tlsConfig);
      previous.close();
    }
    selector = current;
  }

  public CompletableFuture<SnapshotManifest> downloadSnapshot(Path path) {
    return admin.backup(path, SNAPSHOT_TIMEOUT);
  }

  /** Returns whether a leader answers, with a wall clock that agrees with the local one. Blocks. */
  public boolean verifyLocalClock() {
    long minMillis = System.currentTimeMillis() - BackupClock.MAX_SKEW_MILLIS;
    CompletableFuture<ClusterStatus> cluster = admin.getStatus();
    if (!Futures.waitForSuccess(cluster, STATUS_TIMEOUT_MILLIS)) {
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

  @Override
  public void close() {
    admin.close();
  }

  private static DefaultAdminClient createClient(
      ClusterSelector selector, @Nullable TlsConfig tlsConfig) {
    return new DefaultAdminProvider()
        .createClient(selector.endpoints(), tlsConfig, selector.expectedClusterId());
  }
}
