package io.revmirror.engine.store;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.MemoryUsage;
import io.revmirror.engine.ViewExpiredException;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.memory.ResourceGuard;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.reclaim.Pin;
import io.revmirror.engine.row.RowVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Publication and lifecycle of an {@link Engine}.
 *
 * <p>Readers see the writer's work through one volatile reference to an immutable {@link
 * EngineState}. The writer's methods are synchronized only so that closing from another thread
 * cannot free memory under them; readers never take the monitor while the engine is open.
 */
public final class OffHeapEngine implements Engine {
  private static final long MIN_DEFAULT_RETAINED_BYTES = 256 << 20;

  private static final int IDLE_STEP_COUNT = 8;
  private static final int IDLE_COMPACTION_STEPS = 4;

  /** Above what a compaction step retires itself, so that its rate follows that of the writes. */
  private static final int RETIREMENTS_PER_COMPACTION_STEP = 256;

  private static final int MAX_COMPACTION_STEPS = 16;

  /**
   * Compaction pauses while views retain this fraction of their bound, so as not to expire them.
   */
  private static final int COMPACTION_RETENTION_DIVISOR = 16;

  private final EngineMemory memory;
  private final StateWriter writer;
  private final Compactor compactor;
  private final WriterView writerView;
  private final Pin writerPin;
  private final ResourceGuard memoryGuard;
  private final CompletableFuture<Void> memoryFreed = new CompletableFuture<>();

  private volatile EngineState publishedState;
  private volatile MemoryUsage memoryUsage = new MemoryUsage(0, 0, 0, 0);
  private volatile boolean isClosed;

  /** Stays set if an invalid change or a failed allocation interrupts the writer. */
  private boolean hasPartialWrite;

  private CompressionPolicy compression = CompressionPolicy.NONE;
  private Executor trainingExecutor = Runnable::run;

  /** Whether the data has yet to reach the size from which it is compressed. */
  private boolean isCompressionPending;

  private volatile long maxRetainedBytes = Long.MAX_VALUE;
  private volatile double retainedShare;

  OffHeapEngine(EngineMemory memory, StateWriter writer) {
    this.memory = memory;
    this.writer = writer;
    compactor = new Compactor(memory);
    memoryGuard = new ResourceGuard("engine", memory.createReleaser());
    publishedState = writer.captureState();
    writerPin = memory.pins().pinEpoch(Pin.MAX_EPOCH);
    writerView = new WriterView(this, writerPin, publishedState);
    publish();
  }

  /** Returns an engine without rows or indexes, published at {@code revision}. */
  public static Engine createEmpty(long revision, long historyHash) {
    EngineMemory memory = EngineMemory.create(0);
    var rows = new StateWriter.InitialRows(memory.nodes().createEmptyTree(), 0, 0);
    return new OffHeapEngine(
        memory, new StateWriter(memory, rows, IndexCatalog.EMPTY, revision, historyHash));
  }

  @Override
  public synchronized long[] applyBatches(List<ChangeBatch> batches) {
    requireWritable();
    writer.requireContinuation(batches);
    if (isCompressionPending && hasEnoughDataToCompress()) {
      selectCompression(true);
    }
    hasPartialWrite = true;
    long[] digests = writer.applyBatches(batches);
    writerView.setState(writer.captureState());
    hasPartialWrite = false;
    return digests;
  }

  @Override
  public synchronized void trackKeyspaces() {
    writer.getKeyspaces().enableTracking();
  }

  @Override
  public synchronized void compressValues(CompressionPolicy policy, Executor trainingExecutor) {
    compression = policy;
    this.trainingExecutor = trainingExecutor;
    selectCompression(memory.tables().getTableCount() > 0 || hasEnoughDataToCompress());
  }

  @Override
  public synchronized void publish() {
    requireWritable();
    publishEpoch(false);
  }

  @Override
  public synchronized boolean reclaimMemory() {
    memory.deferredRows().beginTick();
    // Reclamation needs new epochs, which must not expose a batch that is only applied.
    boolean hasWork = !isClosed && !hasPartialWrite && writerView.getRevision() == getRevision();
    for (int step = 0; hasWork && step < IDLE_STEP_COUNT; step++) {
      hasWork = publishEpoch(true);
    }
    return hasWork;
  }

  @Override
  public synchronized void staggerCompaction(LongSupplier nanoClock, RandomGenerator random) {
    compactor.setSchedule(new CompactionSchedule(nanoClock, random));
  }

  @Override
  public EngineView getWriterView() {
    return writerView;
  }

  @Override
  public synchronized void retainRowHistoryFrom(long revision) {
    memory.history().raiseLowerBound(revision, writerView.getRevision());
  }

  @Override
  public double getRetainedShare() {
    return retainedShare;
  }

  @Override
  public void setMaxRetainedBytes(long maxRetainedBytes) {
    if (maxRetainedBytes < 0) {
      throw new IllegalArgumentException(
          "maxRetainedBytes must not be negative: " + maxRetainedBytes);
    }
    this.maxRetainedBytes = maxRetainedBytes;
  }

