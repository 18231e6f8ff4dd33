package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.ChangeListener;
import io.revmirror.client.Client;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.Mirror;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.Keys;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Partial mirrors equal the projection of a full one at every revision (P13). The listener of a
 * full mirror provides the commits. Each notification of a partial mirror must be the projection of
 * one, without a gap, and each of its views must have the rows and index entries that they imply.
 */
class PartialMirrorModelTest {
  private static final int STEP_COUNT = 150;
  private static final int NODE_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The last two are adjacent in key order. */
  private static final List<String> KEYSPACES = List.of("a/", "b/", "b0");

  private static final List<String> ROW_PREFIXES = List.of("a", "a/", "a/x/", "b/", "b0", "c/");
  private static final List<String> INDEX_PREFIXES = List.of("", "a/", "a/x/", "b", "b/", "c/");

  private record RowImage(String value, long createRevision, long modRevision, long version) {
    static RowImage fromRow(Row<String> row) {
      return new RowImage(row.value(), row.createRevision(), row.modRevision(), row.version());
    }
  }

  /** A deleted row is empty. */
  private record Commit(long revision, Map<String, Optional<RowImage>> changes) {}

  private record ViewContent(
      List<String> keyspaces,
      long revision,
      Map<String, RowImage> rows,
      Map<String, List<String>> keysByIndexPrefix) {}

  /** The commits after each reload. Its first element has the reload's revision and no change. */
  private record Recording(List<String> keyspaces, List<List<Commit>> runs) {}

  private record Application(Machine machine, List<String> keyspaces, Mirror mirror) {}

  private final List<Recording> recordings = new ArrayList<>();
  private final List<ViewContent> views = new ArrayList<>();
  private final List<Application> applications = new ArrayList<>();
  private SimulatedFleet fleet;
  private RandomGenerator random;
  private SimulatedProcess process;
  private StoreClient writer;
  private Mirror fullMirror;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("partial.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void partialMirrorsEqualTheProjectionOfAFullOne(int seed) throws IOException {
    try (SimulatedFleet started =
        new SimulatedFleet(seed, NODE_COUNT, 0, MILLISECONDS.toNanos(2))) {
      fleet = started;
      random = fleet.scheduler.getRandom();
      process = new Machine("writer", fleet.scheduler, fleet.network).startProcess();
      writer = fleet.configureBuilder(StoreClient.builder(), process).connect();
      fullMirror = fleet.configureBuilder(Mirror.builder(), process).start();
      recordCommits(fullMirror, List.of(""));
      fleet.runInterval(1);
      runTask(process, this::createKeyspaces);
      for (int index = 0; index < 3; index++) {
        applications.add(
            startApplication(new Machine("app" + index, fleet.scheduler, fleet.network)));
        scheduleRead(index);
      }
      for (int step = 0; step < STEP_COUNT; step++) {
        runRandomStep();
        fleet.scheduler.runForMillis(random.nextInt(40));
      }
      fleet.runInterval(10);
      applications.forEach(this::compareWithFullMirror);
      checkRecordings();
    }
  }

  private void runRandomStep() throws IOException {
    int applicationIndex = random.nextInt(applications.size());
    Application application = applications.get(applicationIndex);
    String indexPrefix = fleet.scheduler.drawElement(INDEX_PREFIXES);
    switch (random.nextInt(40)) {
      case 0 -> {
        int nodeId = 1 + random.nextInt(NODE_COUNT);
        fleet.getNodeMachine(nodeId).killProcess();
        fleet.scheduler.runForMillis(random.nextInt(1500));
        fleet.startNode(nodeId);
        fleet.runInterval(3);
      }
      case 1 -> reloadMirror(application);
      case 2, 3 -> {
        application.machine().killProcess();
        applications.set(applicationIndex, startApplication(application.machine()));
      }
      case 4 -> {
        runTask(process, () -> writer.dropKeyspace(fleet.scheduler.drawElement(KEYSPACES)));
        runTask(process, () -> writeRows(writer, 5));
        fleet.scheduler.runForMillis(random.nextInt(3000));
        runTask(process, this::createKeyspaces);
      }
      case 5, 6, 7 ->
          runTask(
              process,
              () ->
                  writer.createIndex(
                      IndexSpec.of(
                          getIndexName(indexPrefix), indexPrefix, IndexField.ofJson("/group"))));
      case 8 -> runTask(process, () -> dropIndexIfPresent(getIndexName(indexPrefix)));
      case 9 ->
          runTask(
              process,
              () ->
                  fullMirror.deletePrefix(
                      Keys.fromString(fleet.scheduler.drawElement(ROW_PREFIXES)), _ -> {}));
      case 10, 11 -> runTask(process, () -> writeRows(writer, 500));
      case 12, 13, 14, 15, 16 -> writeThroughPartialMirror(application);
      default -> runTask(process, () -> writeRows(writer, 1 + random.nextInt(4)));
    }
  }

