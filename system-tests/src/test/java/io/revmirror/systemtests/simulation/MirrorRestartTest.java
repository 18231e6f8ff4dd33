package io.revmirror.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorState;
import io.revmirror.client.MirrorStatistics;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Starts of one further mirror beside a fleet that runs transactions, in simulated time. */
class MirrorRestartTest {
  private static final Path CACHE_DIRECTORY = Path.of("/cache");

  private final SimulatedFleet fleet;
  private final Machine machine;

  MirrorRestartTest() throws IOException {
    fleet = new SimulatedFleet(1, 3, 2, 2_000_000);
    machine = new Machine("restarted", fleet.scheduler, fleet.network);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void cacheSurvivesCrashesAndCompactionsAfterItsSnapshot() {
    fleet.compactHistory();
    assertThat(connectMirror().getStatistics().snapshotBytes()).isPositive();

    for (int count = 0; count < 3; count++) {
      fleet.runInterval(1);
      fleet.compactHistory();
      fleet.runInterval(2);
      machine.killProcess();
      assertStartsFromCache();
    }
  }

  @Test
  void damagedLogIsReplayedUpToTheDamage() throws IOException {
    fleet.compactHistory();
    connectMirror();
    fleet.runInterval(4);
    machine.killProcess();
    machine.getDisk().corruptByte(listLogFiles().getFirst(), (int) getLogBytes() / 2);

    assertStartsFromCache();
  }

  @Test
  void newSnapshotsBoundTheLog() throws IOException {
    connectMirror();
    putLargeValues(100);
    fleet.compactHistory();
    fleet.runInterval(2);
    assertThat(getLogBytes()).as("log bytes soon after a snapshot").isGreaterThan(16 << 20);
    fleet.scheduler.runFor(SECONDS.toNanos(60));

    assertThat(getLogBytes()).isLessThan(16 << 20);
    machine.killProcess();
    assertStartsFromCache();
  }

  @Test
  void snapshotReplacesTheLogAtOnceAfterAQuietMinute() throws IOException {
    connectMirror();
    fleet.scheduler.runFor(SECONDS.toNanos(60));
    putLargeValues(45);
    fleet.compactHistory();
    fleet.runInterval(2);

    assertThat(getLogBytes()).isLessThan(16 << 20);
    machine.killProcess();
    assertStartsFromCache();
  }

  @Test
  void closeFlushesTheLogAndWritesNoSnapshot() throws IOException {
    Mirror mirror = connectMirror();
    fleet.runInterval(1);
    List<Path> logFiles = listLogFiles();
    fleet.compactHistory();
    ApplicationThread.start(machine.getProcess(), mirror::close);
    fleet.runInterval(1);

    assertThat(listLogFiles()).isEqualTo(logFiles);
    machine.killProcess();
    assertStartsFromCache();
  }

  @Test
  void mirrorThatCatchesUpSlowlyStaysReadyThroughAShortPause() {
    fleet.runInterval(6);
    fleet.network.limitBandwidth(
        fleet.network.getMachines(), List.of(machine), 1e6, SECONDS.toNanos(60));
    Mirror mirror = connectMirror();
    machine.getProcess().pauseFor(MILLISECONDS.toNanos(500));

    for (int step = 0; step < 300; step++) {
      fleet.scheduler.runFor(MILLISECONDS.toNanos(10));
      assertThat(mirror.getStatistics().state()).isEqualTo(MirrorState.READY);
    }
  }

  private void assertStartsFromCache() {
    MirrorStatistics statistics = connectMirror().getStatistics();
    assertThat(statistics.snapshotBytes()).isZero();
    assertThat(statistics.digestMismatchCount()).isZero();
  }

  private Mirror connectMirror() {
    Mirror mirror =
        fleet
            .configureBuilder(Mirror.builder(), machine.startProcess())
            .cacheDirectory(CACHE_DIRECTORY)
            .start();
    fleet.scheduler.runUntil(
        () -> mirror.getStatistics().state() == MirrorState.READY, SECONDS.toNanos(30));
    assertThat(mirror.getStatistics().state()).isEqualTo(MirrorState.READY);
    return mirror;
  }

  private List<Path> listLogFiles() throws IOException {
    return machine.getDisk().listNames(CACHE_DIRECTORY).stream()
        .filter(name -> name.endsWith(".log"))
        .map(CACHE_DIRECTORY::resolve)
        .toList();
  }

  private void putLargeValues(int valueCount) {
    fleet.runOnFirstMirror(
        writer -> {
          for (int count = 0; count < valueCount; count++) {
            writer.put("large".getBytes(UTF_8), new byte[400_000]);
          }
        });
  }

  private long getLogBytes() throws IOException {
    long byteCount = 0;
    for (Path path : listLogFiles()) {
      try (DiskFile file = machine.getDisk().openForReading(path)) {
        byteCount += file.getSize();
      }
    }
    return byteCount;
  }
}
