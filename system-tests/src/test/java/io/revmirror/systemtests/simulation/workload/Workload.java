package io.revmirror.systemtests.simulation.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.View;
import io.revmirror.engine.model.IndexState;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.service.StoreService;
import io.revmirror.systemtests.faults.worker.BoundedRows;
import io.revmirror.systemtests.faults.worker.ExpiringRows;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ItemIndex;
import io.revmirror.systemtests.simulation.model.ItemQuery;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulatedProcess;
import io.revmirror.testkit.SimulationLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Starts applications, and operations on them at random times. */
public final class Workload {
  private static final int MAX_OPERATIONS_PER_APPLICATION = 24;
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private static final BoundedRows BOUNDED_ROWS = new BoundedRows("bounded/");

  private final Scheduler scheduler;
  private final ClientHistory history;
  private final Supplier<List<Endpoint>> endpoints;
  private final OperationGenerator generator;
  private final ReadOperations reads;
  private final WriteOperations writes;
  private final ForkWorkload fork;
  private final Keyspaces keyspaces;
  private final LeaseWorkload leases;
  private final boolean usesLeases;
  private final ExpiringRows expiringRows;
  private final Map<Machine, Application> applications = new LinkedHashMap<>();
  private final Map<Machine, FeedConsumer> feedConsumers = new LinkedHashMap<>();
  private final long meanGapNanos;
  private boolean stopped;

  public Workload(
      Scheduler scheduler,
      ClientHistory history,
      Supplier<List<Endpoint>> endpoints,
      LongSupplier majorityClock) {
    expiringRows = new ExpiringRows("expiring", majorityClock);
    this.scheduler = scheduler;
    this.history = history;
    this.endpoints = endpoints;
    generator = new OperationGenerator(scheduler);
    reads = new ReadOperations(scheduler, history, generator);
    writes = new WriteOperations(scheduler, history, generator);
    fork = new ForkWorkload(history);
    keyspaces = new Keyspaces(scheduler);
    leases = new LeaseWorkload(scheduler, history, () -> stopped);
    usesLeases = scheduler.drawBoolean(0.4);
    meanGapNanos = scheduler.drawNanos(15, 80);
  }

  /** Starts two to four applications, which create the indexes and run random operations. */
  public void startApplications(SimulatedNetwork network) {
    for (int number = scheduler.getRandom().nextInt(2, 5); number > 0; number--) {
      Machine machine = new Machine("app" + number, scheduler, network);
      if (scheduler.drawBoolean(0.5)) {
        feedConsumers.put(machine, new FeedConsumer(scheduler, history, keyspaces));
      }
      startApplication(machine);
    }
    for (ItemIndex index : ItemIndex.values()) {
      Application application = drawApplication();
      application.startOperation(
          () -> application.directClient.createIndex(Schema.createSpec(index)));
    }
    List.copyOf(applications.values()).forEach(this::startKeyspaceCreation);
    scheduleOperations();
  }

  /** Creates the keyspaces that do not exist. */
  public void startKeyspaceCreation() {
    startKeyspaceCreation(drawApplication());
  }

  private void startKeyspaceCreation(Application application) {
    startWithRetries(application, () -> keyspaces.createAll(application.directClient));
  }

  public List<Machine> getMachines() {
    return List.copyOf(applications.keySet());
  }

  /** Starts the application of {@code machine}, unless it is running. */
  public void startApplication(Machine machine) {
    if (!machine.isRunning()) {
      applications.put(
          machine,
          new Application(machine.startProcess(), endpoints.get(), keyspaces.drawScope(), history));
      if (feedConsumers.containsKey(machine)) {
        startFeedConsumer(applications.get(machine), feedConsumers.get(machine));
      }
    }
  }

  /** Runs {@code consumer}, and restarts it after a random delay whenever it ends or fails. */
  private void startFeedConsumer(Application application, FeedConsumer consumer) {
    if (!stopped && application.isRunning()) {
      application.startOperation(
          () -> {
            try {
              consumer.consumeUntilRestart(application, () -> stopped);
            } finally {
              scheduler.schedule(
                  scheduler.drawNanos(1, scheduler.drawBoolean(0.2) ? 5000 : 200),
                  () -> startFeedConsumer(application, consumer));
            }
          });
    }
  }

  /** Closes the clients on {@code machine} and starts a new process, as a deploy does. */
  public void redeployApplication(Machine machine) {
    if (applications.get(machine).isRunning()) {
      applications
          .get(machine)
          .closeClients(
              () -> {
                machine.killProcess();
                startApplication(machine);
              });
    }
  }

