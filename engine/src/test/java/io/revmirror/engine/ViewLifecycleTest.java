package io.revmirror.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.store.OffHeapEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ViewLifecycleTest {
  private static final byte[] KEY = KeyShape.DECIMAL.createKey(0);

  @AutoClose private final Engine engine = OffHeapEngine.createEmpty(1, 0);
  private final RandomHistory history = new RandomHistory(1, KeyShape.DECIMAL, 1);

  @Test
  void closingAViewTwiceDoesNotReleaseItsSuccessor() {
    overwriteRow(1);
    EngineView first = engine.openView();
    first.close();
    EngineView second = engine.openView();
    first.close();
    overwriteRow(500);
    assertThatIllegalStateException().isThrownBy(() -> first.getRow(KEY));
    assertThat(second.getModRevision(KEY)).isEqualTo(2);
  }

  @Test
  void oneThreadHoldsThousandsOfViews() {
    List<EngineView> views = new ArrayList<>();
    for (int count = 0; count < 3000; count++) {
      overwriteRow(1);
      views.add(engine.openView());
    }
    for (EngineView view : views) {
      assertThat(view.getModRevision(KEY)).isEqualTo(view.getRevision());
      view.close();
      overwriteRow(3);
    }
  }

  @Test
  void onlyTheOldestViewsExpireAtTheMemoryBound() {
    engine.setMaxRetainedBytes(1_000_000);
    EngineView oldView = engine.openView();
    overwriteRow(700);
    EngineView recentView = engine.openView();
    assertThat(oldView.getRow(KEY)).isNull();
    overwriteRow(700);
    assertThatThrownBy(() -> oldView.getRow(KEY)).isInstanceOf(ViewExpiredException.class);
    assertThat(recentView.getModRevision(KEY)).isEqualTo(recentView.getRevision());
  }

  @Test
  void readViewRepeatsAReaderWhoseViewExpires() {
    engine.setMaxRetainedBytes(100_000);

    long modRevision =
        engine.readView(
            view -> {
              overwriteRow(view.getRevision() == Engine.INITIAL_REVISION ? 700 : 0);
              return view.getModRevision(KEY);
            });

    assertThat(modRevision).isEqualTo(engine.getRevision());
    engine.close();
    assertThatThrownBy(() -> engine.readView(EngineView::getRevision))
        .isInstanceOf(ViewExpiredException.class);
  }

  @Test
  void publishedViewRetainsNothingAndOutlastsTheEngine() {
    overwriteRow(1);
    EngineView view = engine.getPublishedView();
    view.close();
    assertThatIllegalStateException().isThrownBy(() -> view.getRow(KEY));
    assertThat(engine.getWriterView().getRow(KEY)).isNotNull();

    assertThat(engine.closeAfterViews()).isCompleted();
    assertThat(engine.getPublishedView().getRowCount()).isOne();
  }

  @Test
  void rowHistoryShortensAtTheMemoryBound() {
    engine.setMaxRetainedBytes(100_000);
    engine.retainRowHistoryFrom(1);
    overwriteRow(1000);
    EngineView view = engine.openView();
    long oldestRevision = view.getOldestRowRevision();
    assertThat(view.getRevision() - oldestRevision).isBetween(80L, 100L);
    assertThat(view.getRowsAt(oldestRevision).getRow(KEY).modRevision()).isEqualTo(oldestRevision);
  }

  @Test
  void closeAfterViewsKeepsOpenViewsReadable() {
    overwriteRow(1);
    EngineView view = engine.openView();
    CompletableFuture<Void> memoryFreed = engine.closeAfterViews();
    assertThatThrownBy(engine::openView).isInstanceOf(ViewExpiredException.class);
    history.getModel().assertMatches(view);
    assertThat(memoryFreed).isNotDone();
    view.close();
    assertThat(memoryFreed).isCompleted();
    assertThat(engine.getMemoryUsage().reservedBytes()).isZero();
  }

  @Test
  void closeExpiresOpenViewsAndStopsTheWriter() {
    EngineView view = engine.openView();
    engine.close();
    assertThatThrownBy(() -> view.getRow(KEY)).isInstanceOf(ViewExpiredException.class);
    assertThatThrownBy(() -> engine.getWriterView().getRow(KEY))
        .isInstanceOf(ViewExpiredException.class);
    assertThatIllegalStateException().isThrownBy(() -> overwriteRow(1));
  }

  /** Which call overflows depends on the compiler, so the reads repeat while it makes progress. */
  @Test
  void stackOverflowsDuringReadsRetainNoMemory() throws InterruptedException {
    overwriteRow(1);
    try (EngineView view = engine.openView()) {
      IntStream.range(0, 1_000_000).forEach(_ -> view.getValue(KEY));
      Runnable reader = () -> IntStream.range(0, 2000).forEach(_ -> readAtTheStackLimit(view));
      Thread.ofPlatform().stackSize(256 << 10).start(reader).join();
    }
    overwriteRow(500);

    assertThat(engine.getMemoryUsage().retainedBytes()).isLessThan(100_000);
  }

  @SuppressWarnings("InfiniteRecursion")
  private static void readAtTheStackLimit(EngineView view) {
    try {
      readAtTheStackLimit(view);
    } catch (StackOverflowError _) {
      view.getValue(KEY);
    }
  }

  private void overwriteRow(int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      history.commitPut(0, 1000);
      history.publishTo(engine);
    }
  }
}
