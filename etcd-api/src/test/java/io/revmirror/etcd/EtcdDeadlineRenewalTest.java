package io.revmirror.etcd;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Deadline;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.PutResponse;
import io.revmirror.etcd.api.RangeRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EtcdDeadlineRenewalTest {
  @Test
  void writeAfterAShortPauseOutlastsItsFirstDeadline(@TempDir Path directory) throws IOException {
    try (EtcdCluster cluster = new EtcdCluster(directory, 1)) {
      // A stall of this process can exceed the timeout, so the attempt is repeated.
      long version =
          await()
              .atMost(Duration.ofMinutes(2))
              .ignoreExceptionsInstanceOf(ExecutionException.class)
              .until(() -> writeWhileLeaderIsBlocked(cluster), _ -> true);

      assertThat(version).isOne();
    }
  }

  /**
   * The timeout is 3 s and the last acknowledged ping 2 s old, so the first deadline ends within 1
   * s.
   */
  private static long writeWhileLeaderIsBlocked(EtcdCluster cluster) throws Exception {
    PutRequest put =
        PutRequest.newBuilder().setKey(EtcdConnection.toBytes("key-" + UUID.randomUUID())).build();
    try (DelayingProxy proxy = new DelayingProxy(cluster.getAddress(1));
        EtcdConnection etcd = new EtcdConnection(proxy.getAddress())) {
      etcd.putRow("other", "");
      proxy.setPaused(true);
      waitForMillis(2250);
      CompletableFuture<Boolean> release = cluster.blockCoreLoop(1);
      Future<PutResponse> response;
      try {
        response =
            KVGrpc.newFutureStub(etcd.getChannel())
                .withDeadlineAfter(Duration.ofSeconds(3))
                .put(put);
        proxy.setPaused(false);
        waitForMillis(1100);
      } finally {
        release.complete(true);
      }
      response.get(1, MINUTES);
      return etcd.getKv()
          .range(RangeRequest.newBuilder().setKey(put.getKey()).build())
          .getKvs(0)
          .getVersion();
    }
  }

  private static void waitForMillis(long durationMillis) {
    await().atMost(1, MINUTES).until(Deadline.after(durationMillis, MILLISECONDS)::isExpired);
  }
}
