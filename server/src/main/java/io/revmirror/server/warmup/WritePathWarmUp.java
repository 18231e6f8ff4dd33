package io.revmirror.server.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.SyntheticJob;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.SessionOpened;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.security.Identity;
import io.revmirror.raft.RaftNode;
import io.revmirror.server.commit.CommitConfig;
import io.revmirror.server.commit.CommitPipeline;
import io.revmirror.server.commit.Requester;
import io.revmirror.server.consensus.CoreLoop;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.validation.PreparedWrites;
import io.revmirror.server.validation.UnpublishedBatches;
import io.revmirror.server.validation.WritePreparer;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs synthetic transactions through a commit pipeline on an engine of its own, without a log or
 * sockets. Only a leader executes that code, so a new one would otherwise load and interpret it
 * just when the backlog of the election arrives. See journal/failover.md.
 */
public final class WritePathWarmUp {
  static final int REQUESTS_PER_ROUND = 4;

  /** Enough for the first compiler. Later rounds are paced, so that they take little CPU. */
  private static final int UNPACED_ROUND_COUNT = 500;

  /** Enough for the optimizing compiler. */
  private static final int ROUND_COUNT = 10_000;

  private static final Requester REQUESTER = Requester.of(1, Identity.LOOPBACK);
  private static final CommitConfig CONFIG = CommitConfig.DEFAULT.withConflictWindowBytes(1 << 17);

  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final Engine engine = OffHeapEngine.createEmpty(Engine.INITIAL_REVISION, 0);
  private final ReplicatedState state =
      new ReplicatedState(engine, new byte[0], CONFIG.conflictWindowBytes());
  private final UnpublishedBatches unpublished = new UnpublishedBatches();
  private final WritePreparer preparer = new WritePreparer(CONFIG.maxCommitBytes(), unpublished);
  private final CoreLoop loop;
  private final CommitPipeline pipeline;
  private final LongSupplier nanoClock;
  private final int maxRoundCount;
  private int roundCount;
  private int pendingReplyCount;

  private WritePathWarmUp(Environment environment, int maxRoundCount) {
    this.maxRoundCount = maxRoundCount;
    nanoClock = environment::nanoTime;
    loop =
        new CoreLoop(
            environment.createEventLoop("warm-up"),
            environment::nanoTime,
            result::completeExceptionally);
    pipeline =
        new CommitPipeline(
            state,
            CONFIG,
            environment,
            loop,
            loop,
            (_, _, _) -> CompletableFuture.allOf(),
            batch -> loop.execute(() -> applyBatch(batch)));
  }

  /**
   * Runs on a new event loop, after an {@link ElectionWarmUp}. The future gives the revision that
   * the private engine reached.
   */
  public static CompletableFuture<Long> start(Environment environment) {
    return start(environment, ROUND_COUNT);
  }

  static CompletableFuture<Long> start(Environment environment, int maxRoundCount) {
    WritePathWarmUp warmUp = new WritePathWarmUp(environment, maxRoundCount);
    CompletableFuture<Long> closed = warmUp.result.whenComplete((_, _) -> warmUp.close());
    warmUp.loop.execute(WritePathWarmUp::linkLateClasses);
    warmUp.loop.execute(WritePathWarmUp::applyBulkJob);
    warmUp.loop.execute(() -> new ElectionWarmUp().runTerms());
    warmUp.loop.execute(() -> warmUp.submitRequest(new OpenSession(), warmUp::createIndex));
    return closed;
  }

  /** A class that is first linked after the warm-up can discard the code that was compiled. */
  private static void linkLateClasses() {
    // A checkpoint brings these two, and all code that reads off-heap memory or the clock depends
    // on them.
    Arena.ofConfined().close();
    var _ = MemorySegment.ofArray(new byte[0]);
    List.of(Engine.class, RaftNode.class, Message.class, WritePathWarmUp.class)
        .forEach(ClassLinker::linkClasses);
  }

  private static void applyBulkJob() {
    try (Engine jobEngine = OffHeapEngine.createEmpty(Engine.INITIAL_REVISION, 0)) {
      for (ChangeBatch batch : SyntheticJob.createBatches(Engine.INITIAL_REVISION, 0, 1)) {
        jobEngine.retainRowHistoryFrom(jobEngine.getRevision() - 1);
        jobEngine.apply(batch);
        jobEngine.publish();
      }
    }
  }

  private void createIndex(Message sessionReply) {
    SyntheticRequests requests =
        new SyntheticRequests(((SessionOpened) sessionReply).sessionId(), nanoClock);
    submitRequest(requests.createIndexRequest(), _ -> waitForIndex(requests));
  }

  private void waitForIndex(SyntheticRequests requests) {
    if (engine.getWriterView().getCatalog().definitions().getFirst().isReady()) {
      startRound(requests);
    } else {
      loop.schedule(MILLISECONDS.toNanos(1), () -> waitForIndex(requests));
    }
  }

  private void startRound(SyntheticRequests requests) {
    if (roundCount++ == maxRoundCount) {
      loop.execute(() -> result.complete(state.getAppliedRevision()));
      return;
    }
    pendingReplyCount = REQUESTS_PER_ROUND;
    for (int count = 0; count < REQUESTS_PER_ROUND; count++) {
      submitRequest(
          requests.createNextRequest(state.getAppliedRevision()),
          reply -> onRoundReply(requests, reply));
    }
    pipeline.tick();
  }

  private void onRoundReply(SyntheticRequests requests, Message reply) {
    if (reply instanceof Conflict conflict) {
      submitRequest(
          requests.createTransaction(state.getAppliedRevision(), conflict.grantToken()),
          retryReply -> onRoundReply(requests, retryReply));
    } else if (--pendingReplyCount == 0) {
      long delayNanos = roundCount < UNPACED_ROUND_COUNT ? 0 : MILLISECONDS.toNanos(1);
      loop.schedule(delayNanos, () -> startRound(requests));
    }
  }

  private void submitRequest(Message request, Consumer<Message> onReply) {
    pipeline.submit(
        REQUESTER,
        request,
        request instanceof CommitRequest commit ? decodeAndPrepare(commit) : null,
        reply -> {
          if (reply instanceof Failure failure) {
            throw new IllegalStateException("a synthetic request failed: " + failure);
          }
          loop.execute(() -> onReply.accept(reply));
        });
  }

  /** Does what a client loop does with a request. */
  private @Nullable PreparedWrites decodeAndPrepare(CommitRequest request) {
    ByteWriter writer = new ByteWriter();
    request.writeTo(writer);
    CommitRequest decoded =
        CommitRequest.readFrom(new ByteReader(writer.toByteArray()), WireVersion.CURRENT);
    return preparer.prepareWrites(engine, decoded);
  }

  private void applyBatch(ChangeBatch batch) {
    unpublished.addBatch(batch, engine.getRevision());
    state.apply(batch);
    engine.apply(batch);
    // The engine of a busy node is often a few batches behind.
    if (roundCount % 2 == 0) {
      engine.publish();
    }
    pipeline.onApplied(batch);
  }

  private void close() {
    loop.markStopped();
    engine.close();
    loop.close();
  }
}
