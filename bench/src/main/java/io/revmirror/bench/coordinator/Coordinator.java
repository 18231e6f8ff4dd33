package io.revmirror.bench.coordinator;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.check.ContentDigests;
import io.revmirror.bench.check.HistoryChecker;
import io.revmirror.bench.check.Violations;
import io.revmirror.bench.data.Mixer;
import io.revmirror.bench.driver.IndexedClient;
import io.revmirror.bench.echo.CommitFloor;
import io.revmirror.bench.report.Progress;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.WorkerMessage;
import io.revmirror.bench.worker.WorkerResult;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.bench.worker.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/**
 * Runs phases on all workers. Workers keep their records until the load has ended, so the transfer
 * and the check do not disturb the measurement.
 */
public final class Coordinator {
  /** The time for the workers to receive a phase and create its tasks. */
  private static final Duration START_DELAY = Duration.ofMillis(500);

  /** The warm-up of every phase but the first, in which queues reach their steady state. */
  private static final Duration LATER_WARM_UP = Duration.ofSeconds(3);

  /** How long after the end of a phase a worker may take to finish it, or to send its records. */
  private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(20);

  private static final int CLOCK_THREAD_COUNT = 4;
  private static final int COLLECT_THREAD_COUNT = 8;

  /** What the coordinator does during a phase, such as injecting a fault. */
  @FunctionalInterface
  public interface PhaseAction {
    void runDuring(Phase phase) throws Exception;
  }

  /** When the worker with a given setup ends its load and is replaced by a new process. */
  @FunctionalInterface
  public interface RestartSchedule {
    List<Long> getRestartOffsets(WorkerMessage.Setup setup, Phase phase);
  }

  private final ScenarioOptions options;
  private final LoadedStore store;
  private final WorkerPool workers;
  private final HistoryChecker checker;
  private Duration nextWarmUp;

  Coordinator(
      ScenarioOptions options, LoadedStore store, WorkerPool workers, HistoryChecker checker) {
    this.options = options;
    this.store = store;
    this.workers = workers;
    this.checker = checker;
    nextWarmUp = Duration.ofSeconds(options.getWarmUpSeconds());
  }

  public LoadedStore getStore() {
    return store;
  }

  public HistoryChecker getChecker() {
    return checker;
  }

  /** Returns the worker processes with {@code role} that run on this machine. */
  public List<ProcessHandle> getLocalProcesses(WorkerRole role) {
    return workers.getLocalProcesses(role);
  }

  /**
   * Runs {@code workloads} together for a warm-up and {@code --seconds}, then checks the answers.
   */
  public PhaseResult runPhase(List<Workload> workloads) throws Exception {
    return runPhase(workloads, _ -> {});
  }

  /**
   * Like {@link #runPhase(List)}, and runs {@code action} on this machine from the phase's start.
   */
  public PhaseResult runPhase(List<Workload> workloads, PhaseAction action) throws Exception {
    return runPhase(workloads, Duration.ofSeconds(options.measuredSeconds), action);
  }

  /** Like {@link #runPhase(List, PhaseAction)}, with {@code measured} instead of the option. */
  public PhaseResult runPhase(List<Workload> workloads, Duration measured, PhaseAction action)
      throws Exception {
    return runPhase(workloads, measured, action, (_, _) -> List.of());
  }

  /**
   * Like {@link #runPhase(List)}, and replaces worker processes meanwhile. The result has an entry
   * for each process.
   */
  public PhaseResult runPhaseWithRestarts(List<Workload> workloads, RestartSchedule restarts)
      throws Exception {
    return runPhase(workloads, Duration.ofSeconds(options.measuredSeconds), _ -> {}, restarts);
  }

  private PhaseResult runPhase(
      List<Workload> workloads, Duration measured, PhaseAction action, RestartSchedule restarts)
      throws Exception {
    Progress.printLine(
        "running %s for %d + %d s"
            .formatted(workloads, nextWarmUp.toSeconds(), measured.toSeconds()));
    long initialTerm = store.writer().readLeaderTerm();
    List<WorkerLink.ClockEstimate> clocks = estimateClocks();
    Phase phase = schedulePhase(measured);
    AtomicReference<StoreUsage> storeUsage = new AtomicReference<>();
    List<WorkerResult> results = Collections.synchronizedList(new ArrayList<>());
    Tasks.runAll(
        List.of(
            () ->
                workers.callWorkers(
                    workers.getWorkerCount(),
                    (index, link) ->
                        results.addAll(
                            runWorker(
                                index,
                                link,
                                phase,
                                clocks.get(index).offsetNanos(),
                                workloads,
                                restarts))),
            () -> storeUsage.set(StoreUsage.measureUsage(store.cluster(), phase)),
            () -> action.runDuring(phase)));
    long clockErrorNanos = measureClockErrorNanos(clocks);

    long storeRevision = store.writer().readStoreRevision();
    results.addAll(
        workers.callWorkers(COLLECT_THREAD_COUNT, (_, link) -> collectResult(link, storeRevision)));
    return new PhaseResult(
        phase,
        results,
        checkAnswers(results, storeRevision),
        requireNonNull(storeUsage.get()),
        clockErrorNanos,
        measureFloor(),
        store.writer().readLeaderTerm() - initialTerm);
  }

