package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints how eight mirrors follow a {@link FastStream}. Each argument is a case, as in {@code
 * JITTER,80,30,4,3000}: the noise, each node's link rate in MB/s, the round trip in ms, and how
 * many mirrors are first paused for how many ms. See journal/lagging-mirrors.md.
 */
final class LaggingMirrorTable {
  private static final int SEED_COUNT = 3;

  private LaggingMirrorTable() {}

  static void main(String[] arguments) {
    System.out.println("| Case | For each seed: highest staleness / ms until current / moves |");
    for (String argument : arguments) {
      System.out.println(
          IntStream.range(0, SEED_COUNT)
              .parallel()
              .mapToObj(seed -> measureCase(seed, argument.split(",", -1)))
              .collect(Collectors.joining(" | ", "| " + argument + " | ", " |")));
    }
  }

  private static String measureCase(long seed, String[] fields) {
    try (FastStream stream =
        new FastStream(seed, 8, MILLISECONDS.toNanos(Long.parseLong(fields[2])))) {
      stream.limitLinks(1e6 * Double.parseDouble(fields[1]));
      ReloadStorm.addNoise(stream.fleet, ReloadStorm.Noise.valueOf(fields[0]));
      stream.pauseMirrors(Integer.parseInt(fields[3]), Long.parseLong(fields[4]));
      FastStream.Result result = stream.measureInterval(10);
      return "%d / %d / %d"
          .formatted(result.maxStalenessMillis(), result.laggingMillis(), result.moveCount());
    } catch (IOException | AssertionError e) {
      return e.toString();
    }
  }
}
