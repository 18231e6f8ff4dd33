package io.revmirror.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.read.ScanReply;
import io.revmirror.protocol.read.ScanRequest;
import io.revmirror.server.commit.ManualRuntime;
import io.revmirror.server.storage.TestConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionViewsTest {
  private static final int ROW_COUNT = 200;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closingAViewWaitsForItsRunningScanAndRefusesTheQueuedOne(boolean closesConnection) {
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      EngineView view = openViewOfNewRows(engine);
      ManualRuntime loop = new ManualRuntime();
      ManualRuntime worker = new ManualRuntime();
      ConnectionViews views =
          new ConnectionViews(
              () -> CompletableFuture.completedFuture(view),
              worker,
              new TestConnection(loop),
              () -> true,
              () -> null);
      List<Message> replies = new ArrayList<>();
      ScanRequest scan = new ScanRequest(1, Keys.ROW_SPACE, KeyRange.ALL, false, ROW_COUNT, false);

      views.handleRequest(scan, replies::add);
      views.handleRequest(scan, replies::add);
      if (closesConnection) {
        views.closeAllViews();
      } else {
        views.closeView(1);
      }
      worker.advanceTime(Duration.ZERO);
      loop.advanceTime(Duration.ZERO);

      assertThat(replies)
          .satisfiesExactly(
              first -> assertThat(((ScanReply) first).rows()).hasSize(ROW_COUNT),
              second -> assertThat(((Failure) second).code()).isEqualTo(ErrorCode.CLOSED));
      assertThatThrownBy(() -> view.getRow(Keys.fromString("k0"))).hasMessageContaining("closed");
    }
  }

  @Test
  void runningScanSendsNoRowsAfterItsClientHasLostAccess() {
    try (Engine engine = OffHeapEngine.createEmpty(1, 0)) {
      ManualRuntime loop = new ManualRuntime();
      ManualRuntime worker = new ManualRuntime();
      AtomicReference<Failure> refusal = new AtomicReference<>();
      ConnectionViews views =
          new ConnectionViews(
              () -> CompletableFuture.completedFuture(openViewOfNewRows(engine)),
              worker,
              new TestConnection(loop),
              () -> true,
              refusal::get);
      List<Message> replies = new ArrayList<>();
      views.handleRequest(
          new ScanRequest(1, Keys.ROW_SPACE, KeyRange.ALL, false, ROW_COUNT, false), replies::add);

      refusal.set(new Failure(ErrorCode.NOT_READY, "may lack a revocation"));
      worker.advanceTime(Duration.ZERO);
      loop.advanceTime(Duration.ZERO);
      views.closeAllViews();

      assertThat(replies).containsExactly(refusal.get());
    }
  }

  private static EngineView openViewOfNewRows(Engine engine) {
    ChangeBatchBuilder builder = new ChangeBatchBuilder(1, 0).beginCommit(TransactionId.NONE);
    for (int index = 0; index < ROW_COUNT; index++) {
      builder.putRow(Keys.fromString("k" + index), new byte[0], 2, 1);
    }
    engine.apply(builder.endCommit().build());
    engine.publish();
    return engine.openView();
  }
}
