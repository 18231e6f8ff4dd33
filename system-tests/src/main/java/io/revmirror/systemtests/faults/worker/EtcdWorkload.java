package io.revmirror.systemtests.faults.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.kv.GetResponse;
import io.etcd.jetcd.kv.TxnResponse;
import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.DeleteOption;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.PutOption;
import io.grpc.Status;
import io.revmirror.protocol.Endpoint;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.history.KeySpace;
import io.revmirror.systemtests.faults.history.Mutation;
import io.revmirror.systemtests.faults.history.Observation;
import io.revmirror.systemtests.faults.history.Outcome;
import io.revmirror.systemtests.faults.history.ReadMode;
import io.revmirror.systemtests.faults.history.RowState;
import io.revmirror.systemtests.faults.history.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** The load of a direct writer that uses the etcd API through jetcd. */
final class EtcdWorkload implements Workload {
  private static final long CALL_TIMEOUT_SECONDS = 3;
  private static final double LEASES_PER_SECOND = 5;
  private static final int LEASE_TTL_SECONDS = 2;
  private static final Set<String> REFUSALS =
      Set.of("etcdserver: no leader", "etcdserver: too many requests");

  private final HistoryFile history;
  private final EtcdNamespace namespace;
  private final EtcdNamespace leasedKeys;
  private final KeySpace keySpace;
  private final Client client;
  private final EtcdWatch watch;
  private final AtomicLong lastSequence = new AtomicLong();

  EtcdWorkload(WorkerConfig config, HistoryFile history) throws IOException {
    this.history = history;
    namespace = new EtcdNamespace(config.namespace() + "/");
    leasedKeys = new EtcdNamespace(config.namespace() + "-leased/");
    keySpace = config.keySpace();
    client =
        EtcdClients.createClient(
            Endpoint.parseList(config.endpoints()).stream()
                .map(
                    endpoint ->
                        new Endpoint(
                            endpoint.host(),
                            config.proxyPorts().getOrDefault(endpoint.port(), endpoint.port())))
                .toList(),
            config.tlsDirectory());
    watch = new EtcdWatch(client.getWatchClient(), namespace, history);
  }

  @Override
  public List<LoadGenerator> createWriteLoad(RandomGenerator seeds, double transactionsPerSecond) {
    return List.of(
        new LoadGenerator(transactionsPerSecond, seeds.nextLong(), this::commitAndRead),
        new LoadGenerator(LEASES_PER_SECOND, seeds.nextLong(), this::raceLeaseRenewal));
  }

  @Override
  public List<LoadGenerator> createReadLoad(RandomGenerator seeds) {
    return List.of(
        new LoadGenerator(
            100,
            seeds.nextLong(),
            random -> recordRange(new Items(random, keySpace).chooseKeySelection())),
        new LoadGenerator(5, seeds.nextLong(), _ -> watch.startUnlessRunning()));
  }

  /** Reads a row, and writes two rows on the condition that it is unchanged. */
  @Override
  public boolean commitAndRead(RandomGenerator random) {
    Items items = new Items(random, keySpace);
    Selection selection = Selection.ofKey(items.chooseKey());
    return recordRange(selection)
        .map(rows -> recordTransaction(selection, rows, items.chooseWrites(selection.operand())))
        .orElse(false);
  }

  @Override
  public boolean readEverything() {
    return recordRange(Selection.ofPrefix("").asCount()).isPresent();
  }

  @Override
  public void close() {
    client.close();
  }

  /** Renews a lease about when it ends, and then reads its key just before the new deadline. */
  private void raceLeaseRenewal(RandomGenerator random) {
    long ttlNanos = SECONDS.toNanos(LEASE_TTL_SECONDS);
    long deadlineNanos = System.nanoTime() + ttlNanos;
    long leaseId =
        waitForReply("ETCD_LEASE", client.getLeaseClient().grant(LEASE_TTL_SECONDS))
            .map(grant -> grant.getID())
            .orElse(0L);
    ByteSequence key = leasedKeys.encodeKey(Long.toHexString(leaseId));
    PutOption option = PutOption.builder().withLeaseId(leaseId).build();
    if (leaseId == 0
        || waitForReply("ETCD_LEASE", client.getKVClient().put(key, key, option)).isEmpty()) {
      return;
    }
    sleepUntil(deadlineNanos + MILLISECONDS.toNanos(random.nextInt(-1000, 100)));
    long renewalNanos = System.nanoTime();
    if (waitForReply("ETCD_LEASE", client.getLeaseClient().keepAliveOnce(leaseId)).isPresent()) {
      history.appendEvent(new Event.LeaseRenewal(leaseId, renewalNanos, System.nanoTime()));
      deadlineNanos = renewalNanos + ttlNanos;
    }
    sleepUntil(deadlineNanos - MILLISECONDS.toNanos(random.nextInt(20, 300)));
    Optional<GetResponse> rows = waitForReply("ETCD_LEASE", client.getKVClient().get(key));
    if (rows.isPresent()) {
      boolean isPresent = rows.get().getKvs().stream().anyMatch(row -> row.getLease() == leaseId);
      history.appendEvent(
          new Event.LeaseObservation(leaseId, isPresent, deadlineNanos, System.nanoTime()));
    }
  }

