package io.revmirror.engine.store;

import io.revmirror.engine.reclaim.Pin;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;

/** A view of one published state, whose epoch it pins until it is closed or expires. */
final class PinnedView extends AbstractView {
  private static final AtomicIntegerFieldUpdater<PinnedView> CLOSED_FLAG =
      AtomicIntegerFieldUpdater.newUpdater(PinnedView.class, "closedFlag");

  private final EngineState state;
  private volatile int closedFlag;

  PinnedView(OffHeapEngine engine, Pin pin, EngineState state) {
    super(engine, pin);
    this.state = state;
  }

  /** Returns a view that refuses to read rows, and never releases {@code pin}. */
  static PinnedView createClosed(OffHeapEngine engine, Pin pin, EngineState state) {
    PinnedView view = new PinnedView(engine, pin, state);
    view.closedFlag = 1;
    return view;
  }

  @Override
  EngineState getState() {
    return state;
  }

  @Override
  void requireReadable(EngineState state) {
    if (closedFlag != 0) {
      throw new IllegalStateException("the view of revision " + state.revision() + " is closed");
    }
  }

  @Override
  public void close() {
    if (CLOSED_FLAG.compareAndSet(this, 0, 1)) {
      engine.releasePin(pin);
    }
  }
}
