package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.grpc.Deadline;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.etcd.api.EncodedTxnResponse;
import io.revmirror.etcd.api.LeaseGrantRequest;
import io.revmirror.etcd.api.LockGrpc;
import io.revmirror.etcd.api.LockRequest;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.UnlockRequest;
import io.revmirror.etcd.api.UnlockResponse;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.validation.CommitException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls of the lock service that their callers have given up. No call has a deadline. */
class EtcdAbandonedLockCallTest {
  @AutoClose private EtcdCluster cluster;
  @AutoClose private DelayingProxy proxy;
  @AutoClose private EtcdConnection delayed;
  @AutoClose private EtcdConnection direct;
  private LockGrpc.LockBlockingStub locks;
  private LockRequest lockRequest;
  private UnlockRequest unlockRequest;

  @BeforeEach
  void openConnections(@TempDir Path directory) throws IOException {
    cluster = new EtcdCluster(directory, 1);
    proxy = new DelayingProxy(cluster.getAddress(1));
    delayed = new EtcdConnection(proxy.getAddress());
    direct = new EtcdConnection(cluster.getAddress(1));
    locks = LockGrpc.newBlockingStub(direct.getChannel());
    long leaseId =
        direct.getLeases().leaseGrant(LeaseGrantRequest.newBuilder().setTtl(600).build()).getId();
    lockRequest = LockRequest.newBuilder().setName(toBytes("job")).setLease(leaseId).build();
    unlockRequest =
        UnlockRequest.newBuilder().setKey(toBytes("job/" + Long.toString(leaseId, 16))).build();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedUnlockLeavesTheNextAcquisition(boolean repeatsUnlock) throws IOException {
    locks.lock(lockRequest);
    proxy.setPaused(true);
    Future<UnlockResponse> abandoned = startUnlock();
    waitForStall();
    if (repeatsUnlock) {
      locks.unlock(unlockRequest);
    }
    locks.lock(lockRequest);

    proxy.setPaused(false);

    assertThatThrownBy(() -> abandoned.get(1, MINUTES)).hasMessageContaining("ABORTED");
    assertThat(hasLockKey()).isTrue();
    assertThat(startUnlock()).succeedsWithin(1, MINUTES);
    assertThat(hasLockKey()).isFalse();
  }

  @Test
  void delayedUnlockReleasesTheOnlyAcquisitionOfItsLease() throws IOException {
    proxy.setPaused(true);
    waitForStall();
    locks.lock(lockRequest);
    Future<UnlockResponse> unlock = startUnlock();

    proxy.setPaused(false);

    assertThat(unlock).succeedsWithin(1, MINUTES);
    assertThat(hasLockKey()).isFalse();
  }

  @Test
  void delayedUnlockReleasesAnEarlierAcquisition() throws IOException {
    locks.lock(lockRequest);
    locks.unlock(unlockRequest);
    locks.lock(lockRequest);
    assertThat(delayed.putRow("other", "")).isPositive(); // Needs a ping of about this time.
    proxy.setPaused(true);
    Future<UnlockResponse> unlock = startUnlock();
    waitForStall();

    proxy.setPaused(false);

    assertThat(unlock).succeedsWithin(1, MINUTES);
    assertThat(hasLockKey()).isFalse();
  }

  @Test
  void delayedUnlockFailsWithACodeThatNoClientRepeats() throws IOException {
    cluster
        .getStore()
        .getNode(1)
        .getService()
        .join()
        .setLeaderHandler(
            (_, _) ->
                CompletableFuture.failedFuture(
                    new CommitException(ErrorCode.OUTCOME_UNKNOWN, "deposed")));
    proxy.setPaused(true);
    Future<UnlockResponse> abandoned = startUnlock();
    waitForStall();

    proxy.setPaused(false);

    assertThatThrownBy(() -> abandoned.get(1, MINUTES))
        .hasMessageContaining("DEADLINE_EXCEEDED: etcdserver: request timed out");
  }

  /** The first refusal stands for one that is due to a token whose delivery was delayed. */
  @Test
  void refusedUnlockIsCheckedAgainWithTheTokenOfTheRefusal() {
    AtomicInteger requestCount = new AtomicInteger();
    cluster
        .getStore()
        .getNode(1)
        .getService()
        .join()
        .setLeaderHandler(
            (_, _) ->
                CompletableFuture.completedFuture(
                    EncodedTxnResponse.newBuilder()
                        .setIsUnlockDelayed(requestCount.incrementAndGet() == 1)
                        .build()
                        .toByteArray()));

    assertThat(startUnlock()).succeedsWithin(1, MINUTES);
    assertThat(requestCount).hasValue(2);
  }

  /** A new leader knows no earlier {@code Lock} call, like this new server. */
  @Test
  void delayedUnlockLeavesAnAcquisitionOfTheFormerLeader() throws IOException {
    locks.lock(lockRequest);
    proxy.setPaused(true);
    Future<UnlockResponse> abandoned = startUnlock();
    waitForStall();
    locks.lock(lockRequest);
    try (EtcdServer _ = cluster.startServer(1)) {
      proxy.setPaused(false);
      var _ = catchThrowable(() -> abandoned.get(1, MINUTES));

      ExpectedFailure.assertFails("true", () -> assertThat(hasLockKey()).isTrue());
    }
  }

  /** The key is that of an earlier call, whose node has died. */
  @Test
  void lockCallThatIsCanceledDuringItsTakeoverLeavesTheQueue() {
    direct.putRow("job/holder", "");
    direct
        .getKv()
        .put(
            PutRequest.newBuilder()
                .setKey(unlockRequest.getKey())
                .setLease(lockRequest.getLease())
                .build());
    CompletableFuture<Boolean> release = cluster.blockCoreLoop(1);
    try {
      var call = LockGrpc.newFutureStub(direct.getChannel()).lock(lockRequest);
      waitForEarlierFrames();
      call.cancel(true);
      waitForEarlierFrames();
    } finally {
      release.complete(true);
    }

    await().atMost(1, MINUTES).until(() -> !hasLockKey());
  }

  /** The second round trip also covers the acknowledgment of a ping that a write waits for. */
  private void waitForEarlierFrames() {
    for (int index = 0; index < 2; index++) {
      assertThatThrownBy(() -> direct.getKv().put(PutRequest.getDefaultInstance()))
          .hasMessageContaining("key is not provided");
    }
  }

  private Future<UnlockResponse> startUnlock() {
    return LockGrpc.newFutureStub(delayed.getChannel()).unlock(unlockRequest);
  }

  private static void waitForStall() {
    await().atMost(1, MINUTES).until(Deadline.after(1500, MILLISECONDS)::isExpired);
  }

  private boolean hasLockKey() {
    RangeRequest range = RangeRequest.newBuilder().setKey(unlockRequest.getKey()).build();
    return direct.getKv().range(range).getCount() == 1;
  }
}
