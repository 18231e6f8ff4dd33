package io.revmirror.server.service;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.server.commit.Requester;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.lease.ReplyReceiver;
import io.revmirror.server.validation.PreparedWrites;
import io.revmirror.server.validation.WritePreparer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries a request from its client loop to the commit pipeline, and the reply back. The writes of
 * a commit are prepared on the way, off the core loop. Thread-safe.
 */
final class CommitDispatcher {
  /** A larger request would delay the other connections of its client loop. */
  private static final int MAX_INLINE_PREPARATION_BYTES = 16 << 10;

  private final RaftDriver driver;
  private final Executor preparationWorker;
  private final WritePreparer preparer;
  private final ReplyBatcher replyBatcher;

  CommitDispatcher(RaftDriver driver, Executor preparationWorker) {
    this.driver = driver;
    this.preparationWorker = preparationWorker;
    preparer = new WritePreparer(driver.getContext().config().commit().maxCommitBytes());
    replyBatcher = new ReplyBatcher(driver.getContext().coreLoop().getUnguardedLoop());
  }

  /** Passes the prepared writes of {@code commit} to {@code receiver}, inline or on a worker. */
  void prepareCommit(
      CommitRequest commit, long requestBytes, Consumer<@Nullable PreparedWrites> receiver) {
    Executor executor =
        requestBytes < MAX_INLINE_PREPARATION_BYTES ? Runnable::run : preparationWorker;
    executor.execute(
        () ->
            receiver.accept(
                preparer.prepareWrites(driver.getEngine(), commit.writes(), requestBytes)));
  }

  /** Submits {@code request} on the core loop. {@code receiver} runs on the connection's loop. */
  void submitRequest(
      Connection connection,
      Requester requester,
      Message request,
      @Nullable PreparedWrites prepared,
      Consumer<Message> receiver) {
    ReplyReceiver batchedReceiver = replyBatcher.createReceiver(connection, receiver);
    Runnable task =
        () -> driver.getLeadership().submitRequest(requester, request, prepared, batchedReceiver);
    driver.getContext().coreLoop().execute(task);
  }
}
