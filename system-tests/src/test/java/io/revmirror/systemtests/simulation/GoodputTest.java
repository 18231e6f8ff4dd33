package io.revmirror.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Transaction;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * An overload must not lower the rate of commits, or outlast its cause. All times are simulated.
 */
class GoodputTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
  private static final int VALUE_BYTES = 1000;
  private static final double LINK_BITS_PER_SECOND = 300_000;

  /** The link carries 35.5 commits a second, so a full window takes 14 s. */
  private static final int MIN_COMMITS_PER_SECOND = 33;

  private static final int INTERVAL_SECONDS = 5;

  private final List<ErrorCode> failureCodes = new ArrayList<>();
  private SimulatedFleet fleet;
  private int savedCount;
  private long maxLatencyNanos;
  private int keyCount;
  private double callsPerSecond;

  @BeforeEach
  void startFleet() throws IOException {
    fleet =
        new SimulatedFleet(
            Long.getLong("fleet.seed", 1), NODE_IDS.size(), 0, MILLISECONDS.toNanos(4));
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void slowLinkStaysFullyUsedAtTwiceItsCapacity() {
    startWriterOnSlowLink(70);

    assertFullGoodput();
  }

  @Test
  void requestsThatAreQueuedBeyondTheReplyTimeoutAreStillSaved() {
    startWriterOnSlowLink(400);

    runInterval(9);

    assertThat(savedCount).isGreaterThanOrEqualTo(9 * MIN_COMMITS_PER_SECOND);
  }

  @Test
  void slowLinkStaysFullyUsedAtElevenTimesItsCapacity() {
    startWriterOnSlowLink(400);

    assertFullGoodput();
  }

  @Test
  void hotKeyDrainsAfterTheLeaderFailsInAFourfoldBurst() {
    int mirrorCount = 8;
    byte[] key = {1};
    // Together about 60% of the key's capacity.
    double normalRate = 85.0 / mirrorCount;
    callsPerSecond = normalRate;
    for (int index = 0; index < mirrorCount; index++) {
      Machine machine = new Machine("app" + index, fleet.scheduler, fleet.network);
      Mirror mirror = fleet.configureBuilder(Mirror.builder(), machine.startProcess()).start();
      fleet.runInterval(1);
      scheduleCall(
          machine, mirror, transaction -> transaction.put(key, transaction.get(key).orElse(key)));
    }
    callsPerSecond = 4 * normalRate;
    runInterval(1);
    int leaderId =
        NODE_IDS.stream()
            .filter(nodeId -> !fleet.getFollowerIds().contains(nodeId))
            .findAny()
            .orElseThrow();
    fleet.getNodeMachine(leaderId).losePower();
    runInterval(4);
    assertThat(failureCodes).contains(ErrorCode.OVERLOADED);

    callsPerSecond = normalRate;
    runInterval(3);
    runInterval(10);

    assertThat(failureCodes).isEmpty();
    assertThat(savedCount).isGreaterThan(850);
  }

  @Test
  void slowClientKeepsUpBesideManyBusyOnes() {
    List<Machine> nodes = NODE_IDS.stream().map(fleet::getNodeMachine).toList();
    List<Machine> machines = new ArrayList<>();
    callsPerSecond = 100;
    for (int index = 0; index < 40; index++) {
      Machine machine = new Machine("app" + index, fleet.scheduler, fleet.network);
      machines.add(machine);
      scheduleCall(
          machine,
          fleet.configureBuilder(StoreClient.builder(), machine.startProcess()).connect(),
          transaction -> transaction.put(("key/" + keyCount++).getBytes(UTF_8), new byte[1]));
    }
    runInterval(1);
    // Every client then has 12 calls in flight. The first needs 60, which is twice an equal share.
    long durationNanos = SECONDS.toNanos(60);
    fleet.network.addFixedDelay(
        machines.subList(1, 40), nodes, MILLISECONDS.toNanos(110), durationNanos);
    fleet.network.addFixedDelay(
        machines.subList(0, 1), nodes, MILLISECONDS.toNanos(590), durationNanos);
    runInterval(6);
    runInterval(1);

    assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(1500));
    assertThat(failureCodes).isEmpty();
    assertThat(savedCount).isGreaterThan(3800);
  }

  private void assertFullGoodput() {
    List<Integer> savedCounts = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      runInterval(INTERVAL_SECONDS);
      savedCounts.add(savedCount);
      assertThat(failureCodes).isSubsetOf(ErrorCode.OVERLOADED);
    }
    assertThat(savedCounts).allMatch(count -> count >= INTERVAL_SECONDS * MIN_COMMITS_PER_SECOND);
  }

  private void startWriterOnSlowLink(int offeredRate) {
    Machine machine = new Machine("app", fleet.scheduler, fleet.network);
    Client client = fleet.configureBuilder(StoreClient.builder(), machine.startProcess()).connect();
    fleet.runInterval(1);
    fleet.network.limitBandwidth(
        List.of(machine),
        NODE_IDS.stream().map(fleet::getNodeMachine).toList(),
        LINK_BITS_PER_SECOND,
        SECONDS.toNanos(3600));
    callsPerSecond = offeredRate;
    scheduleCall(
        machine,
        client,
        transaction -> {
          byte[] value = new byte[VALUE_BYTES];
          fleet.scheduler.getRandom().nextBytes(value);
          transaction.put(("key/" + keyCount++).getBytes(UTF_8), value);
        });
  }

  private void runInterval(int seconds) {
    savedCount = 0;
    maxLatencyNanos = 0;
    failureCodes.clear();
    fleet.runInterval(seconds);
  }

  private void scheduleCall(Machine machine, Client client, Consumer<Transaction> body) {
    fleet.scheduler.schedule(
        (long) (1e9 / callsPerSecond * fleet.scheduler.getRandom().nextExponential()),
        () -> {
          ApplicationThread.start(
              machine.getProcess(),
              () -> {
                try {
                  long startNanos = machine.getProcess().nanoTime();
                  client.write(body);
                  maxLatencyNanos =
                      Math.max(maxLatencyNanos, machine.getProcess().nanoTime() - startNanos);
                  savedCount++;
                } catch (RevmirrorException e) {
                  failureCodes.add(e.getCode());
                }
              });
          scheduleCall(machine, client, body);
        });
  }
}