  @Override
  public EngineView openView() {
    while (true) {
      EngineState state = publishedState;
      Pin pin = memory.pins().pinEpoch(state.epoch());
      if (publishedState.epoch() == state.epoch() && !isClosed) {
        return new PinnedView(this, pin, state);
      }
      releasePin(pin);
      if (isClosed) {
        throw new ViewExpiredException("the engine was closed at revision " + getRevision());
      }
    }
  }

  @Override
  public EngineView getPublishedView() {
    return PinnedView.createClosed(this, writerPin, publishedState);
  }

  @Override
  public long getRevision() {
    return publishedState.revision();
  }

  @Override
  public MemoryUsage getMemoryUsage() {
    return memoryUsage;
  }

  @Override
  public int estimateReusableRowBytes(long totalBytes) {
    return RowVersion.getMaxDataBytes(memory.rowAllocator().findReusablePayloadBytes(totalBytes));
  }

  @Override
  public CompletableFuture<Void> closeAfterViews() {
    if (markClosed()) {
      releasePin(writerPin);
    }
    return memoryFreed.copy();
  }

  @Override
  public void close() {
    markClosed();
    memoryGuard.close();
    memoryUsage = new MemoryUsage(0, 0, 0, 0);
    memoryFreed.complete(null);
  }

  EngineMemory getMemory() {
    return memory;
  }

  void releasePin(Pin pin) {
    pin.release();
    if (isClosed && !memory.pins().hasValidPins()) {
      close();
    }
  }

  void requireCompleteWrites() {
    if (hasPartialWrite) {
      throw new IllegalStateException(
          "the engine failed to complete a write after revision " + writerView.getRevision());
    }
  }

  private boolean hasEnoughDataToCompress() {
    return writerView.getDataBytes() >= compression.minDataBytes();
  }

  private void selectCompression(boolean isActive) {
    CompressionPolicy policy = isActive ? compression : CompressionPolicy.NONE;
    memory.learner().setPolicy(policy, trainingExecutor);
    memory.deferredRows().setPolicy(policy);
    isCompressionPending = !isActive;
  }

  private void requireWritable() {
    if (isClosed) {
      throw new IllegalStateException("the engine is closed");
    }
    requireCompleteWrites();
  }

  /** Returns whether the engine was open. */
  private synchronized boolean markClosed() {
    boolean wasOpen = !isClosed;
    isClosed = true;
    return wasOpen;
  }

  /** Returns whether reclamation work remains. */
  private boolean publishEpoch(boolean forceReclamation) {
    long maxBytes = getMaxRetainedBytes();
    boolean hasWork = memory.history().runStep(maxBytes);
    memory.versionIndex().removeEntriesThrough(memory.history().getRetiredRevision());
    EngineState state = writer.captureState();
    publishedState = state;
    memory.reclaimer().advanceEpoch();
    long retainedBytes = memoryUsage.retainedBytes();
    boolean isSweepLagging = memory.deferredRows().isSweepLagging();
    if (forceReclamation || isSweepLagging || memory.reclaimer().isStepDue()) {
      long compactionSteps = forceReclamation ? IDLE_COMPACTION_STEPS : countDueCompactionSteps();
      hasPartialWrite = true;
      hasWork |= writer.reclaimGarbage(maxBytes);
      if (compactor.pollSchedule() && canRelocate(maxBytes)) {
        hasWork |= compactor.runSteps(compactionSteps);
      }
      if (forceReclamation && canRelocate(maxBytes)) {
        hasWork |= compactor.encodeDeferredRows();
      } else if (isSweepLagging && canRelocate(maxBytes)) {
        compactor.encodeLaggingRows();
      }
      hasPartialWrite = false;
      long retiredBytes = memory.reclaimer().computeRetiredBytes();
      retainedShare = (double) retiredBytes / Math.max(1, maxBytes);
      retainedBytes = retiredBytes + memory.history().getTotalBytes();
    }
    writerView.setState(state);
    memory
        .hashTable()
        .setMeanVersionBytes(memory.rowAllocator().getAllocatedBytes() / (state.rowCount() + 1L));
    memoryUsage = memory.measureUsage(retainedBytes);
    return hasWork;
  }

  private boolean canRelocate(long maxRetainedBytes) {
    return memory.reclaimer().computeRetiredBytes()
        <= maxRetainedBytes / COMPACTION_RETENTION_DIVISOR;
  }

  private long countDueCompactionSteps() {
    long retirementCount = memory.reclaimer().getRetirementsSinceStep();
    return Math.min(MAX_COMPACTION_STEPS, 1 + retirementCount / RETIREMENTS_PER_COMPACTION_STEP);
  }

  private long getMaxRetainedBytes() {
    return Math.min(
        maxRetainedBytes, Math.max(MIN_DEFAULT_RETAINED_BYTES, writerView.getDataBytes() / 2));
  }
}
