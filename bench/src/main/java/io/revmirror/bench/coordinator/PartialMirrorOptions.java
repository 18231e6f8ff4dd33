package io.revmirror.bench.coordinator;

import io.revmirror.bench.data.Keyspace;
import io.revmirror.bench.worker.PartialMirrorSettings;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that add partial mirrors to a fleet. */
final class PartialMirrorOptions {
  @Option(
      names = "--partial-mirrors",
      paramLabel = "N",
      description = "Additional mirrors that hold only some keyspaces.")
  int mirrorCount;

  @Option(
      names = "--partial-mirrors-per-process",
      paramLabel = "N",
      description = "The most partial mirrors in one worker process.")
  int mirrorsPerProcess = 100;

  @Option(
      names = "--partial-keyspaces",
      split = ",",
      paramLabel = "N",
      description =
          "Keyspaces of each partial mirror; the mirrors take a list's values in turn. The data set has 48, of about 2%% each.")
  List<Integer> keyspaceCounts = List.of(1);

  @Option(
      names = "--partial-read-rate",
      paramLabel = "PER_MIRROR",
      description = "Reads a second in each partial mirror. All are checked.")
  double readRate = 50;

  @Option(
      names = "--partial-rate",
      paramLabel = "PER_MIRROR",
      description = "Transactions a second in each partial mirror, in addition to --rate.")
  double transactionRate = 0.1;

  void validateRanges() {
    boolean isValid =
        mirrorCount >= 0
            && mirrorsPerProcess >= 1
            && keyspaceCounts.stream().allMatch(count -> count >= 1 && count <= Keyspace.COUNT)
            && readRate >= 0
            && transactionRate >= 0;
    if (!isValid) {
      throw new IllegalArgumentException(
          "--partial-keyspaces must be from 1 to %d, --partial-mirrors-per-process positive, and no other --partial option negative"
              .formatted(Keyspace.COUNT));
    }
  }

  int getProcessCount() {
    return Math.ceilDiv(mirrorCount, mirrorsPerProcess);
  }

  PartialMirrorSettings createSettings() {
    return new PartialMirrorSettings(
        mirrorCount, List.copyOf(keyspaceCounts), readRate, transactionRate);
  }
}