  private static void sleepUntil(long deadlineNanos) {
    while (deadlineNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }

  private Optional<List<RowState>> recordRange(Selection selection) {
    long startNanos = System.nanoTime();
    return waitForReply(
            "ETCD_RANGE",
            client
                .getKVClient()
                .get(namespace.encodeKey(selection.operand()), createGetOption(selection)))
        .map(
            response -> {
              List<RowState> rows = response.getKvs().stream().map(namespace::decodeRow).toList();
              Observation observation =
                  selection.type() == Selection.Type.COUNT
                      ? Observation.ofCount(selection, response.getCount())
                      : Observation.ofRows(selection, rows);
              history.appendEvent(
                  new Event.Read(
                      history.getProcess(),
                      ReadMode.FRESH,
                      startNanos,
                      startNanos,
                      System.nanoTime(),
                      0,
                      response.getHeader().getRevision(),
                      List.of(observation)));
              return rows;
            });
  }

  private boolean recordTransaction(
      Selection selection, List<RowState> rows, List<Mutation> itemWrites) {
    String receiptKey = "receipts/" + history.getProcess() + "-" + lastSequence.incrementAndGet();
    List<Mutation> writes = new ArrayList<>(itemWrites);
    writes.add(Mutation.ofPut(receiptKey, ""));
    long startNanos = System.nanoTime();
    history.appendEvent(
        new Event.Attempt(
            history.getProcess(),
            startNanos,
            receiptKey,
            null,
            0,
            List.of(),
            List.of(Observation.ofRows(selection, rows)),
            List.of(),
            List.of(),
            writes));
    long modRevision = rows.isEmpty() ? 0 : rows.getFirst().modRevision();
    CompletableFuture<TxnResponse> call =
        client
            .getKVClient()
            .txn()
            .If(
                new Cmp(
                    namespace.encodeKey(selection.operand()),
                    Cmp.Op.EQUAL,
                    CmpTarget.modRevision(modRevision)))
            .Then(writes.stream().map(this::createOperation).toArray(Op[]::new))
            .commit();
    Optional<TxnResponse> response = waitForReply("ETCD_TXN", call);
    Outcome outcome =
        response
            .map(reply -> reply.isSucceeded() ? Outcome.COMMITTED : Outcome.NOT_COMMITTED)
            .orElseGet(() -> classifyFailure(call.exceptionNow()));
    long revision = response.map(reply -> reply.getHeader().getRevision()).orElse(0L);
    history.appendEvent(
        new Event.Write(
            history.getProcess(),
            startNanos,
            System.nanoTime(),
            outcome,
            revision,
            List.of(receiptKey)));
    return outcome == Outcome.COMMITTED;
  }

  private Op createOperation(Mutation write) {
    ByteSequence key = namespace.encodeKey(write.key());
    return write.type() == Mutation.Type.DELETE
        ? Op.delete(key, DeleteOption.DEFAULT)
        : Op.put(key, ByteSequence.from(write.operand(), UTF_8), PutOption.DEFAULT);
  }

  private <T> Optional<T> waitForReply(String operation, CompletableFuture<T> reply) {
    try {
      return Optional.of(reply.orTimeout(CALL_TIMEOUT_SECONDS, SECONDS).join());
    } catch (CompletionException e) {
      history.appendFailure(
          operation,
          e.getCause() instanceof TimeoutException
              ? "TIMEOUT"
              : Status.fromThrowable(e).getCode().name());
      return Optional.empty();
    }
  }

  private static Outcome classifyFailure(Throwable failure) {
    String description = Status.fromThrowable(failure).getDescription();
    return description != null && REFUSALS.contains(description)
        ? Outcome.NOT_COMMITTED
        : Outcome.UNKNOWN;
  }

  private static GetOption createGetOption(Selection selection) {
    return GetOption.builder()
        .isPrefix(selection.type() != Selection.Type.GET)
        .withCountOnly(selection.type() == Selection.Type.COUNT)
        .withLimit(selection.limit() == Selection.NO_LIMIT ? 0 : selection.limit())
        .withSortOrder(selection.reverse() ? GetOption.SortOrder.DESCEND : GetOption.SortOrder.NONE)
        .build();
  }
}
