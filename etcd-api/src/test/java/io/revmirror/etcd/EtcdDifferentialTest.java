package io.revmirror.etcd;

import static io.revmirror.etcd.EtcdConnection.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.etcd.api.CompactionRequest;
import io.revmirror.etcd.api.DeleteRangeRequest;
import io.revmirror.etcd.api.Event;
import io.revmirror.etcd.api.HealthCheckRequest;
import io.revmirror.etcd.api.HealthGrpc;
import io.revmirror.etcd.api.KVGrpc;
import io.revmirror.etcd.api.LeaseGrantRequest;
import io.revmirror.etcd.api.LeaseLeasesRequest;
import io.revmirror.etcd.api.LeaseLeasesResponse;
import io.revmirror.etcd.api.LeaseRevokeRequest;
import io.revmirror.etcd.api.LeaseTimeToLiveRequest;
import io.revmirror.etcd.api.LeaseTimeToLiveResponse;
import io.revmirror.etcd.api.MaintenanceGrpc;
import io.revmirror.etcd.api.MemberStatusRequest;
import io.revmirror.etcd.api.RangeRequest;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.etcd.api.WatchCancelRequest;
import io.revmirror.etcd.api.WatchCreateRequest;
import io.revmirror.etcd.api.WatchRequest;
import io.revmirror.etcd.api.WatchResponse;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends the same seeded requests to a real etcd and to a follower, and compares every response,
 * error and watch event. The system properties {@code etcd.seed} and {@code etcd.requestCount} vary
 * the run.
 */
class EtcdDifferentialTest {
  private static final long SEED = Long.getLong("etcd.seed", 1);
  private static final int REQUEST_COUNT = Integer.getInteger("etcd.requestCount", 2000);
  private static final int REQUESTS_PER_ROUND = 200;
  private static final int WATCHERS_PER_ROUND = 16;

  private static final ByteString PADDING_KEY = toBytes("padding");

  @TempDir Path directory;
  private final Random random = new Random(SEED);
  private final RandomRequests requests = new RandomRequests(random);
  private EtcdConnection etcd;
  private EtcdConnection revmirror;
  private StoreClient nativeClient;
  private long revision = 1;
  private long lastWatchId;
  private int openWatcherCount;
  private int eventCount;
  private int alignmentCount;