  private void createKeyspaces() {
    KEYSPACES.forEach(writer::createKeyspace);
  }

  private void dropIndexIfPresent(String indexName) {
    if (writer.read(view -> view.findIndex(indexName)).value().isPresent()) {
      writer.dropIndex(indexName);
    }
  }

  private long writeRows(Client client, int writeCount) {
    Table<String> table = Table.ofStrings("");
    return client
        .write(
            transaction -> {
              for (int count = 0; count < writeCount; count++) {
                String key =
                    fleet.scheduler.drawElement(ROW_PREFIXES) + random.nextInt(4 * writeCount);
                if (random.nextInt(4) == 0) {
                  transaction.delete(table, key);
                } else {
                  transaction.put(table, key, "{\"group\":\"" + random.nextInt(5) + "\"}");
                }
              }
            })
        .revision();
  }

  /** The commit is visible when it returns, whichever keys it has written (P6). */
  private void writeThroughPartialMirror(Application application) {
    runTask(
        application.machine().getProcess(),
        () -> {
          long revision = writeRows(application.mirror(), 1 + random.nextInt(3));
          try {
            assertThat(application.mirror().read(View::getRevision).revision())
                .isGreaterThanOrEqualTo(revision);
          } catch (UnavailableException _) {
            // The mirror is loading.
          }
        });
  }

  /** Compacts the commits that {@code application} misses while it is cut off. */
  private void reloadMirror(Application application) {
    fleet.network.blockLinks(
        fleet.network.getMachines(), List.of(application.machine()), MILLISECONDS.toNanos(4000));
    fleet.network.resetConnections(application.machine().getProcess());
    runTask(process, () -> writeRows(writer, 20));
    runTask(
        process,
        () -> {
          try (AdminClient admin = new DefaultAdminClient(fleet.getEndpoints(), process)) {
            admin.compact(TIMEOUT).join();
          }
        });
    fleet.runInterval(5);
  }

  /** Half of the restarts change the keyspaces, and keep the cache directory. */
  private Application startApplication(Machine machine) {
    List<String> keyspaces = new ArrayList<>();
    applications.stream()
        .filter(previous -> previous.machine().equals(machine) && random.nextBoolean())
        .forEach(previous -> keyspaces.addAll(previous.keyspaces()));
    while (keyspaces.isEmpty()) {
      KEYSPACES.stream().filter(_ -> random.nextBoolean()).forEach(keyspaces::add);
    }
    Mirror mirror =
        fleet
            .configureBuilder(Mirror.builder(), machine.startProcess())
            .keyspaces(keyspaces)
            .cacheDirectory(Path.of("/cache"))
            .peerListenAddress(machine.getHost() + ":0")
            .start();
    recordCommits(mirror, keyspaces);
    return new Application(machine, keyspaces, mirror);
  }

  private void recordCommits(Mirror mirror, List<String> keyspaces) {
    List<List<Commit>> runs = new ArrayList<>();
    recordings.add(new Recording(keyspaces, runs));
    mirror.addListener(
        new ChangeListener() {
          @Override
          public void onCommit(CommitEvent event) {
            Map<String, Optional<RowImage>> changes = new TreeMap<>();
            for (String prefix : keyspaces) {
              event
                  .getChanges(Table.ofStrings(prefix))
                  .forEach(
                      change ->
                          changes.put(prefix + change.key(), change.row().map(RowImage::fromRow)));
            }
            runs.getLast().add(new Commit(event.getRevision(), changes));
          }

          @Override
          public void onReload(long revision) {
            runs.add(new ArrayList<>(List.of(new Commit(revision, Map.of()))));
          }
        });
  }

  private void scheduleRead(int applicationIndex) {
    fleet.scheduler.schedule(
        fleet.scheduler.drawNanos(1, 1500),
        () -> {
          Application application = applications.get(applicationIndex);
          ApplicationThread.start(application.machine().getProcess(), () -> tryRead(application));
          scheduleRead(applicationIndex);
        });
  }

