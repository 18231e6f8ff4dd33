package io.revmirror.systemtests.faults.inject;

import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.testbed.Fleet;
import io.revmirror.systemtests.faults.testbed.Progress;
import io.revmirror.systemtests.faults.testbed.ProxiedCluster;
import io.revmirror.systemtests.faults.testbed.ServerProcess;
import io.revmirror.systemtests.faults.testbed.WorkerProcess;
import io.revmirror.systemtests.faults.worker.WorkerCommand;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Injects faults into a cluster and its clients. After each fault, the affected processes must make
 * progress. A seed fixes the order of the faults and their durations, but not the interleaving.
 */
public final class FaultInjector {
  private static final Duration INDEX_LIFETIME = Duration.ofSeconds(8);

  private final ProxiedCluster cluster;
  private final Fleet fleet;
  private final TargetPool<ServerProcess> nodePool;
  private final TargetPool<WorkerProcess> workerPool;
  private final Map<FaultType, Integer> faultCounts = new ConcurrentHashMap<>();

  public FaultInjector(ProxiedCluster cluster, Fleet fleet) {
    this.cluster = cluster;
    this.fleet = fleet;
    nodePool = new TargetPool<>(cluster.getNodes());
    workerPool = new TargetPool<>(fleet.getWorkers());
  }

  /** Returns the number of completed faults of each type. */
  public Map<FaultType, Integer> getFaultCounts() {
    return Map.copyOf(faultCounts);
  }

  /**
   * Injects {@code faultCount} faults, two on nodes and two on clients at a time, while an index is
   * rebuilt repeatedly and a {@link RuleLoad} runs. The first failure ends all of them and leaves
   * their effects.
   *
   * @param faultDelay how long each of the four threads waits before each of its faults
   */
  public void injectFaults(List<FaultType> types, int faultCount, Duration faultDelay, long seed)
      throws InterruptedException, ExecutionException {
    Random random = new Random(seed);
    RuleLoad rules = new RuleLoad(fleet, new Random(seed));
    List<Future<Boolean>> ruleResults = new ArrayList<>();
    try (ExecutorService nodeThreads =
            Executors.newFixedThreadPool(TargetPool.MAX_CONCURRENT_FAULTS);
        ExecutorService clientThreads =
            Executors.newFixedThreadPool(TargetPool.MAX_CONCURRENT_FAULTS);
        ExecutorService catalogThreads = Executors.newFixedThreadPool(1 + RuleLoad.THREAD_COUNT)) {
      AtomicInteger unstartedCount = new AtomicInteger(faultCount);
      AtomicInteger unfinishedCount = new AtomicInteger(faultCount);
      CompletableFuture<Boolean> completion = new CompletableFuture<>();
      // Each side has enough faults queued for the whole run, so both stay busy until its end.
      for (FaultType type : shuffleTypes(types, faultCount, random)) {
        long faultSeed = random.nextLong();
        var _ =
            submitTask(
                type.targetsNodes() ? nodeThreads : clientThreads,
                completion,
                () -> {
                  if (unstartedCount.getAndDecrement() <= 0) {
                    return false;
                  }
                  Thread.sleep(faultDelay);
                  injectFault(type, faultSeed);
                  return unfinishedCount.decrementAndGet() == 0 && completion.complete(true);
                });
      }
      Future<Boolean> rebuilds =
          submitTask(catalogThreads, completion, () -> rebuildIndexUntil(completion));
      for (Callable<Boolean> task : rules.createTasks(completion)) {
        ruleResults.add(submitTask(catalogThreads, completion, task));
      }
      try {
        completion.get();
        rebuilds.get();
        for (Future<Boolean> result : ruleResults) {
          result.get();
        }
        rules.requireExpiryProgress();
      } finally {
        List.of(nodeThreads, clientThreads, catalogThreads).forEach(ExecutorService::shutdownNow);
      }
    }
  }

  /** Injects one fault, undoes it and waits for its targets to make progress. */
  public void injectFault(FaultType type, long seed) throws IOException, InterruptedException {
    FaultContext fault = acquireTargets(type, new Random(seed));
    Instant start = Instant.now();
    logFault("start", type, fault);
    fault.recordEvent(new Event.FaultStart(System.nanoTime()));
    if (type.targetsAllNodes()) {
      Progress.beginOutage();
    }
    try {
      type.action.injectFault(fault);
      fault.nodes().forEach(cluster::waitUntilReady);
    } finally {
      Progress.endOutage();
    }
    fault.workers().forEach(worker -> worker.executeCommand(WorkerCommand.PROVE_PROGRESS));
    logFault("end after " + Duration.between(start, Instant.now()).toMillis() + " ms", type, fault);
    faultCounts.merge(type, 1, Integer::sum);
    nodePool.releaseTargets(fault.nodes());
    workerPool.releaseTargets(fault.workers());
  }

  private FaultContext acquireTargets(FaultType type, Random random) throws InterruptedException {
    List<ServerProcess> nodes = List.of();
    List<WorkerProcess> workers = List.of();
    switch (type.scope) {
      case NONE -> {}
      case NODE ->
          nodes =
              nodePool.acquireOne(
                  random,
                  random.nextInt(4) == 0 ? Optional.of(cluster.waitForLeader()) : Optional.empty());
      case ALL_NODES -> nodes = nodePool.acquireAll(random);
      case CLIENT -> workers = workerPool.acquireOne(random, Optional.empty());
      case ALL_CLIENTS -> workers = workerPool.acquireAll(random);
      case ALL_PROCESSES -> {
        nodes = nodePool.acquireAll(random);
        workers = workerPool.acquireAll(random);
      }
    }
    return new FaultContext(cluster, fleet, random, new ArrayList<>(nodes), workers);
  }

  private boolean rebuildIndexUntil(Future<?> completion) throws InterruptedException {
    while (!completion.isDone()) {
      Thread.sleep(INDEX_LIFETIME);
      fleet.getInspector().dropIndex(Items.COLOR);
      fleet.getInspector().buildIndex(Items.COLOR);
    }
    return true;
  }

  /** Returns permutations in which a fault of all nodes or clients is a third as frequent. */
  private static List<FaultType> shuffleTypes(
      List<FaultType> types, int permutationCount, Random random) {
    List<FaultType> permutation = new ArrayList<>();
    for (FaultType type : types) {
      boolean hasAllTargets = type.targetsAllNodes() || type.scope == FaultType.Scope.ALL_CLIENTS;
      permutation.addAll(Collections.nCopies(hasAllTargets ? 1 : 3, type));
    }
    List<FaultType> sequence = new ArrayList<>();
    for (int index = 0; index < permutationCount; index++) {
      Collections.shuffle(permutation, random);
      sequence.addAll(permutation);
    }
    return sequence;
  }

  private static Future<Boolean> submitTask(
      ExecutorService executor, CompletableFuture<Boolean> completion, Callable<Boolean> task) {
    return executor.submit(
        () -> {
          try {
            return task.call();
          } catch (Exception e) {
            completion.completeExceptionally(e);
            throw e;
          }
        });
  }

  private static void logFault(String phase, FaultType type, FaultContext fault) {
    List<String> targets =
        Stream.concat(
                fault.nodes().stream().map(ServerProcess::getName),
                fault.workers().stream().map(WorkerProcess::getHistoryName))
            .toList();
    System.err.println(
        "%s (nanoTime %d) %s %s: %s"
            .formatted(Instant.now(), System.nanoTime(), type, targets, phase));
  }
}
