package io.revmirror.server.service;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Admission;
import io.revmirror.protocol.commit.CommitDeferred;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.server.commit.Requester;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.consensus.RaftHandle;
import io.revmirror.server.retrylock.ReplyReceiver;
import io.revmirror.server.validation.PreparedWrites;
import io.revmirror.server.validation.WritePreparer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries a request from its client loop to the commit pipeline, and the reply back. The writes of
 * a commit are prepared on the way, off the core loop. Thread-safe.
 */
final class CommitDispatcher {
  /** This many prefetched requests fit into the second-level cache with room to spare. */
  private static final int PREFETCH_GROUP_SIZE = 64;

  private final RaftHandle raft;
  private final WritePreparer preparer;
  private final ReplyBatcher replyBatcher;

  /** The requests that wait for the core loop. A task is queued there unless it is empty. */
  private List<Submission> submissions = new ArrayList<>();

  /** Written so that the compiler keeps the loads of a prefetch. Confined to the core loop. */
  @SuppressWarnings({"UnusedVariable", "FieldCanBeLocal"})
  private long prefetchSum;

  CommitDispatcher(RaftHandle raft) {
    this.raft = raft;
    preparer =
        new WritePreparer(
            raft.getContext().config().commit().maxCommitBytes(), raft.getUnpublishedBatches());
    replyBatcher = new ReplyBatcher(raft.getContext().coreLoop().getUnguardedLoop());
  }

  @Nullable PreparedWrites prepareCommit(CommitRequest commit) {
    return preparer.prepareWrites(raft.getEngine(), commit);
  }

  void precheckRows(Consumer<BiConsumer<byte[], byte[]>> rowSource) {
    preparer.precheckRows(raft.getEngine(), rowSource);
  }

  /**
   * Submits {@code request} on the core loop. {@code receiver} runs on the connection's loop, with
   * the reply and the time of that submission.
   */
  void submitRequest(
      Connection connection,
      Requester requester,
      Message request,
      @Nullable PreparedWrites prepared,
      ObjLongConsumer<Message> receiver) {
    addSubmission(
        new Submission(
            requester, request, prepared, new ReplyRoute(connection, request, receiver)));
  }

  /** The task is queued within the lock, so no later task of the caller overtakes its request. */
  private synchronized void addSubmission(Submission submission) {
    submissions.add(submission);
    if (submissions.size() == 1) {
      raft.executeOnCoreLoop(this::submitWaitingRequests);
    }
  }

  private synchronized List<Submission> removeSubmissions() {
    List<Submission> removed = submissions;
    submissions = new ArrayList<>();
    return removed;
  }

  /**
   * A request is in the cache of another processor, as some 20 objects. One at a time, fetching
   * those would take longer than deciding it, but the misses of a group overlap.
   */
  private void submitWaitingRequests(RaftDriver driver) {
    List<Submission> waiting = removeSubmissions();
    long nowNanos = raft.getContext().getNanoTime();
    for (int start = 0; start < waiting.size(); start += PREFETCH_GROUP_SIZE) {
      int end = Math.min(waiting.size(), start + PREFETCH_GROUP_SIZE);
      long sum = 0;
      for (int index = start; index < end; index++) {
        sum += waiting.get(index).prefetchRequest();
      }
      for (int index = start; index < end; index++) {
        PreparedWrites prepared = waiting.get(index).prepared;
        sum += prepared == null ? 0 : prepared.prefetchArrays();
      }
      prefetchSum = sum;
      for (int index = start; index < end; index++) {
        Submission submission = waiting.get(index);
        submission.route.submittedNanos = nowNanos;
        driver
            .getLeadership()
            .submitRequest(
                submission.requester, submission.request, submission.prepared, submission.route);
      }
    }
  }

  /** Passes the reply to the loop of its connection. It does not retain the decided request. */
  private final class ReplyRoute implements ReplyReceiver {
    final Connection connection;
    final ReplyBatcher.Outbox outbox;
    final ObjLongConsumer<Message> receiver;

    /** The id for a {@link CommitDeferred}, or null if the client expects none. */
    final @Nullable TransactionId deferrableId;

    long submittedNanos;

    ReplyRoute(Connection connection, Message request, ObjLongConsumer<Message> receiver) {
      this.connection = connection;
      this.outbox = replyBatcher.getOutbox(connection.getEventLoop());
      this.receiver = receiver;
      deferrableId =
          request instanceof CommitRequest commit
                  && commit.admission() != null
                  && commit.admission().isBusy()
              ? commit.transactionId()
              : null;
    }

    @Override
    public void accept(Message reply) {
      outbox.addReply(() -> receiver.accept(reply, submittedNanos));
    }

    @Override
    public void onDeferred() {
      if (deferrableId != null) {
        Message notice = new CommitDeferred(deferrableId);
        outbox.addReply(() -> connection.send(Connection.PUSH_REQUEST_ID, notice));
      }
    }
  }

  private record Submission(
      Requester requester, Message request, @Nullable PreparedWrites prepared, ReplyRoute route) {
    /** Loads the objects that every decision reads, and returns a meaningless sum. */
    long prefetchRequest() {
      if (!(request instanceof CommitRequest commit) || prepared == null) {
        return 0;
      }
      Admission admission = commit.admission();
      return commit.transactionId().sequence()
          + commit.timing().latencyMicros()
          + (admission == null ? 0 : admission.deadlineNanos())
          + prepared.changes().revision()
          + route.submittedNanos;
    }
  }
}