  private void tryRead(Application application) {
    try {
      views.add(
          application.mirror().read(view -> readContent(view, application.keyspaces())).value());
    } catch (UnavailableException _) {
      // The mirror is loading or stale.
    }
  }

  private static ViewContent readContent(View view, List<String> keyspaces) {
    Map<String, RowImage> rows = new TreeMap<>();
    Map<String, List<String>> keysByIndexPrefix = new TreeMap<>();
    for (String prefix : keyspaces) {
      Table<String> table = Table.ofStrings(prefix);
      view.forEach(table.selectAll(), row -> rows.put(prefix + row.key(), RowImage.fromRow(row)));
      for (IndexDefinition index : view.listIndexes(table)) {
        if (index.state() == IndexState.READY) {
          keysByIndexPrefix.put(
              Keys.toDisplayString(index.spec().keyPrefix()),
              view.findKeys(Table.RAW.getIndex(index.spec().name())));
        }
      }
    }
    return new ViewContent(keyspaces, view.getRevision(), rows, keysByIndexPrefix);
  }

  /** The store is idle, so both mirrors have one revision, and the same indexes too. */
  private void compareWithFullMirror(Application application) {
    List<ViewContent> contents = new ArrayList<>();
    for (Mirror mirror : List.of(fullMirror, application.mirror())) {
      runTask(
          mirror.equals(fullMirror) ? process : application.machine().getProcess(),
          () ->
              contents.add(
                  mirror.readFresh(view -> readContent(view, application.keyspaces())).value()));
    }
    assertThat(contents.getLast()).isEqualTo(contents.getFirst());
    assertThat(application.mirror().getStatistics().digestMismatchCount()).isZero();
  }

  private void checkRecordings() {
    assertThat(recordings.getFirst().runs()).as("loads of the full mirror").hasSize(1);
    List<Commit> commits = recordings.getFirst().runs().getFirst();
    for (Recording recording : recordings.subList(1, recordings.size())) {
      for (List<Commit> run : recording.runs()) {
        assertThat(run.subList(1, run.size()))
            .isEqualTo(
                commits.stream()
                    .filter(commit -> commit.revision() > run.getFirst().revision())
                    .filter(commit -> commit.revision() <= run.getLast().revision())
                    .map(commit -> projectCommit(commit, recording.keyspaces()))
                    .filter(commit -> !commit.changes().isEmpty())
                    .toList());
      }
    }
    assertThat(views).isNotEmpty();
    views.sort(Comparator.comparingLong(ViewContent::revision));
    NavigableMap<String, RowImage> rows = new TreeMap<>();
    int commitIndex = 0;
    for (ViewContent view : views) {
      while (commitIndex < commits.size()
          && commits.get(commitIndex).revision() <= view.revision()) {
        commits
            .get(commitIndex++)
            .changes()
            .forEach((key, row) -> rows.compute(key, (_, _) -> row.orElse(null)));
      }
      checkView(view, rows);
    }
  }

  private static void checkView(ViewContent view, NavigableMap<String, RowImage> storeRows) {
    Map<String, RowImage> expectedRows = new TreeMap<>(storeRows);
    expectedRows.keySet().removeIf(key -> !containsKey(view.keyspaces(), key));
    assertThat(view.rows()).as("revision %d", view.revision()).isEqualTo(expectedRows);
    view.keysByIndexPrefix()
        .forEach(
            (prefix, keys) ->
                assertThat(keys)
                    .as("index of %s at revision %d", prefix, view.revision())
                    .isEqualTo(
                        storeRows.keySet().stream()
                            .filter(key -> key.startsWith(prefix))
                            .sorted(Comparator.comparing(key -> storeRows.get(key).value()))
                            .toList()));
  }

  private static Commit projectCommit(Commit commit, List<String> keyspaces) {
    Map<String, Optional<RowImage>> changes = new TreeMap<>(commit.changes());
    changes.keySet().removeIf(key -> !containsKey(keyspaces, key));
    return new Commit(commit.revision(), changes);
  }

  private static boolean containsKey(List<String> keyspaces, String key) {
    return keyspaces.stream().anyMatch(key::startsWith);
  }

  private static String getIndexName(String keyPrefix) {
    return "index" + INDEX_PREFIXES.indexOf(keyPrefix);
  }

  private void runTask(SimulatedProcess host, Runnable task) {
    fleet.scheduler.runUntilDone(
        CompletableFuture.runAsync(task, action -> ApplicationThread.start(host, action)));
  }
}