  /** Returns the node that each worker's mirror follows. No phase may be running. */
  public List<Integer> readSourceNodeIds() throws InterruptedException {
    return workers.callWorkers(
        COLLECT_THREAD_COUNT,
        (_, link) ->
            ((WorkerMessage.SourceNode)
                    link.sendRequest(new WorkerMessage.GetSourceNode(), FINISH_TIMEOUT))
                .nodeId());
  }

  /** Compares every row and index entry of the store and of one mirror with the model. */
  public void compareContent() throws Exception {
    Progress.printLine("comparing the store and a mirror with the model");
    ContentDigests expected = checker.getExpectedContent(store.dataset());
    Violations violations = new Violations();
    ContentDigests stored = ContentDigests.readClient(store.dataset(), store.writer());
    ContentDigests.compareDigests(
        "the store", expected.rowDigests(), stored.rowDigests(), violations);
    if (store.writer() instanceof IndexedClient) {
      ContentDigests.compareDigests(
          "the store", expected.indexDigests(), stored.indexDigests(), violations);
    }
    var mirrored =
        (WorkerMessage.Content)
            workers
                .getFirstLink(WorkerRole.MIRROR)
                .sendRequest(new WorkerMessage.ReadContent(), FINISH_TIMEOUT);
    ContentDigests.compareDigests(
        "a mirror", expected.rowDigests(), mirrored.digests().rowDigests(), violations);
    ContentDigests.compareDigests(
        "a mirror", expected.indexDigests(), mirrored.digests().indexDigests(), violations);
    requireNoViolation(violations);
  }

  /**
   * Runs {@code phase} on one worker and its successors, which are on the same machine and so have
   * the same clock. Returns the results of all but the last.
   */
  private List<WorkerResult> runWorker(
      int workerIndex,
      WorkerLink firstLink,
      Phase phase,
      long clockOffsetNanos,
      List<Workload> workloads,
      RestartSchedule restarts)
      throws IOException {
    Duration timeout = FINISH_TIMEOUT.plusNanos(phase.durationNanos());
    Phase workerPhase = phase.shiftClock(clockOffsetNanos);
    List<WorkerResult> results = new ArrayList<>();
    WorkerLink link = firstLink;
    long joinNanos = 0;
    for (long restartNanos : restarts.getRestartOffsets(workers.getSetup(workerIndex), phase)) {
      link.sendRequest(
          new WorkerMessage.RunPhase(
              workerPhase.selectInterval(joinNanos, restartNanos), workloads),
          timeout);
      results.add(collectResult(link, 0));
      link = workers.restartWorker(workerIndex);
      joinNanos = phase.getElapsedNanos() + START_DELAY.toNanos();
    }
    link.sendRequest(
        new WorkerMessage.RunPhase(
            workerPhase.selectInterval(joinNanos, phase.durationNanos()), workloads),
        timeout);
    return results;
  }

  private static WorkerResult collectResult(WorkerLink link, long storeRevision)
      throws IOException {
    return (WorkerResult)
        link.sendRequest(new WorkerMessage.CollectResult(storeRevision), FINISH_TIMEOUT);
  }

  private CommitFloor measureFloor() throws InterruptedException {
    return CommitFloor.computeMedian(
        workers.callWorkers(
            CLOCK_THREAD_COUNT,
            (_, link) ->
                ((WorkerMessage.Floor)
                        link.sendRequest(new WorkerMessage.MeasureFloor(), FINISH_TIMEOUT))
                    .floor()));
  }

  private long measureClockErrorNanos(List<WorkerLink.ClockEstimate> before)
      throws InterruptedException {
    List<WorkerLink.ClockEstimate> after = estimateClocks();
    return IntStream.range(0, before.size())
        .mapToLong(index -> before.get(index).getMaxErrorNanos(after.get(index)))
        .max()
        .orElseThrow();
  }

  private List<WorkerLink.ClockEstimate> estimateClocks() throws InterruptedException {
    return workers.callWorkers(CLOCK_THREAD_COUNT, (_, link) -> link.estimateClock());
  }

  /** The seed includes the store's revision, so that no phase on a store repeats an earlier one. */
  private Phase schedulePhase(Duration measured) {
    long seed = Mixer.deriveSeed(options.seed, store.writer().readStoreRevision());
    Phase phase =
        new Phase(
            seed,
            System.nanoTime() + START_DELAY.toNanos(),
            nextWarmUp.toNanos(),
            nextWarmUp.plus(measured).toNanos());
    nextWarmUp = Collections.min(List.of(nextWarmUp, LATER_WARM_UP));
    return phase;
  }

  private HistoryChecker.CheckedCounts checkAnswers(List<WorkerResult> results, long storeRevision)
      throws WrongAnswerException {
    Violations violations = new Violations();
    List<byte[]> chunks =
        results.stream().flatMap(result -> result.historyChunks().stream()).toList();
    HistoryChecker.CheckedCounts counts = checker.checkPhase(chunks, storeRevision, violations);
    results.forEach(result -> violations.addSummary(result.violations()));
    requireNoViolation(violations);
    return counts;
  }

  private static void requireNoViolation(Violations violations) throws WrongAnswerException {
    if (violations.getSummary().count() > 0) {
      throw new WrongAnswerException(violations.getSummary());
    }
  }
}
