package io.revmirror.raft.simulation;

import io.revmirror.raft.model.LogWrite;
import io.revmirror.raft.model.Marker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.random.RandomGenerator;

/** Executes {@link LogWrite}s as their contract says, and loses what it allows in a crash. */
final class SimulatedStorage {
  DiskImage disk = new DiskImage();
  Marker marker;
  private final Deque<Runnable> pendingSteps = new ArrayDeque<>();
  private long completedSequence;

  void submitWrite(LogWrite write) {
    if (write.marker() == null || write.interimMarker() != null) {
      pendingSteps.add(() -> marker = write.interimMarker());
    }
    if (write.hardState() != null) {
      pendingSteps.add(() -> disk.hardState = write.hardState());
    }
    if (write.resetPosition() != null) {
      pendingSteps.add(() -> disk.reset(write.resetPosition()));
    }
    if (!write.entries().isEmpty()) {
      pendingSteps.add(() -> disk.truncateFrom(write.entries().getFirst().index()));
      write.entries().forEach(entry -> pendingSteps.add(() -> disk.append(entry)));
    }
    pendingSteps.add(
        () -> {
          marker = write.marker();
          completedSequence = write.sequence();
        });
  }

  int getPendingStepCount() {
    return pendingSteps.size();
  }

  /** Executes {@code stepCount} steps and returns the sequence of the last completed write. */
  long executeSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      pendingSteps.remove().run();
    }
    return completedSequence;
  }

  void crash(RandomGenerator random) {
    executeSteps(random.nextInt(pendingSteps.size() + 1));
    pendingSteps.clear();
  }
}
