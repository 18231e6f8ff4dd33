package io.revmirror.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.WatchResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class EtcdRecoveryTest extends ThreeNodeFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private AdminClient admin;

  @Test
  void watcherThatResumesAtASkippedRevisionIsCanceled() throws Exception {
    admin = AdminClient.create(cluster.getStore().getEndpoints(), null);
    admin.transferLeadership(1, TIMEOUT).join();
    long revision = etcd.putRow("key", "saved");
    long oldClusterId =
        etcd.getKv()
            .range(RangeRequest.newBuilder().setKey(EtcdConnection.toBytes("key")).build())
            .getHeader()
            .getClusterId();
    for (int nodeId : List.of(2, 3)) {
      cluster.stopNode(nodeId);
      Files.move(cluster.getStore().getDataDirectory(nodeId), directory.resolve("lost-" + nodeId));
    }
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.getStore().getNode(1).getStatus().join().topology().leaderId() == 0);
    cluster.startNode(2);
    cluster.startNode(3);
    admin.recover(RecoveryOptions.ofAbsentIds(List.of())).join();
    cluster.getStore().waitUntilReady();
    // As `revmirror server` does after a recovery.
    cluster.restartServer(1);
    etcd.close();
    etcd = new EtcdConnection(cluster.getAddress(1));
    channel.shutdownNow();
    channel = PolledWatch.openChannel(cluster.getAddress(1));
    PolledWatch watch = new PolledWatch(channel);
    watch.createWatcher(PolledWatch.selectPrefix("key").setStartRevision(revision + 2));

    WatchResponse response = watch.readResponse();
    assertThat(response.getCanceled()).isTrue();
    assertThat(response.getCompactRevision())
        .isStrictlyBetween(revision + 2, etcd.putRow("key", "new"))
        .isEqualTo(
            cluster
                .getStore()
                .getNode(1)
                .getService()
                .join()
                .getSkippedRanges()
                .getLast()
                .beforeRevision());
    assertThat(response.getHeader().getClusterId()).isNotEqualTo(oldClusterId);
  }
}