  /**
   * Starts occasional writes and lease requests from inside the store process that offers {@code
   * service}.
   */
  public void startAdapter(SimulatedProcess process, StoreService service) {
    scheduleAdapterWrite(process.createEventLoop("adapter"), new ProtocolAdapter(service, history));
    if (usesLeases) {
      leases.scheduleRequests(process.createEventLoop("leases"), service);
    }
  }

  public boolean haveAllLeasesEnded() {
    return history.leases.stream().allMatch(lease -> lease.endNanos != null);
  }

  public void stopOperations() {
    stopped = true;
  }

  public boolean isIdle() {
    for (Application application : applications.values()) {
      if (application.getRunningOperationCount() > 0) {
        return false;
      }
    }
    return true;
  }

  /** Makes every client commit once. */
  public void startFinalCommits() {
    applications.keySet().forEach(this::startFinalCommitsOn);
  }

  /** Makes every client read all items. */
  public void startFinalReads() {
    List<ItemQuery> queries = new ArrayList<>(generator.drawQueries(3));
    queries.add(new ItemQuery.Scan("", false, Integer.MAX_VALUE));
    startOnEveryClient((application, client) -> reads.readFresh(application, client, queries));
  }

  /** Makes every feed consumer resume and reach the current revision. */
  public void startFinalFeedPolls() {
    feedConsumers.forEach(
        (machine, consumer) -> {
          Application application = applications.get(machine);
          startWithRetries(application, () -> consumer.consumeToCurrentRevision(application));
        });
  }

  /** Resolves the unknown outcomes and reads the markers. This must be the last read of a run. */
  public void startOutcomeCollection() {
    Application application = drawApplication();
    startWithRetries(
        application,
        () -> {
          writes.resolveUnknownIds(application, application.directClient);
          reads.readMarkers(application.directClient);
        });
  }

  /** Requires every mirror to serve a default read, in which no index is still building. */
  public void startServingChecks() {
    // A read may wait for the other mirror's revision, so it needs an application thread.
    for (Application application : applications.values()) {
      application.startOperation(
          () ->
              assertThatCode(() -> requireServingMirrors(application)).doesNotThrowAnyException());
    }
  }

  private static void requireServingMirrors(Application application) {
    assertThat(application.mirror.read(View::listIndexes).value())
        .noneMatch(index -> index.state() == IndexState.BUILDING);
    assertThat(application.partialMirror.read(View::getRevision).revision()).isPositive();
    assertThat(application.partialMirror.getStatistics().digestMismatchCount()).isZero();
  }

  /** Requires that no row remains whose expiry time is before {@code timeMillis}. */
  public void startExpiryCheck(long timeMillis) {
    Application application = drawApplication();
    startWithRetries(
        application,
        () ->
            assertThat(expiringRows.countRowsBefore(application.directClient, timeMillis))
                .as("overdue rows")
                .isZero());
  }

  /** Makes every client commit a row that the rollback of all disks will lose. */
  public void startLostCommits() {
    startOnEveryClient((_, client) -> fork.commitLostRow(client));
  }

  /**
   * Makes every client use the rolled-back store, while a new application commits there.
   *
   * @return starts the search for rows that the former applications have written
   */
  public Runnable startForkAccesses(SimulatedNetwork network) {
    int lostCommitCount = 3 * applications.size();
    startOnEveryClient(
        (application, client) -> {
          if (!client.equals(application.partialMirror)
              || application.keyspaces.contains(ForkWorkload.KEY_PREFIX)) {
            fork.accessUntilRefused(application, client);
          }
        });
    Machine machine = new Machine("restarted", scheduler, network);
    startApplication(machine);
    Application restarted = applications.get(machine);
    startWithRetries(restarted, () -> fork.commitOnFork(restarted.mirror, lostCommitCount));
    return () -> startWithRetries(restarted, () -> fork.collectForkWrites(restarted.mirror));
  }

  private void scheduleOperations() {
    long gapNanos =
        scheduler.drawBoolean(0.002)
            ? scheduler.drawNanos(500, 3000)
            : scheduler.getRandom().nextLong(2 * meanGapNanos);
    scheduler.schedule(
        gapNanos,
        () -> {
          if (!stopped) {
            for (int count = scheduler.drawBoolean(0.05) ? 12 : 1; count > 0; count--) {
              startRandomOperation(drawApplication());
            }
            scheduleOperations();
          }
        });
  }

  private void scheduleAdapterWrite(EventLoop loop, ProtocolAdapter adapter) {
    loop.schedule(
        scheduler.getRandom().nextLong(40 * meanGapNanos),
        () -> {
          if (!stopped) {
            adapter.startWrite(generator.drawWrites(Map.of()));
            scheduleAdapterWrite(loop, adapter);
          }
        });
  }

