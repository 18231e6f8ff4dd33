package io.revmirror.etcd;

import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of three nodes with two connections to node 1. */
abstract class ThreeNodeFixture {
  @TempDir Path directory;
  EtcdCluster cluster;
  EtcdConnection etcd;
  ManagedChannel channel;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new EtcdCluster(directory, 3);
    etcd = new EtcdConnection(cluster.getAddress(1));
    channel = PolledWatch.openChannel(cluster.getAddress(1));
  }

  @AfterEach
  void stopCluster() {
    channel.shutdownNow();
    etcd.close();
    cluster.close();
  }
}
