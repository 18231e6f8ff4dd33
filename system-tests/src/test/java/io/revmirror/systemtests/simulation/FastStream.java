package io.revmirror.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorStatistics;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Three nodes with TLS whose mirrors follow 20 MB/s of changes, as of 63,000 commits a second of
 * the fleet workload. Like those, single batches compress badly, and many together to a quarter.
 */
final class FastStream implements AutoCloseable {
  private static final long FAULT_NANOS = SECONDS.toNanos(3600);
  private static final int VALUE_BYTES = 5000;
  private static final int RANDOM_BYTES = VALUE_BYTES / 4;
  private static final long WRITE_INTERVAL_NANOS = 250_000;
  private static final int KEY_COUNT = 500;
  private static final long CURRENT_MILLIS = 300;

  /**
   * The worst mirror of an interval.
   *
   * @param laggingMillis from the start until each mirror had been within 300 ms of the store
   * @param moveCount how often mirrors left their source
   */
  record Result(long maxStalenessMillis, long laggingMillis, int moveCount) {}

  final SimulatedFleet fleet;
  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] template = new byte[VALUE_BYTES];

  FastStream(long seed, int mirrorCount, long roundTripNanos) throws IOException {
    fleet = new SimulatedFleet(seed, 3, 0, MILLISECONDS.toNanos(2));
    List<Machine> nodes = fleet.network.getMachines();
    nodes.forEach(node -> node.setIdentity(new Identity(node.getHost(), Role.NODE, List.of())));
    for (int index = 0; index < mirrorCount; index++) {
      fleet.startMirror(new Machine("app" + index, fleet.scheduler, fleet.network));
    }
    fleet.network.addFixedDelay(nodes, listMirrorMachines(), roundTripNanos / 2, FAULT_NANOS);
    fleet.network.addFixedDelay(listMirrorMachines(), nodes, roundTripNanos / 2, FAULT_NANOS);
    SimulatedProcess process = new Machine("writer", fleet.scheduler, fleet.network).startProcess();
    Mirror writer = fleet.configureBuilder(Mirror.builder(), process).start();
    fleet.runInterval(2);
    random.nextBytes(template);
    repeatWrite(process, writer);
  }

  /** Limits what each node sends to all mirrors together. */
  void limitLinks(double bytesPerSecond) {
    for (Machine node : fleet.network.getMachines().subList(0, fleet.getEndpoints().size())) {
      fleet.network.limitBandwidth(
          List.of(node), listMirrorMachines(), Byte.SIZE * bytesPerSecond, FAULT_NANOS);
    }
  }

  /** Returns at the end of the pause. */
  void pauseMirrors(int mirrorCount, long durationMillis) {
    for (Machine machine : listMirrorMachines().subList(0, mirrorCount)) {
      machine.getProcess().pauseFor(MILLISECONDS.toNanos(durationMillis));
    }
    fleet.scheduler.runForMillis(durationMillis);
  }

  Result measureInterval(int seconds) {
    long maxStalenessMillis = 0;
    long laggingMillis = 0;
    int moveCount = 0;
    Set<Integer> caughtUpIndexes = new HashSet<>();
    List<Integer> sourceIds = new ArrayList<>(fleet.getSourceNodeIds());
    for (long elapsedMillis = 50; elapsedMillis <= 1000L * seconds; elapsedMillis += 50) {
      fleet.scheduler.runForMillis(50);
      for (int index = 0; index < sourceIds.size(); index++) {
        MirrorStatistics statistics = fleet.members.get(index).mirror().getStatistics();
        long stalenessMillis = statistics.staleness().toMillis();
        maxStalenessMillis = Math.max(maxStalenessMillis, stalenessMillis);
        if (stalenessMillis <= CURRENT_MILLIS) {
          caughtUpIndexes.add(index);
        }
        int previousId = sourceIds.set(index, statistics.sourceNodeId());
        moveCount += previousId != 0 && previousId != statistics.sourceNodeId() ? 1 : 0;
      }
      laggingMillis = caughtUpIndexes.size() < sourceIds.size() ? elapsedMillis : laggingMillis;
    }
    return new Result(maxStalenessMillis, laggingMillis, moveCount);
  }

  @Override
  public void close() {
    fleet.close();
  }

  private List<Machine> listMirrorMachines() {
    return fleet.members.stream().map(SimulatedFleet.Member::machine).toList();
  }

  private void repeatWrite(SimulatedProcess process, Mirror writer) {
    byte[] key = ("row/" + random.nextInt(KEY_COUNT)).getBytes(UTF_8);
    byte[] value = template.clone();
    byte[] randomBytes = new byte[RANDOM_BYTES];
    random.nextBytes(randomBytes);
    System.arraycopy(randomBytes, 0, value, 0, RANDOM_BYTES);
    ApplicationThread.start(process, () -> writer.put(key, value));
    fleet.scheduler.schedule(WRITE_INTERVAL_NANOS, () -> repeatWrite(process, writer));
  }
}
