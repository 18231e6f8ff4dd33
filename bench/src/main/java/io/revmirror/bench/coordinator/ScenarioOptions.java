package io.revmirror.bench.coordinator;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.worker.TargetName;
import io.revmirror.bench.worker.WorkerOptions;
import io.revmirror.protocol.Endpoint;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that all scenarios with a fleet share. */
public final class ScenarioOptions {
  private static final int MIN_WARM_UP_SECONDS = 10;
  private static final int MAX_WARM_UP_SECONDS = 120;

  @Option(names = "--mirrors", paramLabel = "M", description = "Mirror processes under load.")
  int mirrorCount = 3;

  @Option(names = "--records", paramLabel = "N", description = "Records in the data set.")
  int recordCount = 1_000_000;

  @Option(
      names = "--read-rate",
      paramLabel = "PER_MIRROR",
      description = "Reads a second in each mirror.")
  int readRate = 150_000;

  @Option(names = "--seconds", paramLabel = "S", description = "Measured duration of each phase.")
  int measuredSeconds = 30;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "S",
      description =
          "Unmeasured load before the first phase. Default: twice the mirror count, from 10 to 120.")
  @Nullable Integer warmUpSeconds;

  @Option(names = "--seed", description = "Seed of the data and of the load.")
  long seed = 1;

  @Option(
      names = "--endpoints",
      paramLabel = "HOST:PORT,...",
      description =
          "Use this store, which must be empty or hold the same data set, instead of a local cluster.")
  @Nullable String endpoints;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Wait at this address for the mirrors of `bench worker` commands instead of starting them here.")
  @Nullable String listenAddress;

  @Option(
      names = "--echo-endpoints",
      paramLabel = "HOST:PORT,...",
      description =
          "Time the echo and the floor with these `bench echo` commands instead of with this process.")
  @Nullable String echoEndpoints;

  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      description =
          "Keep the local cluster's data and logs here instead of in a temporary directory.")
  @Nullable Path directory;

  @Option(names = "--target", description = "The system under test: ${COMPLETION-CANDIDATES}.")
  TargetName target = TargetName.REVMIRROR;

  @Option(
      names = "--etcd-binary",
      paramLabel = "FILE",
      description = "The server for a local cluster of --target etcd; version 3.5 or later.")
  Path etcdBinary = Path.of("/usr/bin/etcd");

  @Mixin PartialMirrorOptions partialMirrors = new PartialMirrorOptions();

  @Mixin WorkerOptions workerOptions = new WorkerOptions();

  public boolean hasLocalCluster() {
    return endpoints == null;
  }

  public boolean hasLocalRevmirrorCluster() {
    return hasLocalCluster() && target == TargetName.REVMIRROR;
  }

  public boolean hasLocalMirrors() {
    return listenAddress == null;
  }

  public int getMirrorCount() {
    return mirrorCount;
  }

  public Dataset createDataset() {
    return new Dataset(seed, recordCount);
  }

  public int getRecordCount() {
    return recordCount;
  }

  public int getReadRate() {
    return readRate;
  }

  public int getMeasuredSeconds() {
    return measuredSeconds;
  }

  /** Mirrors on one machine share its cores for JIT compilation, so more of them need longer. */
  int getWarmUpSeconds() {
    return warmUpSeconds != null
        ? warmUpSeconds
        : Math.clamp(2L * mirrorCount, MIN_WARM_UP_SECONDS, MAX_WARM_UP_SECONDS);
  }

  void validateRanges() {
    requireAtLeast("--mirrors", mirrorCount, 1);
    requireAtLeast("--records", recordCount, Dataset.MIN_RECORD_COUNT);
    requireAtLeast("--read-rate", readRate, 0);
    requireAtLeast("--seconds", measuredSeconds, 1);
    requireAtLeast("--warm-up-seconds", getWarmUpSeconds(), 0);
    partialMirrors.validateRanges();
    if (partialMirrors.mirrorCount > 0 && target != TargetName.REVMIRROR) {
      throw new IllegalArgumentException("--partial-mirrors does not run on --target " + target);
    }
    if (endpoints == null && workerOptions.getTls() != null) {
      throw new IllegalArgumentException(
          "--tls-dir needs --endpoints, because the local cluster runs without TLS");
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if an option's {@code value} is below {@code minimum}.
   */
  public static void requireAtLeast(String optionName, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          "%s must be at least %d, but is %d".formatted(optionName, minimum, value));
    }
  }

  Endpoint getListenEndpoint() {
    return Endpoint.parse(Objects.requireNonNullElse(listenAddress, "127.0.0.1:0"));
  }
}
