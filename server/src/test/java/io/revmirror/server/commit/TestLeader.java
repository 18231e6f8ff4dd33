package io.revmirror.server.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.MirrorProgress;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.stream.History;
import io.revmirror.server.validation.PreparedWrites;
import io.revmirror.server.validation.UnpublishedBatches;
import io.revmirror.server.validation.WritePreparer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A commit pipeline over an in-memory log whose entries commit when the test says so. */
final class TestLeader implements History, AutoCloseable {
  static final CommitConfig CONFIG = CommitConfig.DEFAULT.withConflictWindowBytes(1 << 20);

  private final ManualRuntime runtime = new ManualRuntime();
  private final Engine engine;
  private final ArrayDeque<ChangeBatch> proposed = new ArrayDeque<>();
  private final List<ChangeBatch> history = new ArrayList<>();
  private final List<BatchMark> marks = new ArrayList<>();
  private final UnpublishedBatches unpublished = new UnpublishedBatches();
  private final CommitConfig config;
  private ReplicatedState state;
  private CommitPipeline pipeline;
  private Duration evaluationTime = Duration.ZERO;
  private Duration scanTimePerBatch = Duration.ZERO;
  private int scannedBatchCount;
  private int evaluationCount;
  private int largestProposalBytes;
  private long proposedBytes;
  private long mirrorRevision;
  private boolean isPublicationPaused;

  TestLeader(CommitConfig config) {
    this(config, UnaryOperator.identity());
  }

  TestLeader(CommitConfig config, UnaryOperator<Engine> engineDecorator) {
    engine = engineDecorator.apply(OffHeapEngine.createEmpty(1, 0));
    this.config = config;
    state = new ReplicatedState(engine, new byte[0], config.conflictWindowBytes());
    startTerm();
  }

  CommitPipeline getPipeline() {
    return pipeline;
  }

  /** Sets how long the worker takes for each expensive operation. */
  void setEvaluationTime(Duration duration) {
    evaluationTime = duration;
  }

  /** While it is paused, views lack the applied batches, as they do briefly on a node. */
  void setPublicationPaused(boolean paused) {
    isPublicationPaused = paused;
    engine.publish();
  }

  void setScanTimePerBatch(Duration duration) {
    scanTimePerBatch = duration;
  }

  /** Counts only the batches of scans that take time. */
  int getScannedBatchCount() {
    return scannedBatchCount;
  }

  ManualRuntime getRuntime() {
    return runtime;
  }

  int getEvaluationCount() {
    return evaluationCount;
  }

  int getLargestProposalBytes() {
    return largestProposalBytes;
  }

  long getProposedBytes() {
    return proposedBytes;
  }

  EngineView getView() {
    return engine.getWriterView();
  }

  LeaseTable getLeases() {
    return state.getLeases();
  }

  ChangeBatch getLastBatch() {
    return history.getLast();
  }

  /** Returns the mark of every committed batch, in order. */
  List<BatchMark> getMarks() {
    return marks;
  }

  String getValue(String key) {
    StoredRow row = getView().getRow(Keys.fromString(key));
    return row == null ? null : new String(row.value(), UTF_8);
  }

  /** Submits {@code request} and lets the pipeline run, but commits nothing. */
  CompletableFuture<Message> submit(long clientId, Message request) {
    CompletableFuture<Message> reply = new CompletableFuture<>();
    pipeline.submit(
        Requester.of(clientId, Identity.LOOPBACK),
        request,
        request instanceof CommitRequest commit ? prepareWrites(commit) : null,
        message -> assertThat(reply.complete(message)).as("first reply").isTrue());
    advanceTime(Duration.ZERO);
    return reply;
  }

  /** Submits {@code request}, runs until nothing is paced or granted, and returns the reply. */
  Message call(long clientId, Message request) {
    CompletableFuture<Message> reply = submit(clientId, request);
    do {
      commitAll();
      advanceTime(Duration.ofSeconds(1));
    } while (!proposed.isEmpty());
    return reply.resultNow();
  }

  /** Reports that the only mirror has applied nothing since its previous report. */
  void reportStalledMirror() {
    if (mirrorRevision == 0) {
      mirrorRevision =
          history.reversed().stream()
              .filter(batch -> batch.getBytes().length >= MirrorProgress.MIN_BATCH_BYTES)
              .mapToLong(ChangeBatch::getRevision)
              .findFirst()
              .orElse(0);
    }
    pipeline.recordProgress(1, new MirrorProgress(mirrorRevision));
  }

