package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static io.revmirror.etcd.PolledWatch.selectPrefix;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.ManagedChannel;
import io.grpc.ClientCall;
import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.ArrayList;
import java.util.Map;
import java.util.HashMap;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import io.revmirror.etcd.api.Event;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.MaintenanceGrpc;
import io.revmirror.etcd.api.MemberStatusRequest;
import io.revmirror.etcd.api.AlarmRequest;
import io.revmirror.etcd.api.ClusterGrpc;
import io.revmirror.etcd.api.MemberListRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.api.DeleteRangeRequest;
import io.revmirror.etcd.api.WatchResponse;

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
