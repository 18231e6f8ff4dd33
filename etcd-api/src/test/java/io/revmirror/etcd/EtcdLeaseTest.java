package io.revmirror.etcd;

import static io.grpc.ConnectivityState.TRANSIENT_FAILURE;
import static io.revmirror.etcd.EtcdConnection.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Mirror;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.etcd.api.EncodedTxnResponse;
import io.revmirror.etcd.api.KeyValue;
import io.revmirror.etcd.api.LeaseGrantRequest;
import io.revmirror.etcd.api.LeaseKeepAliveResponse;
import io.revmirror.etcd.api.LeaseRevokeRequest;
import io.revmirror.etcd.api.LockGrpc;
import io.revmirror.etcd.api.LockRequest;
import io.revmirror.etcd.api.PutRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.UnlockRequest;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.service.StoreService;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EtcdLeaseTest extends ThreeNodeFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Table<String> ROWS = Table.ofStrings("");

  @Test
  void nativeWriteDetachesAKeyAndTheExpiryReachesMirrors() {
    try (Mirror mirror = Mirror.builder().endpoints(cluster.getStore().getEndpoints()).connect()) {
      mirror.setSchema("locks/", "{\"type\":\"object\"}");
      long longLeaseId = grantLease(600);
      putLeasedRow("locks/taken", "{}", longLeaseId);
      assertThatThrownBy(() -> putLeasedRow("locks/invalid", "1", longLeaseId))
          .hasMessageContaining("INVALID_VALUE");
      mirror.put(ROWS, "locks/taken", "{\"native\":true}");
      assertThat(readRows(etcd).getFirst().getLease()).isZero();
      etcd.getLeases().leaseRevoke(LeaseRevokeRequest.newBuilder().setId(longLeaseId).build());

      long startNanos = System.nanoTime();
      putLeasedRow("locks/short", "{}", grantLease(3));
      await()
          .atMost(TIMEOUT)
          .until(() -> mirror.readFresh(view -> view.get(ROWS, "locks/short")).value().isEmpty());

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(3));
      assertThat(mirror.read(view -> view.find(ROWS.selectAll())).value())
          .map(Row::key)
          .containsExactly("locks/taken");
    }
  }

  @Test
  void lockIsNotRefusedAfterItsKeyWasWritten() {
    int leaderId = cluster.getStore().waitUntilReady();
    CompletableFuture<byte[]> keyWrite = new CompletableFuture<>();
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      StoreService store = cluster.getStore().getNode(nodeId).getService().join();
      store.setLeaderHandler(
          (request, _) -> {
            keyWrite.complete(request);
            return reply;
          });
    }
    try (EtcdConnection connection = new EtcdConnection(cluster.getAddress(leaderId))) {
      var lock =
          LockGrpc.newFutureStub(connection.getChannel())
              .lock(LockRequest.newBuilder().setName(toBytes("job")).setLease(1).build());
      assertThat(keyWrite).succeedsWithin(TIMEOUT);
      IntStream.of(1, 2, 3).filter(nodeId -> nodeId != leaderId).forEach(cluster::stopNode);

      reply.complete(EncodedTxnResponse.newBuilder().setSucceeded(true).build().toByteArray());

      assertThatThrownBy(lock::get).hasMessageContaining("possibly due to previous leader failure");
    }
  }

  @Test
  void canceledLockCallLeavesTheKeyToItsRepetition() throws Exception {
    LockGrpc.LockFutureStub locks = LockGrpc.newFutureStub(etcd.getChannel());
    LockRequest.Builder request = LockRequest.newBuilder().setName(toBytes("locks/job"));
    LockRequest holderRequest = request.setLease(grantLease(600)).build();
    LockRequest waiterRequest = request.setLease(grantLease(600)).build();
    var holderKey = locks.lock(holderRequest).get().getKey();
    var canceled = locks.lock(waiterRequest);
    waitForLockVersions(1, 1);
    var repeated = locks.lock(waiterRequest);
    var last = locks.lock(request.setLease(grantLease(600)).build());
    waitForLockVersions(1, 2, 1);

    canceled.cancel(true);
    last.cancel(true);
    waitForLockVersions(1, 2);

    assertThat(locks.lock(holderRequest)).succeedsWithin(TIMEOUT);
    waitForLockVersions(1, 2);
    assertThat(repeated).isNotDone();
    locks.unlock(UnlockRequest.newBuilder().setKey(holderKey).build()).get();
    assertThat(repeated).succeedsWithin(TIMEOUT);
  }

  /** The versions are those of the keys in the order of their creation. */
  private void waitForLockVersions(long... expectedVersions) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                Arrays.equals(
                    readRows(etcd).stream()
                        .sorted(Comparator.comparingLong(KeyValue::getCreateRevision))
                        .mapToLong(KeyValue::getVersion)
                        .toArray(),
                    expectedVersions));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedNodeEndsItsWaitingCallsAndRefusesConnections(boolean isLeader) throws Exception {
    LockRequest.Builder request = LockRequest.newBuilder().setName(toBytes("locks/job"));
    LockGrpc.newBlockingStub(etcd.getChannel()).lock(request.setLease(grantLease(600)).build());
    int nodeId = isLeader ? cluster.getStore().waitUntilReady() : cluster.getFollowerId();
    try (EtcdConnection removed = new EtcdConnection(cluster.getAddress(nodeId));
        AdminClient admin = AdminClient.create(cluster.getStore().getEndpoints(), null)) {
      var waiter =
          LockGrpc.newFutureStub(removed.getChannel())
              .lock(request.setLease(grantLease(600)).build());
      waitForLockVersions(1, 1);

      admin.removeMember(nodeId, TIMEOUT).join();

      await().atMost(TIMEOUT).until(waiter::isDone);
      assertThatThrownBy(waiter::get).hasMessageContaining("UNAVAILABLE");
      await().atMost(TIMEOUT).until(() -> removed.getChannel().getState(true) == TRANSIENT_FAILURE);
    }
  }

  @Test
  void bulkWriterStopsOnceItsLockHasEnded() {
    long leaseId = grantLease(600);
    putLeasedRow("locks/job", "", leaseId);
    long lockRevision = readRows(etcd).getFirst().getModRevision();
    try (StoreClient client =
        StoreClient.builder().endpoints(cluster.getStore().getEndpoints()).connect()) {
      BulkWriter writer =
          client.openBulkWriter(
              TransactionOptions.DEFAULT,
              guards -> guards.requireModRevision(ROWS, "locks/job", lockRevision));
      etcd.renewLeases(leaseId);
      writer.put(ROWS, "rows/held", "");
      writer.flush();
      etcd.getLeases().leaseRevoke(LeaseRevokeRequest.newBuilder().setId(leaseId).build());
      writer.put(ROWS, "rows/lost", "");

      assertThatThrownBy(writer::close)
          .isInstanceOfSatisfying(
              RejectedException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.GUARD_FAILED));
      assertThat(client.read(view -> view.find(ROWS.selectAll())).value())
          .map(Row::key)
          .containsExactly("rows/held");
    }
  }

  @Test
  void leaseOutlastsACheckpointAndARestartOfEveryNode() throws IOException {
    long leaseId = grantLease(600);
    putLeasedRow("locks/in-checkpoint", "", leaseId);
    try (AdminClient admin = AdminClient.create(cluster.getStore().getEndpoints(), null)) {
      admin.compact(TIMEOUT).join();
    }
    putLeasedRow("locks/in-log", "", leaseId);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.stopNode(nodeId);
      cluster.startNode(nodeId);
      cluster.getStore().waitUntilReady();
    }

    try (EtcdConnection restarted =
        new EtcdConnection(cluster.getAddress(cluster.getFollowerId()))) {
      assertThat(readRows(restarted)).map(KeyValue::getLease).containsExactly(leaseId, leaseId);
      long[] leaseIds = LongStream.range(0, 200).map(index -> leaseId - index % 2).toArray();
      assertThat(restarted.renewLeases(leaseIds))
          .map(LeaseKeepAliveResponse::getTtl)
          .isEqualTo(LongStream.of(leaseIds).mapToObj(id -> id == leaseId ? 600L : 0L).toList());
      restarted.getLeases().leaseRevoke(LeaseRevokeRequest.newBuilder().setId(leaseId).build());
      assertThat(readRows(restarted)).isEmpty();
    }
  }

  @Test
  void leaderWithoutAMajorityAcknowledgesNoRenewal() {
    long leaseId = grantLease(600);
    int leaderId = cluster.getStore().waitUntilReady();
    try (EtcdConnection leader = new EtcdConnection(cluster.getAddress(leaderId))) {
      assertThat(leader.renewLeases(leaseId)).hasSize(1);
      IntStream.rangeClosed(1, 3).filter(nodeId -> nodeId != leaderId).forEach(cluster::stopNode);

      assertThatThrownBy(() -> leader.renewLeases(leaseId)).hasMessageContaining("UNAVAILABLE");
    }
  }

  private long grantLease(long ttlSeconds) {
    return etcd.getLeases()
        .leaseGrant(LeaseGrantRequest.newBuilder().setTtl(ttlSeconds).build())
        .getId();
  }

  private void putLeasedRow(String key, String value, long leaseId) {
    etcd.getKv()
        .put(
            PutRequest.newBuilder()
                .setKey(toBytes(key))
                .setValue(toBytes(value))
                .setLease(leaseId)
                .build());
  }

  private static List<KeyValue> readRows(EtcdConnection connection) {
    return connection
        .getKv()
        .range(
            RangeRequest.newBuilder()
                .setKey(toBytes("locks/"))
                .setRangeEnd(toBytes("locks0"))
                .build())
        .getKvsList();
  }
}
