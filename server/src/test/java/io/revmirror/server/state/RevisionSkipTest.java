package io.revmirror.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.read.SkippedRange;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A read at a skipped revision saw commits that a recovery has lost, and must fail validation. */
class RevisionSkipTest {
  private static final long WINDOW_BYTES = 1 << 20;
  private static final long NEW_REVISION = 1000;
  private static final SkippedRange RANGE =
      new SkippedRange(1, NEW_REVISION, new SkippedRange.Tail(0, 2, 3, false));

  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final ReplicatedState state = new ReplicatedState(engine, new byte[0], WINDOW_BYTES);
  private final ChangeBatch batch =
      ChangeBatch.decode(state.createSkippingBatch(RANGE, 0).getBytes());

  @Test
  void checkpointKeepsTheSkippedRange() {
    state.apply(batch);
    byte[] attachment = state.captureAttachment().get();

    assertThat(new ReplicatedState(engine, attachment, WINDOW_BYTES).getSkippedRanges())
        .containsExactly(RANGE);
  }

  @Test
  void skippedRevisionHasNoConflictWindow() {
    state.apply(batch);

    assertThat(state.findConflictWindows(NEW_REVISION - 1)).isEmpty();
    assertThat(state.findConflictWindows(NEW_REVISION)).isNotEmpty();
    assertThat(state.getCompactRevision()).isEqualTo(NEW_REVISION);
  }

  @Test
  void skippedRevisionHasNoConflictWindowAfterARestart() {
    engine.apply(batch);
    engine.publish();
    ReplicatedState restarted = new ReplicatedState(engine, new byte[0], WINDOW_BYTES);
    restarted.rebuildConflictWindow(
        (_, _, visitor) -> {
          assertThat(visitor.test(batch)).isTrue();
          return CompletableFuture.allOf();
        },
        Runnable::run);

    assertThat(engine.getRevision()).isEqualTo(NEW_REVISION);
    assertThat(restarted.findConflictWindows(NEW_REVISION - 1)).isEmpty();
  }
}
