package io.revmirror.etcd;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Metadata;
import io.grpc.StatusException;
import io.grpc.stub.MetadataUtils;
import io.revmirror.etcd.api.WatchGrpc;
import io.revmirror.etcd.api.WatchRequest;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EtcdRequireLeaderTest extends ThreeNodeFixture {
  private static final String NO_LEADER = "UNAVAILABLE: etcdserver: no leader";

  @Test
  void newWatchStreamIsRefusedOnlyAfterTheFailoverTimeout() throws IOException {
    cluster.stopNode(1);
    cluster.stopNode(2);
    cluster.stopNode(3);
    channel.shutdownNow();
    cluster.getStore().startNode(1).getService().join();
    long startNanos = System.nanoTime();
    cluster.restartServer(1);
    channel = PolledWatch.openChannel(cluster.getAddress(1));

    // The Go client opens another stream after every other error.
    await().atMost(Duration.ofMinutes(1)).until(this::readStreamError, NO_LEADER::equals);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(3));
  }

  private String readStreamError() throws Exception {
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("hasleader", Metadata.ASCII_STRING_MARSHALLER), "true");
    var call =
        WatchGrpc.newBlockingV2Stub(channel)
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
            .watch();
    try {
      call.write(
          WatchRequest.newBuilder().setCreateRequest(PolledWatch.selectPrefix("key")).build());
      while (call.read(1, MINUTES) != null) {}
      return "the stream ended without an error";
    } catch (StatusException e) {
      return e.getMessage();
    }
  }
}
