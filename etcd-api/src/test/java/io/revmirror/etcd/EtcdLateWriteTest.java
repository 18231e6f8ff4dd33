package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EtcdLateWriteTest extends ThreeNodeFixture {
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

  private long countGrants() {
    return etcd.getKv().range(RangeRequest.newBuilder().setKey(GRANT.getKey()).build()).getCount();
  }
}
