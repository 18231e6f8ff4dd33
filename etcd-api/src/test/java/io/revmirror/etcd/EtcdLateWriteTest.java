package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.Deadline;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EtcdLateWriteTest extends ThreeNodeFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String PING_PAYLOAD = "revmirro";
  private static final PutRequest GRANT = PutRequest.newBuilder().setKey(toBytes("grant")).build();

  @AutoClose private DelayingProxy proxy;
  @AutoClose private EtcdConnection delayed;

  @BeforeEach
  void openPausedConnection() throws IOException {
    proxy = new DelayingProxy(cluster.getAddress(1));
    delayed = new EtcdConnection(proxy.getAddress());
    delayed.putRow("other", "");
    proxy.setPaused(true);
  }

  @Test
  void discardsAWriteThatArrivesAfterItsTimeout() throws Exception {
    assertThatThrownBy(() -> delayed.getKv().withDeadlineAfter(Duration.ofMillis(300)).put(GRANT))
        .hasMessageStartingWith("DEADLINE_EXCEEDED");
    proxy.setPaused(false);
    delayed.putRow("other", "");

    assertThat(countGrants()).isZero();
  }

  @Test
  void executesADelayedWriteOnlyOnceItsClientAnswers() throws Exception {
    // The node sends no periodic ping while the acknowledgment of this one is delayed.
    await().atMost(TIMEOUT).until(() -> proxy.isBuffered(PING_PAYLOAD));
    var response = KVGrpc.newFutureStub(delayed.getChannel()).put(GRANT);
    Thread.sleep(1200);
    proxy.flushBuffer();
    Thread.sleep(1200);
    assertThat(countGrants()).as("after the request").isZero();

    proxy.flushBuffer();
    Thread.sleep(200);
    assertThat(countGrants()).as("after a late acknowledgment").isZero();

    proxy.setPaused(false);
    response.get(1, MINUTES);
    assertThat(countGrants()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderDiscardsAWriteThatWaitedBeyondItsTimeout(boolean isForwarded) {
    int leaderId = cluster.getStore().waitUntilReady();
    try (EtcdConnection writer =
        new EtcdConnection(cluster.getAddress(isForwarded ? leaderId % 3 + 1 : leaderId))) {
      writer.putRow("other", "");
      CompletableFuture<Boolean> release = cluster.blockCoreLoop(leaderId);
      try {
        assertThatThrownBy(
                () -> writer.getKv().withDeadlineAfter(Duration.ofMillis(100)).put(GRANT))
            .hasMessageMatching("(?s)(DEADLINE_EXCEEDED|UNAVAILABLE|CANCELLED).*");
        // The node has the request once it answers a later one, and counts the timeout from its
        // arrival at the latest.
        writer
            .getKv()
            .range(RangeRequest.newBuilder().setKey(GRANT.getKey()).setSerializable(true).build());
        await().until(Deadline.after(100, MILLISECONDS)::isExpired);
      } finally {
        release.complete(true);
      }
      await().atMost(TIMEOUT).ignoreExceptions().until(() -> writer.putRow("other", "") > 0);
    }

    assertThat(countGrants()).isZero();
  }

  @Test
  void clientWithALongRoundTripWritesWithoutADeadline() throws Exception {
    proxy.setPaused(false);
    proxy.setResponseDelay(Duration.ofMillis(1200));
    // The reply to this read arrives after the last acknowledged ping has become too old.
    delayed.getKv().range(RangeRequest.newBuilder().setKey(GRANT.getKey()).build());

    KVGrpc.newFutureStub(delayed.getChannel()).put(GRANT).get(1, MINUTES);

    assertThat(countGrants()).isOne();
  }

  @Test
  void clientWhoseRoundTripExceedsHalfItsTimeoutWritesWhenItRetries() throws Exception {
    proxy.setPaused(false);
    proxy.setResponseDelay(Duration.ofMillis(600));
    delayed.getKv().range(RangeRequest.newBuilder().setKey(GRANT.getKey()).build());

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> delayed.getKv().withDeadlineAfter(Duration.ofSeconds(1)).put(GRANT).hasHeader());

    assertThat(countGrants()).isOne();
  }

  private long countGrants() {
    return etcd.getKv().range(RangeRequest.newBuilder().setKey(GRANT.getKey()).build()).getCount();
  }
}
