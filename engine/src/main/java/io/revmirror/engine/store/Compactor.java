package io.revmirror.engine.store;

import io.revmirror.engine.tree.TreeRelocator;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;

/**
 * Returns fragmented memory to the operating system, in steps of some microseconds that the writer
 * runs after a publication. See journal/memory-compaction.md.
 *
 * <p>A pass begins when an allocator selects regions to evacuate. It withdraws their free blocks,
 * so that nothing new is allocated there, and then traverses each structure and copies the blocks
 * that lie in them. The originals are retired, so readers are protected as from any other write.
 * The allocator releases a region with its last block.
 *
 * <p>A pass also begins when symbol tables are evicted, and codes their rows with current ones.
 */
final class Compactor {
  @FunctionalInterface
  private interface Task {
    /** Returns whether the task needs another step. */
    boolean runStep();
  }

  /** Bounds a run of steps that each copy a large value. */
  private static final int MAX_MEAN_STEP_BYTES = 32 << 10;

  /** Each checkpoint frees a copy of the trees, which is not worth a pass. */
  private static final int ROW_BYTES_PER_TOLERATED_BYTE = 8;

  private static final int MAX_LAGGING_STEPS = 16;

  private final EngineMemory memory;
  private final VersionRelocator deferredRowRelocator;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private BooleanSupplier schedule = () -> true;
  private boolean isActive;

  Compactor(EngineMemory memory) {
    this.memory = memory;
    deferredRowRelocator = new VersionRelocator(memory, 0);
  }

  void setSchedule(BooleanSupplier value) {
    schedule = value;
    isActive = !tasks.isEmpty();
  }

  /**
   * Returns whether to call {@link #runSteps}: from each scheduled check until no pass is due. The
   * compiler therefore sees that call as rare, but taken, and keeps it out of the apply path.
   */
  boolean pollSchedule() {
    isActive |= schedule.getAsBoolean();
    return isActive;
  }

  /** Continues the pass in progress, or begins one if it is due. Returns whether any step ran. */
  boolean runSteps(long maxStepCount) {
    if (tasks.isEmpty() && !tryBeginPass()) {
      isActive = false;
      return false;
    }
    long maxBytes =
        memory.reclaimer().getRetiredBytesSinceStep() + maxStepCount * MAX_MEAN_STEP_BYTES;
    for (long count = 0;
        count < maxStepCount
            && !tasks.isEmpty()
            && memory.reclaimer().getRetiredBytesSinceStep() < maxBytes;
        count++) {
      if (!tasks.element().runStep()) {
        tasks.remove();
      }
    }
    return true;
  }

  /** Codes a few of the {@link DeferredRows} if that is due, and returns whether it was. */
  boolean encodeDeferredRows() {
    boolean isDue = memory.deferredRows().isSweepDue();
    if (isDue) {
      deferredRowRelocator.encodeDeferredRows();
    }
    return isDue;
  }

  /** Codes as many {@link DeferredRows} as the last updates have added, within a bound. */
  void encodeLaggingRows() {
    for (int step = 0; step < MAX_LAGGING_STEPS && memory.deferredRows().isSweepLagging(); step++) {
      deferredRowRelocator.encodeDeferredRows();
    }
  }

  private boolean tryBeginPass() {
    boolean movesRows = memory.rowAllocator().tryBeginEvacuation(0);
    boolean movesStructures =
        memory
            .allocator()
            .tryBeginEvacuation(
                memory.rowAllocator().getAllocatedBytes() / ROW_BYTES_PER_TOLERATED_BYTE);
    long evictedTables = memory.tables().beginEviction();
    if (!movesRows && !movesStructures && evictedTables == 0) {
      return false;
    }
    VersionRelocator versions = new VersionRelocator(memory, evictedTables);
    if (movesRows) {
      tasks.add(memory.rowAllocator()::withdrawFreeBlocks);
    }
    if (movesRows || evictedTables != 0) {
      tasks.add(versions::relocatePresentRows);
    }
    if (movesStructures) {
      tasks.add(memory.allocator()::withdrawFreeBlocks);
      tasks.add(createTableTask(memory.hashTable()::relocateNextSegment));
      tasks.add(createTableTask(memory.rowIds()::relocateNextPage));
      tasks.add(
          new TreeRelocator(memory.allocator(), memory.nodes(), memory.roots())::relocateNextNodes);
    }
    tasks.add(versions::relocateHistory);
    return true;
  }

  private static Task createTableTask(IntUnaryOperator relocateNextBlock) {
    int[] nextIndex = {0};
    return () -> {
      nextIndex[0] = relocateNextBlock.applyAsInt(nextIndex[0]);
      return nextIndex[0] >= 0;
    };
  }
}
