package io.revmirror.server.consensus;

import io.revmirror.server.storage.StorageListener;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes storage events to the driver, which is created only after the storage has opened. */
public final class StorageEvents implements StorageListener {
  private final CoreLoop coreLoop;
  private final List<Consumer<RaftDriver>> earlyEvents = new ArrayList<>();
  private @Nullable RaftDriver driver;

  public StorageEvents(CoreLoop coreLoop) {
    this.coreLoop = coreLoop;
  }

  @Override
  public void onPersisted(long sequence) {
    deliverEvent(target -> target.getRaft().onPersisted(sequence));
  }

  @Override
  public void onCompactLog(long index) {
    deliverEvent(target -> target.getRaft().compactLog(index));
  }

  @Override
  public void onCheckpointNeeded() {
    deliverEvent(target -> target.getReplica().writeCheckpoint(false));
  }

  @Override
  public void onFailure(Throwable failure) {
    coreLoop.stopNode(failure);
  }

  void attachDriver(RaftDriver startedDriver) {
    driver = startedDriver;
    earlyEvents.forEach(this::deliverEvent);
    earlyEvents.clear();
  }

  private void deliverEvent(Consumer<RaftDriver> event) {
    RaftDriver target = driver;
    if (target == null) {
      earlyEvents.add(event);
    } else {
      coreLoop.runGuarded(() -> event.accept(target));
      target.scheduleDrain();
    }
  }
}
