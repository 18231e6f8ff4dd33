package io.revmirror.engine.store;

import io.revmirror.engine.reclaim.Pin;
import java.util.ConcurrentModificationException;

/**
 * The writer's view of the applied state. It pins no epoch, so a scan or a historical reader fails
 * if the writer applies, publishes or reclaims anything before it ends.
 */
final class WriterView extends AbstractView {
  private EngineState currentState;

  WriterView(OffHeapEngine engine, Pin pin, EngineState state) {
    super(engine, pin);
    this.currentState = state;
  }

  void setState(EngineState state) {
    currentState = state;
  }

  @Override
  EngineState getState() {
    return currentState;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  void requireReadable(EngineState state) {
    engine.requireCompleteWrites();
    if (state != currentState) {
      throw new ConcurrentModificationException(
          "the engine changed during a read of the writer view at revision " + state.revision());
    }
  }

  @Override
  public void close() {}
}
