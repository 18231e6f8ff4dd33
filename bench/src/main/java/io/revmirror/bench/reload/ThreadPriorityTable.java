package io.revmirror.bench.reload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/**
 * Prints the latency of short tasks beside a background thread with each Linux scheduling policy.
 * See journal/background-priority.md.
 */
final class ThreadPriorityTable {
  private static final AtomicReference<Object> RESULT_SINK = new AtomicReference<>();

  private enum Policy {
    NO_THREAD("true"),
    NORMAL("true"),
    BATCH("chrt --batch --pid 0"),
    NICE_19("renice 19"),
    IDLE("chrt --idle --pid 0"),
    YIELD("true");

    private final String command;

    Policy(String command) {
      this.command = command;
    }
  }

  private ThreadPriorityTable() {}

  static void main() throws Exception {
    System.out.println("| Policy | p90, ms | p99, ms | Background steps |");
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
      for (int round = 0; round < 3; round++) {
        for (Policy policy : Policy.values()) {
          measurePolicy(policy, threads);
        }
      }
    }
  }

  private static void measurePolicy(Policy policy, ExecutorService threads) throws Exception {
    AtomicBoolean isRunning = new AtomicBoolean(policy != Policy.NO_THREAD);
    Future<Integer> stepCount = threads.submit(() -> runBackgroundSteps(policy, isRunning));
    Callable<List<Double>> foreground = ThreadPriorityTable::runShortTasks;
    List<Double> millis = new ArrayList<>();
    threads
        .invokeAll(Collections.nCopies(4, foreground))
        .forEach(result -> millis.addAll(result.resultNow()));
    isRunning.set(false);
    Collections.sort(millis);
    System.out.printf(
        "| %s | %.2f | %.2f | %d |%n",
        policy,
        millis.get(millis.size() * 90 / 100),
        millis.get(millis.size() * 99 / 100),
        stepCount.get());
  }

  @SuppressWarnings("ThreadPriorityCheck") // The scheduler is what is measured.
  private static int runBackgroundSteps(Policy policy, AtomicBoolean isRunning)
      throws IOException, InterruptedException {
    String command =
        policy.command + " " + Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
    if (new ProcessBuilder(command.split(" ", -1)).start().waitFor() != 0) {
      throw new IOException("command failed: " + command);
    }
    int stepCount = 0;
    for (; isRunning.get(); stepCount++) {
      for (int slice = 0; slice < 40; slice++) {
        consumeProcessor();
        if (policy == Policy.YIELD) {
          Thread.yield();
        }
      }
      LockSupport.parkNanos(3_000_000);
    }
    return stepCount;
  }

  private static List<Double> runShortTasks() {
    List<Double> millis = new ArrayList<>();
    long dueNanos = System.nanoTime();
    while (millis.size() < 1500) {
      dueNanos += (long) (1e6 * ThreadLocalRandom.current().nextExponential());
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      consumeProcessor();
      RESULT_SINK.set(new byte[20_000]);
      millis.add((System.nanoTime() - dueNanos) / 1e6);
    }
    return millis;
  }

  private static void consumeProcessor() {
    long state = System.nanoTime();
    for (int count = 0; count < 75_000; count++) {
      state = state * 6364136223846793005L + (state >>> 31);
    }
    RESULT_SINK.set(state);
  }
}