  Message resolveOutcome(TransactionId id) {
    return call(0, new ResolveRequest(id));
  }

  void advanceTime(Duration duration) {
    runtime.advanceTime(duration);
    pipeline.tick();
    runtime.advanceTime(Duration.ZERO);
  }

  /** Commits the oldest proposed batch, and returns false if there is none. */
  boolean commitNext() {
    advanceTime(Duration.ZERO);
    if (proposed.isEmpty()) {
      advanceTime(Duration.ofMillis(1)); // Longer than the least interval between batches.
    }
    if (proposed.isEmpty()) {
      return false;
    }
    pipeline.onApplied(applyNext());
    advanceTime(Duration.ZERO);
    return true;
  }

  void commitAll() {
    while (commitNext()) {}
  }

  /** Ends the term. Up to {@code survivorCount} proposed batches commit under the next leader. */
  void changeLeader(int survivorCount) {
    pipeline.close(ErrorCode.NOT_LEADER);
    for (int index = 0; index < survivorCount && !proposed.isEmpty(); index++) {
      applyNext();
    }
    proposed.clear();
    startTerm();
  }

  /** Commits {@code batch} as an entry of an earlier leader, and starts a new term. */
  void inheritBatch(ChangeBatch batch) {
    proposed.addFirst(batch);
    changeLeader(1);
  }

  /** Continues as a node that has restarted from a checkpoint of the committed state. */
  void restartFromCheckpoint() {
    state = copyState();
    state.rebuildConflictWindow(this, runtime);
    changeLeader(0);
  }

  /** Continues with the sessions of another checkpoint. */
  void restartFromAttachment(byte[] attachment) {
    state = new ReplicatedState(engine, attachment, config.conflictWindowBytes());
    changeLeader(0);
  }

  /** Returns the state that a checkpoint would restore. */
  ReplicatedState copyState() {
    return new ReplicatedState(
        engine, state.captureAttachment().get(), config.conflictWindowBytes());
  }

  void compactHistory() {
    history.clear();
  }

  @Override
  public CompletableFuture<Void> scan(
      long afterRevision, long throughRevision, Predicate<ChangeBatch> visitor) {
    List<ChangeBatch> batches =
        history.stream()
            .filter(batch -> batch.hasCommits() && batch.getRevision() > afterRevision)
            .filter(batch -> batch.getBaseRevision() < throughRevision)
            .toList();
    CompletableFuture<Void> result = new CompletableFuture<>();
    if (scanTimePerBatch.isZero()) {
      var _ = batches.stream().allMatch(visitor);
      result.complete(null);
    } else {
      scheduleScanStep(batches.iterator(), visitor, result);
    }
    return result;
  }

  private void scheduleScanStep(
      Iterator<ChangeBatch> batches,
      Predicate<ChangeBatch> visitor,
      CompletableFuture<Void> result) {
    runtime.schedule(
        scanTimePerBatch.toNanos(),
        () -> {
          scannedBatchCount++;
          if (batches.hasNext() && visitor.test(batches.next())) {
            scheduleScanStep(batches, visitor, result);
          } else {
            result.complete(null);
          }
        });
  }

  @Override
  public CompletableFuture<Void> scanLog(long revision, Predicate<ChangeBatch> visitor) {
    var _ = history.stream().filter(batch -> batch.getRevision() >= revision).allMatch(visitor);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void close() {
    engine.close();
  }

  private ChangeBatch applyNext() {
    ChangeBatch batch = ChangeBatch.decode(proposed.remove().getBytes());
    unpublished.addBatch(batch, engine.getRevision());
    marks.add(state.apply(batch));
    engine.apply(batch);
    if (!isPublicationPaused) {
      engine.publish();
    }
    history.add(batch);
    return batch;
  }

  PreparedWrites prepareWrites(CommitRequest commit) {
    return new WritePreparer(config.maxCommitBytes(), unpublished).prepareWrites(engine, commit);
  }

  private void submitEvaluation(Runnable task) {
    evaluationCount++;
    runtime.schedule(evaluationTime.toNanos(), task);
  }

  private void proposeBatch(ChangeBatch batch) {
    largestProposalBytes = Math.max(largestProposalBytes, batch.getBytes().length);
    proposedBytes += batch.getBytes().length;
    proposed.add(batch);
  }

  private void startTerm() {
    engine.publish();
    pipeline =
        new CommitPipeline(
            state, config, runtime, runtime, this::submitEvaluation, this, this::proposeBatch);
    pipeline.setClusterUpgraded(true);
    advanceTime(Duration.ZERO);
  }
}