  private void startRandomOperation(Application application) {
    if (application.isRunning()
        && application.getRunningOperationCount() < MAX_OPERATIONS_PER_APPLICATION) {
      Mirror mirror = scheduler.drawBoolean(0.7) ? application.mirror : application.partialMirror;
      Client client = scheduler.drawBoolean(0.75) ? mirror : application.directClient;
      application.startOperation(
          () -> {
            runRandomOperation(application, client);
            // A read directly after another call is the hardest case of P5 and P6.
            reads.readDefault(application, mirror);
          });
    }
  }

  private void runRandomOperation(Application application, Client client) {
    if (scheduler.drawBoolean(0.001)) {
      BulkJob.runJob(
          client,
          client.equals(application.partialMirror) ? application.mirror : client,
          scheduler.getRandom());
    } else if (scheduler.drawBoolean(0.002)) {
      keyspaces.recreateRandomKeyspace(
          client,
          () -> ApplicationThread.sleepFor(application.process, scheduler.drawNanos(1, 3000)));
    } else if (scheduler.drawBoolean(0.015)) {
      writes.changeRandomIndex(client);
    } else if (scheduler.drawBoolean(0.04)) {
      runExpiryOperation(application);
    } else if (scheduler.drawBoolean(0.1)) {
      runSchemaOperation(application.directClient);
    } else if (scheduler.drawBoolean(0.08)) {
      runRevocation(application, client);
    } else {
      switch (scheduler.getRandom().nextInt(19)) {
        case 0 -> writes.resolveRandomId(application, client);
        case 1 -> reads.readAtLeast(application, client);
        case 2 -> reads.readPinnedSnapshot(application, client);
        case 3, 4 -> reads.readFresh(application, client, generator.drawQueries(1));
        case 5, 6 -> reads.readDefault(application, client);
        case 7 -> writes.commitWithoutChanges(application, client);
        case 8, 9 -> writes.runUncommittedTransaction(application, client);
        case 18 ->
            reads.readStale(
                application, client instanceof Mirror mirror ? mirror : application.mirror);
        default -> writes.runTransaction(application, client);
      }
    }
  }

  private void runExpiryOperation(Application application) {
    application.directClient.createIndex(expiringRows.getSpec());
    expiringRows
        .raceRenewals(
            application.directClient,
            scheduler.getRandom(),
            millis -> ApplicationThread.sleepFor(application.process, MILLISECONDS.toNanos(millis)))
        .ifPresent(
            observation -> {
              SimulationLog.recordEvent("expired row", observation);
              history.expiryObservations.add(observation);
            });
  }

  private void runSchemaOperation(Client client) {
    if (scheduler.drawBoolean(0.2)) {
      BOUNDED_ROWS.changeSchema(client, scheduler.getRandom());
    } else {
      BOUNDED_ROWS.writeRow(client, scheduler.getRandom());
    }
    BOUNDED_ROWS
        .observeRows(client)
        .ifPresent(
            observation -> {
              SimulationLog.recordEvent("rows under a schema", observation);
              history.schemaObservations.add(observation);
            });
  }

  /** A read on every mirror directly after the barrier is the hardest case of P10. */
  private void runRevocation(Application application, Client client) {
    writes.runTransaction(application, client);
    writes.waitForPropagation(application, client);
    for (Application reader : applications.values()) {
      if (reader.isRunning()) {
        reader.startOperation(() -> reads.readDefault(reader, reader.mirror));
        reader.startOperation(() -> reads.readDefault(reader, reader.partialMirror));
      }
    }
  }

  private void startFinalCommitsOn(Machine machine) {
    Application application = applications.get(machine);
    for (Client client : application.getClients()) {
      startWithRetries(
          application,
          () -> {
            try {
              writes.runTransaction(application, client);
            } catch (RevmirrorException e) {
              if (application.needsNewEndpoints(e, endpoints.get())) {
                scheduler.schedule(0, () -> restartWithCurrentEndpoints(machine, application));
              }
              throw e;
            }
          });
    }
  }

  private void restartWithCurrentEndpoints(Machine machine, Application application) {
    if (application.isRunning()) {
      SimulationLog.recordEvent("restart with current endpoints", machine.getHost());
      machine.killProcess();
      startApplication(machine);
      startFinalCommitsOn(machine);
    }
  }

  private void startOnEveryClient(BiConsumer<Application, Client> operation) {
    for (Application application : applications.values()) {
      for (Client client : application.getClients()) {
        startWithRetries(application, () -> operation.accept(application, client));
      }
    }
  }

  private static void startWithRetries(Application application, Runnable operation) {
    application.startOperation(
        () -> {
          try {
            operation.run();
          } catch (RevmirrorException e) {
            ApplicationThread.sleepFor(application.process, RETRY_DELAY_NANOS);
            startWithRetries(application, operation);
            throw e;
          }
        });
  }

  private Application drawApplication() {
    return applications.get(scheduler.drawElement(getMachines()));
  }
}
