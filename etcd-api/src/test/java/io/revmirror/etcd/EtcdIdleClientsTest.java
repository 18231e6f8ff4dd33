package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static io.revmirror.etcd.PolledWatch.selectPrefix;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.etcd.api.LeaseGrantRequest;
import io.revmirror.etcd.api.LockGrpc;
import io.revmirror.etcd.api.LockRequest;
import io.revmirror.etcd.api.LockResponse;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.UnlockRequest;
import io.revmirror.etcd.api.WatchResponse;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Watchers and {@code Lock} calls that wait for other keys must not affect the active ones. */
class EtcdIdleClientsTest {
  private static final int MAX_LOCK_CALL_COUNT = 1024;

  private EtcdCluster cluster;
  private EtcdConnection etcd;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new EtcdCluster(directory, 1);
    etcd = new EtcdConnection(cluster.getAddress(1));
  }

  @AfterEach
  void stopCluster() {
    etcd.close();
    cluster.close();
  }

  @ParameterizedTest(name = "{0} streams of {1} watchers")
  @CsvSource({"1,2000", "1000,1"})
  void idleWatchersCostABatchNothingAndStayCurrent(int streamCount, int watcherCount)
      throws Exception {
    List<PolledWatch> watches = new ArrayList<>();
    for (int streamIndex = 0; streamIndex < streamCount; streamIndex++) {
      PolledWatch watch = new PolledWatch(etcd.getChannel());
      watches.add(watch);
      for (int index = 0; index < watcherCount; index++) {
        watch.createWatcher(selectPrefix("idle/" + index + "/"));
      }
    }

    assertBatchesAreCheap();

    long revision = etcd.putRow("other", "");
    watches.getLast().requestProgress();
    assertThat(watches.getLast().readResponse().getHeader().getRevision()).isEqualTo(revision);
    long eventRevision = etcd.putRow("idle/0/key", "");
    for (PolledWatch watch : watches) {
      assertThat(watch.readEvents(1))
          .extracting(event -> event.getKv().getModRevision())
          .containsExactly(eventRevision);
    }
  }

  @Test
  void progressRequestIsAnsweredOnceOtherKeysReachAFutureStart() throws Exception {
    PolledWatch watch = new PolledWatch(etcd.getChannel());
    long revision = etcd.putRow("other", "");
    watch.createWatcher(selectPrefix("idle/").setStartRevision(revision + 3));
    watch.requestProgress();
    watch.createWatcher(selectPrefix("second/")); // Follows the progress request.

    etcd.putRow("other", "");
    etcd.putRow("other", "");

    WatchResponse progress = watch.readResponse();
    assertThat(progress.getWatchId()).isEqualTo(-1);
    assertThat(progress.getHeader().getRevision()).isEqualTo(revision + 2);
  }

  @Test
  void waitingLockCallsLeaveRoomForUnlockAndCostABatchNothing() throws Exception {
    LockResponse held = requestLock(1).get(1, MINUTES);
    List<Future<LockResponse>> waiters = new ArrayList<>();
    for (int index = 0; index < MAX_LOCK_CALL_COUNT; index++) {
      waiters.add(requestLock(2 + index));
    }
    RangeRequest count =
        RangeRequest.newBuilder()
            .setKey(toBytes("job/"))
            .setRangeEnd(toBytes("job0"))
            .setCountOnly(true)
            .build();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> etcd.getKv().range(count).getCount() == 1 + MAX_LOCK_CALL_COUNT);
    assertThat(requestLock(5000))
        .failsWithin(1, MINUTES)
        .withThrowableThat()
        .withMessageContaining("too many requests");

    assertBatchesAreCheap();

    assertThat(waiters).noneMatch(Future::isDone);
    LockGrpc.newBlockingStub(etcd.getChannel())
        .withDeadlineAfter(1, MINUTES)
        .unlock(UnlockRequest.newBuilder().setKey(held.getKey()).build());
    await().atMost(Duration.ofMinutes(1)).until(() -> waiters.stream().anyMatch(Future::isDone));
    assertThat(waiters.stream().filter(Future::isDone).map(Future::resultNow)).hasSize(1);
  }

  private Future<LockResponse> requestLock(long leaseId) {
    etcd.getLeases().leaseGrant(LeaseGrantRequest.newBuilder().setId(leaseId).setTtl(600).build());
    return LockGrpc.newFutureStub(etcd.getChannel())
        .withDeadlineAfter(5, MINUTES)
        .lock(LockRequest.newBuilder().setName(toBytes("job")).setLease(leaseId).build());
  }

  /** Counts allocation, which unlike time does not depend on the load of the machine. */
  private void assertBatchesAreCheap() throws Exception {
    PolledWatch active = new PolledWatch(etcd.getChannel());
    active.createWatcher(selectPrefix("active/"));
    int batchCount = 200;
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> {
              long startBytes = getWatchLoopAllocatedBytes();
              for (int index = 0; index < batchCount; index++) {
                etcd.putRow("active/key", "");
              }
              active.readEvents(batchCount);
              assertThat((getWatchLoopAllocatedBytes() - startBytes) / batchCount)
                  .isBetween(1L, 12_000L);
            });
  }

  private static long getWatchLoopAllocatedBytes() {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().contains("etcd-watch"))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
        .sum();
  }
}
