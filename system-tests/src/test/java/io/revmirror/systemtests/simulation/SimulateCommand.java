package io.revmirror.systemtests.simulation;

import io.revmirror.testkit.SimulationLog.Verbosity;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds in parallel, and prints each failure and the total of each event. */
@Command(
    name = "simulate",
    description = "Run seeds of the deterministic simulation.",
    showDefaultValues = true)
public final class SimulateCommand implements Callable<Integer> {
  /** One seed in this many runs twice, and must produce the same events and bytes. */
  private static final int REPETITION_INTERVAL = 16;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean isHelpRequested;

  @Option(names = "--first-seed", paramLabel = "N")
  long firstSeed;

  @Option(names = "--seeds", paramLabel = "COUNT")
  long seedCount = 1000;

  @Option(names = "--threads", paramLabel = "COUNT")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--log",
      paramLabel = "LEVEL",
      description = "none, events or frames. Use it with --seeds 1.")
  Verbosity verbosity = Verbosity.NONE;

  private final AtomicLong nextOffset = new AtomicLong();
  private final Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();

  public static void main(String[] arguments) {
    System.exit(runCommand(arguments));
  }

  /** Returns the exit code. */
  static int runCommand(String... arguments) {
    return new CommandLine(new SimulateCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .execute(arguments);
  }

  @Override
  public Integer call() {
    if (seedCount < 1 || threadCount < 1) {
      System.err.println("--seeds and --threads must be positive");
      return CommandLine.ExitCode.USAGE;
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(this::runSeeds, executor))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    eventCounts.forEach((name, count) -> System.out.printf("%,12d %s%n", count, name));
    if (!failures.isEmpty()) {
      failures.firstEntry().getValue().printStackTrace(System.out);
      System.out.println(
          "Replay: bin/simulate --seeds 1 --log events --first-seed " + failures.firstKey());
    }
    System.out.println(
        seedCount
            + " seeds from "
            + firstSeed
            + ", "
            + failures.size()
            + " failed "
            + failures.keySet());
    return failures.isEmpty() ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  private void runSeeds() {
    for (long offset = nextOffset.getAndIncrement();
        offset < seedCount;
        offset = nextOffset.getAndIncrement()) {
      long seed = firstSeed + offset;
      Simulation.Result result = Simulation.runSeed(seed, verbosity);
      result.counters().forEach((name, count) -> eventCounts.merge(name, count, Long::sum));
      if (result.failure() != null) {
        recordFailure(seed, result.failure());
      } else if (seed % REPETITION_INTERVAL == 0
          && Simulation.runSeed(seed, Verbosity.NONE).fingerprint() != result.fingerprint()) {
        recordFailure(seed, new AssertionError("Determinism: a second run of the seed differs"));
      }
    }
  }

  private void recordFailure(long seed, Throwable failure) {
    failures.put(seed, failure);
    System.out.printf("seed %d failed: %.400s%n", seed, failure);
  }
}
