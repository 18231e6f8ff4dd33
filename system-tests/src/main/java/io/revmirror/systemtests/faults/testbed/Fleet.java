package io.revmirror.systemtests.faults.testbed;

import io.revmirror.protocol.Endpoint;
import io.revmirror.systemtests.faults.check.Verdict;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.worker.Schema;
import io.revmirror.systemtests.faults.worker.WorkerCommand;
import io.revmirror.systemtests.faults.worker.WorkerConfig;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The recording clients of one cluster, which may be local or external. */
public final class Fleet implements Closeable {
  private static final double DIRECT_WRITER_SHARE = 0.05;
  private static final Duration IDLE_DURATION = Duration.ofSeconds(3);

  private final RunSettings settings;
  private final LoadSettings load;
  private final ClusterAddress address;
  private final String namespace = "audit_" + UUID.randomUUID().toString().substring(0, 8);
  private final Schema schema = new Schema(namespace);
  private final List<WorkerProcess> workers = new ArrayList<>();
  private final Inspector inspector;

  public Fleet(RunSettings settings, LoadSettings load, ClusterAddress address) throws IOException {
    this.settings = settings;
    this.load = load;
    this.address = address;
    inspector =
        new Inspector(address, schema, WorkerConfig.getHistoryDirectory(settings.directory()));
    for (int number = 1; number <= load.mirrorCount(); number++) {
      addWorker(
          "mirror-" + number,
          number % 4 == 2 ? WorkerConfig.Role.MIRROR : WorkerConfig.Role.CACHING_MIRROR,
          address.endpoints(),
          1.0 / load.mirrorCount());
    }
    addWorker("writer", WorkerConfig.Role.DIRECT_WRITER, address.endpoints(), DIRECT_WRITER_SHARE);
    for (int number = 1; number <= load.etcdWriterCount(); number++) {
      addWorker(
          number == 1 ? "etcd-writer" : "etcd-writer-" + number,
          WorkerConfig.Role.ETCD_WRITER,
          address.etcdEndpoints(),
          DIRECT_WRITER_SHARE);
    }
    // The first holds only the items, so each of its commits also writes outside its keyspaces.
    for (int number = 1; number <= load.partialMirrorCount(); number++) {
      addWorker(
          "partial-mirror-" + number,
          WorkerConfig.Role.CACHING_MIRROR,
          address.endpoints(),
          DIRECT_WRITER_SHARE,
          number % 2 == 1 ? List.of(Items.KEY_PREFIX) : Items.KEYSPACES);
    }
  }

  /** Creates the indexes, and returns once every worker has committed and read. */
  public void startWorkers() throws IOException {
    getPermanentFields().forEach(inspector::buildIndex);
    inspector.buildIndex(Items.COLOR);
    getKeyspaces().forEach(inspector::createKeyspace);
    for (WorkerProcess worker : workers) {
      worker.start();
    }
    broadcastCommand(WorkerCommand.PROVE_PROGRESS);
  }

  public List<WorkerProcess> getWorkers() {
    return List.copyOf(workers);
  }

  public RunSettings getSettings() {
    return settings;
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns the fields whose index exists throughout the run. */
  public List<String> getPermanentFields() {
    return load.keySpace().listPermanentFields();
  }

  /** Returns the keyspaces that exist throughout the run. */
  public List<String> getKeyspaces() {
    return load.partialMirrorCount() > 0 ? Items.KEYSPACES : List.of();
  }

  public Inspector getInspector() {
    return inspector;
  }

  public void broadcastCommand(WorkerCommand command) {
    workers.stream()
        .map(
            worker ->
                CompletableFuture.runAsync(
                    () -> worker.executeCommand(command), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Stops all writes for longer than the staleness bound. No fault may be active. */
  public void recordIdlePeriod() throws InterruptedException {
    broadcastCommand(WorkerCommand.STOP_WRITES);
    broadcastCommand(WorkerCommand.PROVE_PROGRESS);
    // Reads that began during the last fault may still be refused.
    Thread.sleep(Duration.ofSeconds(1));
    long startNanos = System.nanoTime();
    Thread.sleep(IDLE_DURATION);
    inspector.getHistory().appendEvent(new Event.IdlePeriod(startNanos, System.nanoTime()));
    broadcastCommand(WorkerCommand.START_LOAD);
  }

  /** Requires progress of every worker, stops its load and makes it read all items. */
  public void stopLoad() {
    broadcastCommand(WorkerCommand.STOP_READS);
    broadcastCommand(WorkerCommand.STOP_WRITES);
    broadcastCommand(WorkerCommand.PROVE_PROGRESS);
    broadcastCommand(WorkerCommand.READ_EVERYTHING);
  }

  public void killWorkers() {
    workers.forEach(worker -> worker.getProcess().destroy());
  }

  /** Checks everything recorded so far, after {@link #stopLoad} or {@link #killWorkers}. */
  public void checkHistory(Verdict verdict) throws IOException {
    LogErrors.findDefects(settings.directory()).forEach(inspector.getHistory()::appendEvent);
    inspector.completeHistory().checkPromises(verdict);
  }

  @Override
  public void close() throws IOException {
    killWorkers();
    inspector.close();
  }

  private void addWorker(
      String name, WorkerConfig.Role role, List<Endpoint> endpoints, double rateShare)
      throws IOException {
    addWorker(name, role, endpoints, rateShare, /* keyspaces= */ List.of());
  }

  private void addWorker(
      String name,
      WorkerConfig.Role role,
      List<Endpoint> endpoints,
      double rateShare,
      List<String> keyspaces)
      throws IOException {
    WorkerConfig config =
        new WorkerConfig(
            name,
            role,
            endpoints.stream().map(Endpoint::toString).collect(Collectors.joining(",")),
            address.proxyPorts().apply(name),
            address.tlsDirectory(),
            settings.directory(),
            namespace,
            load.keySpace(),
            keyspaces,
            load.transactionsPerSecond() * rateShare,
            settings.seed());
    workers.add(new WorkerProcess(config, settings, load.usesOptimizingCompiler()));
  }
}
