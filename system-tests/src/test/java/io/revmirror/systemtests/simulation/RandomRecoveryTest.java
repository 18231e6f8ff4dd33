package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.StoreClient;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.RecoveryReport;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.protocol.Endpoint;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves runs of {@code recover} that have different absent nodes with crashes of the runs and
 * of the nodes. At most two of five disks are lost, so no saved commit may be.
 */
class RandomRecoveryTest extends RecoveryFixture {
  private static final int STEP_COUNT = 12;

  private final List<Integer> absentIds = new ArrayList<>();
  private final List<Machine> adminMachines = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();

  RandomRecoveryTest() throws IOException {
    super(5);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repeatedRunKeepsSavedCommitsAndTheMirror(int seed) throws IOException {
    Random random = new Random(seed * 7919L);
    Mirror mirror = fleet.configureBuilder(Mirror.builder(), process).start();
    fleet.runInterval(1);
    putValue(mirror, "granted");
    if (random.nextBoolean()) {
      // These nodes end in an earlier term, and so retire their files.
      fleet.getFollowerIds().stream()
          .limit(1 + random.nextInt(2))
          .forEach(id -> fleet.getNodeMachine(id).killProcess());
      waitForResult(admin.transferLeadership(0, TIMEOUT));
    }
    CommitResult<?> saved = runTask(() -> mirror.put(ROWS, "key", "revoked"));
    if (random.nextBoolean()) {
      // A new leader may be the only node with an entry of its term.
      var _ = admin.transferLeadership(0, Duration.ofSeconds(1));
      fleet.scheduler.runFor(MICROSECONDS.toNanos(random.nextInt(25_000)));
    }
    absentIds.add(1 + random.nextInt(nodeIds.size()));
    rebootOnly(listRemainingIds());

    for (int step = 0; step < STEP_COUNT; step++) {
      runRandomStep(random);
      long delayMicros = (long) Math.pow(10, 3 + 2.5 * random.nextDouble());
      steps.add(delayMicros + " us");
      fleet.scheduler.runFor(MICROSECONDS.toNanos(delayMicros));
    }
    adminMachines.forEach(Machine::killProcess);
    fleet.runInterval(3);
    AdminClient client = new DefaultAdminClient(listRemainingEndpoints(), process);
    CompletableFuture<RecoveryReport> recovery = startRecovery(client, List.copyOf(absentIds));
    Throwable failure = waitForResult(recovery.handle((_, exception) -> exception));

    if (failure != null) {
      assertThat(failure).as("%s", steps).hasMessageContaining("is the leader of cluster");
    }
    fleet.runInterval(10);
    assertThat(listRemainingIds()).as("%s", steps).allMatch(id -> fleet.getNode(id).isReady());
    assertThat(runTask(this::readThroughNewClient)).as("%s", steps).isEqualTo("revoked");
    assertThat(readValue(mirror)).as("%s", steps).contains("revoked");
    assertThat(putValue(mirror, "new")).isGreaterThan(saved.revision());
  }

  private String readThroughNewClient() {
    return fleet
        .configureBuilder(StoreClient.builder(), process)
        .endpoints(listRemainingEndpoints())
        .connect()
        .readFresh(view -> view.get(ROWS, "key"))
        .value()
        .orElse("");
  }

  private void runRandomStep(Random random) throws IOException {
    List<Integer> remainingIds = listRemainingIds();
    int nodeId = remainingIds.get(random.nextInt(remainingIds.size()));
    switch (random.nextInt(7)) {
      case 0, 1, 2 -> {
        steps.add("recover without " + absentIds);
        Machine machine = new Machine("admin" + steps.size(), fleet.scheduler, fleet.network);
        adminMachines.add(machine);
        var _ =
            startRecovery(
                new DefaultAdminClient(fleet.getEndpoints(), machine.startProcess()),
                List.copyOf(absentIds));
      }
      case 3 -> {
        steps.add("kill the runs");
        adminMachines.forEach(Machine::killProcess);
        adminMachines.clear();
      }
      case 4 -> {
        steps.add("reboot " + nodeId);
        fleet.getNodeMachine(nodeId).losePower();
        fleet.startNode(nodeId);
      }
      case 5 -> {
        if (absentIds.size() == 1) {
          steps.add("lose " + nodeId);
          fleet.getNodeMachine(nodeId).losePower();
          absentIds.add(nodeId);
        }
      }
      default -> {}
    }
  }

  private List<Integer> listRemainingIds() {
    return nodeIds.stream().filter(id -> !absentIds.contains(id)).toList();
  }

  private List<Endpoint> listRemainingEndpoints() {
    return listRemainingIds().stream().map(id -> fleet.getEndpoints().get(id - 1)).toList();
  }
}