  @Test
  void answersAsEtcdDoes() throws IOException, InterruptedException {
    String etcdAddress = findFreeAddress();
    Process process =
        Programs.createProcess(
                List.of(
                    "etcd",
                    "--data-dir=" + directory.resolve("etcd"),
                    "--listen-peer-urls=http://" + findFreeAddress(),
                    "--listen-client-urls=http://" + etcdAddress,
                    "--advertise-client-urls=http://" + etcdAddress))
            .redirectOutput(directory.resolve("etcd.log").toFile())
            .start();
    try (EtcdCluster cluster = new EtcdCluster(directory, 3);
        EtcdConnection etcdConnection = new EtcdConnection(etcdAddress);
        EtcdConnection revmirrorConnection =
            new EtcdConnection(cluster.getAddress(cluster.getFollowerId()));
        StoreClient client =
            StoreClient.builder().endpoints(cluster.getStore().getEndpoints()).connect()) {
      nativeClient = client;
      requests.enableLeases();
      etcd = etcdConnection;
      revmirror = revmirrorConnection;
      List.of(-1L, 0L, 0L, 1L, 0L).forEach(this::compareCompaction);
      for (int round = 0; round < REQUEST_COUNT / REQUESTS_PER_ROUND; round++) {
        runRound();
      }
      assertThat(revision).isGreaterThan(REQUEST_COUNT / 4);
      assertThat(eventCount).isGreaterThan(REQUEST_COUNT / 4);
      assertThat(alignmentCount).isPositive();
      compareHealth();
      compareLargeDeletion();
      compareWatchersAtCompaction(cluster);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Half of the watchers follow the requests live; the others replay them from history. */
  private void runRound() throws InterruptedException {
    long firstRevision = revision + 1;
    IntStream.range(0, WATCHERS_PER_ROUND / 2)
        .forEach(_ -> createWatcher(firstRevision + random.nextInt(3)));
    IntStream.range(0, REQUESTS_PER_ROUND).forEach(_ -> sendRandomRequest());
    IntStream.range(0, WATCHERS_PER_ROUND / 2)
        .forEach(_ -> createWatcher(random.nextLong(firstRevision, revision)));
    compareWatchers();
    for (int index = 0; index < 2; index++) {
      compareCompaction(requests.pickRevision(revision));
    }
    createWatcher(firstRevision);
  }

  private void compareHealth() {
    for (String service : List.of("", "etcdserverpb.KV")) {
      HealthCheckRequest request = HealthCheckRequest.newBuilder().setService(service).build();
      compareOutcomes(
          request, each -> HealthGrpc.newBlockingStub(each.getChannel()).check(request));
      compareOutcomes(
          request, each -> HealthGrpc.newBlockingStub(each.getChannel()).watch(request).next());
    }
    compareOutcomes(
        "Status",
        each ->
            MaintenanceGrpc.newBlockingStub(each.getChannel())
                .status(MemberStatusRequest.getDefaultInstance())
                .getErrorsList());
  }

  /** Deletes rows like those that {@code etcdctl check perf} leaves. */
  private void compareLargeDeletion() {
    for (int firstIndex = 0; firstIndex < 9000; firstIndex += 100) {
      TxnRequest.Builder puts = TxnRequest.newBuilder();
      for (int index = firstIndex; index < firstIndex + 100; index++) {
        puts.addSuccessBuilder()
            .getRequestPutBuilder()
            .setKey(toBytes("perf/%0272d".formatted(index)))
            .setValue(toBytes("v".repeat(1024)));
      }
      compareCall(puts.build(), KVGrpc.KVBlockingStub::txn);
    }
    compareCall(
        DeleteRangeRequest.newBuilder()
            .setKey(toBytes("perf/"))
            .setRangeEnd(toBytes("perf0"))
            .build(),
        KVGrpc.KVBlockingStub::deleteRange);
  }

  /** Revmirror's own compaction must leave watchers what that of etcd does. */
  private void compareWatchersAtCompaction(EtcdCluster cluster) throws InterruptedException {
    compareCall(RandomRequests.createPutOfAllKeys(), KVGrpc.KVBlockingStub::txn);
    etcd.getKv().compact(CompactionRequest.newBuilder().setRevision(revision).build());
    try (AdminClient admin = AdminClient.create(cluster.getStore().getEndpoints(), null)) {
      admin.compact(Duration.ofMinutes(1)).join();
    }
    for (long startRevision : List.of(revision - 1, revision)) {
      createWatcher(
          WatchCreateRequest.newBuilder().setKey(toBytes("\0")).setRangeEnd(toBytes("\0")),
          startRevision);
    }
    compareWatchers();
  }

  private void compareOutcomes(Object request, Function<EtcdConnection, ?> call) {
    assertThat(describeOutcome(() -> call.apply(revmirror)))
        .as("seed %d, revision %d, request %s", SEED, revision, request)
        .isEqualTo(describeOutcome(() -> call.apply(etcd)));
  }

  private void compareCompaction(long compactRevision) {
    compareCall(
        CompactionRequest.newBuilder().setRevision(compactRevision).build(),
        KVGrpc.KVBlockingStub::compact);
  }

  private void sendRandomRequest() {
    switch (random.nextInt(11)) {
      case 10 -> sendLeaseRequest(requests.pickLeaseId());
      case 0, 1, 2 -> compareCall(requests.createRange(revision), KVGrpc.KVBlockingStub::range);
      case 3, 4 -> compareCall(requests.createPut(), KVGrpc.KVBlockingStub::put);
      case 5 -> compareCall(requests.createDelete(), KVGrpc.KVBlockingStub::deleteRange);
      default -> compareCall(requests.createTransaction(revision, 2), KVGrpc.KVBlockingStub::txn);
    }
  }

  private <Q> void compareCall(Q request, BiFunction<KVGrpc.KVBlockingStub, Q, ?> method) {
    compareOutcomes(request, each -> method.apply(each.getKv(), request));
    revision = readRevision(etcd);
  }

  private void sendLeaseRequest(long leaseId) {
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> {
        long ttlSeconds = random.nextInt(10) == 0 ? 9_000_000_001L : 3600 + leaseId;
        LeaseGrantRequest request =
            LeaseGrantRequest.newBuilder().setId(leaseId).setTtl(ttlSeconds).build();
        compareOutcomes(
            request, each -> each.getLeases().leaseGrant(request).toBuilder().clearHeader());
      }
      case 3 -> {
        LeaseRevokeRequest request = LeaseRevokeRequest.newBuilder().setId(leaseId).build();
        compareOutcomes(
            request, each -> each.getLeases().leaseRevoke(request).toBuilder().clearHeader());
      }
      case 4 ->
          compareOutcomes("keep alive " + leaseId, each -> each.renewLeases(leaseId, 99, leaseId));
      case 5 ->
          compareOutcomes(
              "list leases",
              each ->
                  each
                      .getLeases()
                      .leaseLeases(LeaseLeasesRequest.getDefaultInstance())
                      .getLeasesList()
                      .stream()
                      .map(LeaseLeasesResponse.Entry::getId)
                      .sorted()
                      .toList());
      default -> compareOutcomes("time to live " + leaseId, each -> describeLease(each, leaseId));
    }
    revision = readRevision(etcd);
    if (readRevision(revmirror) == revision + 1) {
      alignRevisions();
    }
  }

  /** The remaining times differ, and etcd lists the keys in any order. */
  private static List<Object> describeLease(EtcdConnection connection, long leaseId) {
    LeaseTimeToLiveResponse lease =
        connection
            .getLeases()
            .leaseTimeToLive(
                LeaseTimeToLiveRequest.newBuilder().setId(leaseId).setKeys(true).build());
    return List.of(
        lease.toBuilder().clearKeys().setTtl(Long.signum(lease.getTtl())).build(),
        lease.getKeysList().stream().map(ByteString::toStringUtf8).sorted().toList());
  }

  /**
   * Difference: a grant, and the end of a lease without keys, take a revision. Two more in etcd and
   * one more in Revmirror leave the same rows at the same revision.
   */
  private void alignRevisions() {
    requests.excludeRevision(etcd.putRow(PADDING_KEY.toStringUtf8(), ""));
    etcd.getKv().deleteRange(DeleteRangeRequest.newBuilder().setKey(PADDING_KEY).build());
    revision = nativeClient.delete(PADDING_KEY.toByteArray()).revision();
    assertThat(readRevision(revmirror)).isEqualTo(readRevision(etcd));
    alignmentCount++;
  }

  private static long readRevision(EtcdConnection connection) {
    return connection
        .getKv()
        .range(RangeRequest.newBuilder().setKey(toBytes("any")).build())
        .getHeader()
        .getRevision();
  }

  private void createWatcher(long startRevision) {
    createWatcher(requests.createWatcher(), startRevision);
  }

  private void createWatcher(WatchCreateRequest.Builder watcher, long startRevision) {
    watcher.setStartRevision(startRevision).setWatchId(++lastWatchId);
    openWatcherCount++;
    etcd.createWatcher(watcher);
    revmirror.createWatcher(watcher);
  }

  /**
   * Puts and then deletes every key, so each watcher has a last event whatever its range and
   * filter.
   */
  private void compareWatchers() throws InterruptedException {
    compareCall(RandomRequests.createPutOfAllKeys(), KVGrpc.KVBlockingStub::txn);
    compareCall(
        DeleteRangeRequest.newBuilder().setKey(toBytes("\0")).setRangeEnd(toBytes("\0")).build(),
        KVGrpc.KVBlockingStub::deleteRange);
    Map<Long, List<Object>> expected = collectWatchResults(etcd);
    Map<Long, List<Object>> actual = collectWatchResults(revmirror);
    assertThat(actual).containsOnlyKeys(expected.keySet());
    expected.forEach(
        (watchId, results) ->
            assertThat(actual.get(watchId))
                .as("seed %d, revision %d, watcher %d", SEED, revision, watchId)
                .containsExactlyElementsOf(results));
    eventCount += expected.values().stream().mapToInt(List::size).sum();
    openWatcherCount = 0;
  }

  /** Returns the events and the ending of each watcher, and cancels each after its last event. */
  private Map<Long, List<Object>> collectWatchResults(EtcdConnection connection)
      throws InterruptedException {
    Map<Long, List<Object>> resultsByWatchId = new TreeMap<>();
    Set<Long> finishedIds = new TreeSet<>();
    int canceledCount = 0;
    while (canceledCount < openWatcherCount) {
      WatchResponse response = connection.takeWatchResponse();
      long watchId = response.getWatchId();
      List<Object> results = resultsByWatchId.computeIfAbsent(watchId, _ -> new ArrayList<>());
      for (Event event : response.getEventsList()) {
        if (event.getKv().getKey().equals(PADDING_KEY)) {
          continue;
        }
        if (event.getKv().getModRevision() < revision - 1) {
          results.add(event);
        } else if (finishedIds.add(watchId)) {
          connection.sendWatchRequest(
              WatchRequest.newBuilder()
                  .setCancelRequest(WatchCancelRequest.newBuilder().setWatchId(watchId)));
        }
      }
      if (response.getCanceled()) {
        canceledCount++;
        results.add(response.toBuilder().clearHeader().build());
        if (response.getCompactRevision() > 0) {
          results.add(response.getHeader().getRevision());
        }
      }
    }
    return resultsByWatchId;
  }

  private static String describeOutcome(Supplier<?> call) {
    try {
      return call.get().toString().replaceAll(" *(cluster_id|member_id|raft_term): \\d+\n", "");
    } catch (StatusRuntimeException e) {
      return e.getMessage();
    }
  }

  private static String findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      return "127.0.0.1:" + socket.getLocalPort();
    }
  }
}
