package io.revmirror.bench.worker;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.check.HistoryLog;
import io.revmirror.bench.check.HistoryRecord;
import io.revmirror.bench.check.Violations;
import io.revmirror.bench.data.Mixer;
import io.revmirror.bench.system.Processes;
import io.revmirror.bench.system.Tasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Everything that the tasks of one worker record during one phase. Thread-safe. */
public final class PhaseRecorder {
  private final Worker worker;
  private final Phase phase;
  private final HistoryLog history = new HistoryLog();
  private final Violations violations = new Violations();
  private final Map<String, CommitSeries> seriesByName = new ConcurrentHashMap<>();
  private final Map<String, long[]> valuesByName = new ConcurrentHashMap<>();
  private final AtomicLong lastCommitRevision = new AtomicLong();
  private final long initialReloadCount;
  private final CpuMeter cpuMeter = new CpuMeter();
  private volatile @Nullable CpuUsage cpuUsage;

  PhaseRecorder(Worker worker, Phase phase) {
    this.worker = worker;
    this.phase = phase;
    initialReloadCount = worker.getReloadCount();
  }

  public Phase getPhase() {
    return phase;
  }

  /** Returns a generator that differs by phase, worker and {@code purpose}. */
  public RandomGenerator createRandom(String purpose) {
    String streamName = worker.getSetup().role() + "/" + purpose;
    long streamSeed = Mixer.deriveSeed(phase.seed() + phase.joinNanos(), streamName.hashCode());
    return new SplittableRandom(Mixer.deriveSeed(streamSeed, worker.getSetup().roleIndex()));
  }

  /** Returns the series {@code name}; the coordinator merges equal names across workers. */
  public CommitSeries getSeries(String name) {
    return seriesByName.computeIfAbsent(name, _ -> new CommitSeries(worker, this, phase));
  }

  /** Sets the measurement {@code name}, which the coordinator receives unchanged. */
  public void putValues(String name, long... values) {
    valuesByName.put(name, values);
  }

  /** Adds a saved commit to the history. A {@link CommitSeries} does this for its commits. */
  public void recordCommit(HistoryRecord commit) {
    lastCommitRevision.accumulateAndGet(commit.commitRevision(), Math::max);
    history.appendRecord(commit);
  }

  /** Adds the reads of {@code view} to the history. */
  public void recordRead(RecordingView view) {
    history.appendRecord(view.toRecord(HistoryRecord.NO_COMMIT));
  }

  /** Returns the highest revision among the commits that have returned in this process. */
  public long getLastCommitRevision() {
    return lastCommitRevision.get();
  }

  public Violations getViolations() {
    return violations;
  }

  /** Runs the tasks of {@code workloads} and waits for the outcome of every commit. */
  void runWorkloads(List<Workload> workloads) throws Exception {
    List<Tasks.Task> tasks = new ArrayList<>();
    tasks.add(() -> cpuUsage = cpuMeter.measureUsage(phase));
    workloads.forEach(workload -> tasks.addAll(workload.createTasks(worker, this)));
    phase.sleepUntil(0);
    Tasks.runAll(tasks);
    for (CommitSeries series : seriesByName.values()) {
      series.drainTransactions();
    }
  }

  public CpuMeter getCpuMeter() {
    return cpuMeter;
  }

  WorkerResult getResult() throws IOException {
    Processes.ResidentMemory memory = Processes.readResidentMemory(ProcessHandle.current());
    Map<String, CommitSamples> commits = new HashMap<>();
    seriesByName.forEach((name, series) -> commits.put(name, series.getSamples()));
    seriesByName.forEach(
        (name, series) ->
            putValues(CommitSeries.START_DELAY_PREFIX + name, series.getStartDelayNanos()));
    return new WorkerResult(
        worker.getSetup().role(),
        worker.getSetup().roleIndex(),
        System.getProperty(Worker.HOST_NAME_PROPERTY, worker.getLocalHost()),
        commits,
        valuesByName,
        history.getChunks(),
        violations.getSummary(),
        worker.getReloadCount() - initialReloadCount,
        requireNonNull(cpuUsage),
        memory);
  }
}
