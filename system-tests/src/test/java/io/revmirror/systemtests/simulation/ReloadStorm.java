package io.revmirror.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.transfer.DownloadOptions;
import io.revmirror.protocol.transfer.SnapshotDownload;
import io.revmirror.protocol.transfer.SnapshotSink;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Machines that download the snapshot of a {@link SimulatedFleet} again and again. */
final class ReloadStorm {
  private static final long FAULT_NANOS = SECONDS.toNanos(3600);
  private static final int HOST_COUNT = 4;
  private static final double STALL_SHARE = 0.2;

  /** Gives downloads of about 750 MB, as 20 million records do. */
  private static final int REPETITION_COUNT = 150;

  private static final int ROW_COUNT = 500;
  private static final int VALUE_BYTES = 50_000;

  /** Gives chunks of about 210 KB, as the fleet workload does. */
  private static final int COMPRESSION_RATIO = 5;

  /** The queue that chunks share with commits. */
  enum Bottleneck {
    /** Each node's uplink. */
    NODE_UPLINKS,
    /** One link from the store to all applications, which pings between nodes do not cross. */
    SHARED_DOWNLINK,
    /** The downlink of each of four hosts, which run both serving and loading mirrors. */
    HOST_DOWNLINKS
  }

  /** Delays that no queue causes, on all machines. */
  enum Noise {
    NONE,
    /** Each packet takes up to 4 ms longer. */
    JITTER,
    /** Each machine stops for 3 ms on average, 20% of the time. */
    SHORT_STALLS,
    /** Each machine stops for 25 ms on average, 20% of the time. */
    LONG_STALLS,
    /** {@link #JITTER} and {@link #SHORT_STALLS}. */
    JITTER_AND_STALLS
  }

  /**
   * The p99 of transactions, and the share of the bottleneck that chunks got.
   *
   * @param onsetMillis in the first second of the storm
   */
  record Result(double healthyMillis, double onsetMillis, double stormMillis, double utilization) {}

  private final SimulatedFleet fleet;
  private long receivedBytes;

  private ReloadStorm(SimulatedFleet fleet) {
    this.fleet = fleet;
  }

  static Result measureStorm(
      SimulatedFleet fleet,
      int loaderCount,
      Bottleneck bottleneck,
      Noise noise,
      double bytesPerSecond,
      int seconds) {
    ReloadStorm storm = new ReloadStorm(fleet);
    storm.writeCheckpoint();
    List<Machine> loaders =
        IntStream.range(0, loaderCount)
            .mapToObj(index -> new Machine("loader" + index, fleet.scheduler, fleet.network))
            .toList();
    double capacity = storm.limitLinks(bottleneck, bytesPerSecond);
    addNoise(fleet, noise);
    fleet.runInterval(3);
    double healthyMillis = fleet.getP99Millis();
    for (Machine loader : loaders) {
      SimulatedProcess process = loader.startProcess();
      storm.repeatDownload(process, process.createEventLoop("download"));
    }
    fleet.runInterval(1);
    double onsetMillis = fleet.getP99Millis();
    storm.receivedBytes = 0;
    fleet.runInterval(seconds);
    return new Result(
        healthyMillis, onsetMillis, fleet.getP99Millis(), storm.receivedBytes / capacity / seconds);
  }

  static void addNoise(SimulatedFleet fleet, Noise noise) {
    List<Machine> all = fleet.network.getMachines();
    switch (noise) {
      case NONE -> {}
      case JITTER_AND_STALLS -> {
        addNoise(fleet, Noise.JITTER);
        addNoise(fleet, Noise.SHORT_STALLS);
      }
      case JITTER -> fleet.network.delayLinks(all, all, MILLISECONDS.toNanos(4), FAULT_NANOS);
      case SHORT_STALLS ->
          all.forEach(machine -> repeatStall(fleet, machine, MILLISECONDS.toNanos(3)));
      case LONG_STALLS ->
          all.forEach(machine -> repeatStall(fleet, machine, MILLISECONDS.toNanos(25)));
    }
  }

  private static void repeatStall(SimulatedFleet fleet, Machine machine, long meanNanos) {
    RandomGenerator random = fleet.scheduler.getRandom();
    long stallNanos = (long) (meanNanos * random.nextExponential());
    if (machine.isRunning()) {
      machine.getProcess().pauseFor(stallNanos);
    }
    long runNanos = (long) (meanNanos * (1 / STALL_SHARE - 1) * random.nextExponential());
    fleet.scheduler.schedule(stallNanos + runNanos, () -> repeatStall(fleet, machine, meanNanos));
  }

  /** Returns the bytes per second that the followers can send together. */
  private double limitLinks(Bottleneck bottleneck, double bytesPerSecond) {
    List<Machine> all = fleet.network.getMachines();
    List<Machine> nodes = all.subList(0, fleet.getEndpoints().size());
    double bitsPerSecond = Byte.SIZE * bytesPerSecond;
    if (bottleneck == Bottleneck.SHARED_DOWNLINK) {
      fleet.network.limitBandwidth(
          nodes, all.subList(nodes.size(), all.size()), bitsPerSecond, FAULT_NANOS);
      return bytesPerSecond;
    }
    if (bottleneck == Bottleneck.HOST_DOWNLINKS) {
      all.stream()
          .skip(nodes.size())
          .collect(Collectors.groupingBy(machine -> all.indexOf(machine) % HOST_COUNT))
          .values()
          .forEach(host -> fleet.network.limitBandwidth(all, host, bitsPerSecond, FAULT_NANOS));
      return bytesPerSecond * HOST_COUNT;
    }
    nodes.forEach(
        node -> fleet.network.limitBandwidth(List.of(node), all, bitsPerSecond, FAULT_NANOS));
    return bytesPerSecond * fleet.getFollowerIds().size();
  }

  private void writeCheckpoint() {
    fleet.runOnFirstMirror(
        writer -> {
          for (int index = 0; index < ROW_COUNT; index++) {
            byte[] entropy = new byte[VALUE_BYTES / COMPRESSION_RATIO];
            new SplittableRandom(index).nextBytes(entropy);
            writer.put(("row/" + index).getBytes(UTF_8), Arrays.copyOf(entropy, VALUE_BYTES));
          }
        });
    fleet.compactHistory();
  }

  private void repeatDownload(SimulatedProcess process, EventLoop loop) {
    DownloadOptions options =
        new DownloadOptions(
            fleet.getEndpoints(), Hello.forClient(null, process.getHost()), 0, 0, 0);
    var _ =
        SnapshotDownload.start(
                new RepeatedSnapshotEnvironment(process, REPETITION_COUNT),
                loop,
                loop,
                options,
                _ -> new CountingSink())
            .getResult()
            .thenRun(() -> repeatDownload(process, loop));
  }

  private final class CountingSink implements SnapshotSink<Long> {
    @Override
    public void acceptChunk(int chunkIndex, byte[] chunk) {
      receivedBytes += chunk.length;
    }

    @Override
    public Long finish() {
      return receivedBytes;
    }

    @Override
    public void close() {}
  }
}
