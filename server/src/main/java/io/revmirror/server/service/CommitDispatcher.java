package io.revmirror.server.service;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitDeferred;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.server.commit.Requester;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.consensus.RaftHandle;
import io.revmirror.server.retrylock.ReplyReceiver;
import io.revmirror.server.validation.PreparedWrites;
import io.revmirror.server.validation.WritePreparer;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries a request from its client loop to the commit pipeline, and the reply back. The writes of
 * a commit are prepared on the way, off the core loop. Thread-safe.
 */
final class CommitDispatcher {
  private final RaftHandle raft;
  private final WritePreparer preparer;
  private final ReplyBatcher replyBatcher;

  CommitDispatcher(RaftHandle raft) {
    this.raft = raft;
    preparer = new WritePreparer(raft.getContext().config().commit().maxCommitBytes());
    replyBatcher = new ReplyBatcher(raft.getContext().coreLoop().getUnguardedLoop());
  }

  @Nullable PreparedWrites prepareCommit(CommitRequest commit) {
    return preparer.prepareWrites(raft.getEngine(), commit);
  }

  void precheckRows(Consumer<BiConsumer<byte[], byte[]>> rowSource) {
    preparer.precheckRows(raft.getEngine(), rowSource);
  }

  /**
   * Runs {@code onSubmitted} and submits {@code request}, on the core loop. {@code receiver} runs
   * on the connection's loop.
   */
  void submitRequest(
      Connection connection,
      Requester requester,
      Message request,
      @Nullable PreparedWrites prepared,
      Runnable onSubmitted,
      Consumer<Message> receiver) {
    ReplyReceiver batchedReceiver =
        replyBatcher.createReceiver(connection, receiver, createDeferralNotice(request));
    Consumer<RaftDriver> task =
        driver -> {
          onSubmitted.run();
          driver.getLeadership().submitRequest(requester, request, prepared, batchedReceiver);
        };
    raft.executeOnCoreLoop(task);
  }

  private static @Nullable Message createDeferralNotice(Message request) {
    return request instanceof CommitRequest commit
            && commit.admission() != null
            && commit.admission().isBusy()
        ? new CommitDeferred(commit.transactionId())
        : null;
  }
}
