package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static io.revmirror.etcd.PolledWatch.selectPrefix;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.revmirror.etcd.api.AlarmRequest;
import io.revmirror.etcd.api.ClusterGrpc;
import io.revmirror.etcd.api.CompactionRequest;
import io.revmirror.etcd.api.Event;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.MaintenanceGrpc;
import io.revmirror.etcd.api.MemberListRequest;
import io.revmirror.etcd.api.MemberStatusRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.RangeResponse;
import io.revmirror.etcd.api.WatchResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EtcdMonotonicityTest extends ThreeNodeFixture {
  private static final RangeRequest LOCAL_READ =
      RangeRequest.newBuilder().setKey(toBytes("grant")).setSerializable(true).build();

  @Test
  void restartedNodeAnswersNothingUntilItHasCaughtUp() throws Exception {
    etcd.putRow("grant", "granted");
    long revision = etcd.putRow("grant", "revoked");
    IntStream.of(1, 2, 3).forEach(cluster::stopNode);
    cluster.startNode(1);
    channel.shutdownNow();
    channel = PolledWatch.openChannel(cluster.getAddress(1));

    assertThat(
            List.of(
                KVGrpc.newFutureStub(channel).range(LOCAL_READ),
                MaintenanceGrpc.newFutureStub(channel)
                    .status(MemberStatusRequest.getDefaultInstance()),
                MaintenanceGrpc.newFutureStub(channel).alarm(AlarmRequest.getDefaultInstance()),
                ClusterGrpc.newFutureStub(channel)
                    .memberList(MemberListRequest.getDefaultInstance())))
        .allSatisfy(reply -> assertThatThrownBy(reply::get).hasMessageContaining("UNAVAILABLE"));
    assertWatcherIsRefused(0);

    cluster.startNode(2);
    cluster.startNode(3);
    RangeResponse firstAnswer =
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .until(() -> KVGrpc.newBlockingStub(channel).range(LOCAL_READ), _ -> true);
    assertThat(firstAnswer.getKvs(0).getValue()).isEqualTo(toBytes("revoked"));
    assertThat(new PolledWatch(channel).createWatcher(selectPrefix("grant"))).isEqualTo(revision);
  }

  @Test
  void isolatedNodeRefusesAWatcherThatResumesAheadOfIt() {
    long revision = etcd.putRow("grant", "granted");
    IntStream.of(2, 3).forEach(cluster::stopNode);

    assertWatcherIsRefused(revision + 10);
  }

  @Test
  void progressWaitsForAWatcherThatReplaysHistory() throws Exception {
    IntStream.range(0, 20).forEach(_ -> etcd.putRow("history", "v".repeat(200_000)));
    PolledWatch watch = new PolledWatch(channel);
    watch.createWatcher(selectPrefix("grant"));
    long revision = etcd.putRow("grant", "revoked");
    watch.readEvents(1);
    watch.createWatcher(selectPrefix("history").setStartRevision(1));
    watch.requestProgress();

    int eventCount = 0;
    WatchResponse response = watch.readResponse();
    for (; response.getWatchId() != -1; response = watch.readResponse()) {
      eventCount += response.getEventsCount();
    }
    assertThat(eventCount).isEqualTo(20);
    assertThat(response.getHeader().getRevision()).isEqualTo(revision);
  }

  /** Every revision has one event, so each watcher must see consecutive revisions. */
  @Test
  void watchersThatJoinUnderLoadSeeEachRevisionOnceAndProgressAtTheirOwn() throws Exception {
    Random random = new Random(1);
    long lastRevision = 300;
    int watcherCount = 40;
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () ->
                LongStream.rangeClosed(2, lastRevision)
                    .forEach(
                        revision ->
                            etcd.putRow("key", "v".repeat(revision % 50 == 0 ? 100_000 : 10))));
    PolledWatch watch = new PolledWatch(channel);
    Map<Long, Long> revisionsByWatchId = new HashMap<>();
    long storeRevision = 1;
    for (long watchId = 1; watchId <= watcherCount; watchId++) {
      long afterRevision = random.nextLong(1, storeRevision + 1);
      revisionsByWatchId.put(watchId, afterRevision);
      watch.sendCreateRequest(
          selectPrefix("key")
              .setWatchId(watchId)
              .setStartRevision(afterRevision + 1)
              .setPrevKv(random.nextBoolean()));
      if (watchId == watcherCount) {
        writer.join();
      }
      watch.requestProgress();
      WatchResponse response = watch.readResponse();
      for (; response.getWatchId() != -1; response = watch.readResponse()) {
        for (Event event : response.getEventsList()) {
          assertThat(event.getKv().getModRevision())
              .isEqualTo(revisionsByWatchId.merge(response.getWatchId(), 1L, Long::sum));
        }
      }
      storeRevision = response.getHeader().getRevision();
      assertThat(revisionsByWatchId.values()).containsOnly(storeRevision);
    }
    assertThat(storeRevision).isEqualTo(lastRevision);
  }

  @Test
  void nodeRefusesCompactedRevisionsBeforeItHasAppliedTheCompaction() throws Exception {
    int followerId = cluster.getFollowerId();
    try (EtcdConnection follower = new EtcdConnection(cluster.getAddress(followerId))) {
      long oldRevision = follower.putRow("grant", "granted");
      long revision = follower.putRow("grant", "revoked");
      CompletableFuture<Boolean> release = cluster.blockCoreLoop(followerId);
      try {
        follower.getKv().compact(CompactionRequest.newBuilder().setRevision(revision).build());
        follower.createWatcher(selectPrefix("grant").setStartRevision(oldRevision));

        assertThat(follower.takeWatchResponse().getCreated()).isTrue();
        assertThat(follower.takeWatchResponse().getCompactRevision()).isEqualTo(revision);
        assertThatThrownBy(
                () ->
                    follower.getKv().range(LOCAL_READ.toBuilder().setRevision(oldRevision).build()))
            .hasMessageContaining("compacted");
      } finally {
        release.complete(true);
      }
    }
  }

  private void assertWatcherIsRefused(long startRevision) {
    assertThatThrownBy(
            () ->
                new PolledWatch(channel)
                    .createWatcher(selectPrefix("grant").setStartRevision(startRevision)))
        .hasMessageStartingWith("UNAVAILABLE: NOT_READY");
  }
}
