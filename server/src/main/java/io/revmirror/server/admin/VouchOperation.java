package io.revmirror.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.VouchRequest;
import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RefusedException;
import io.revmirror.raft.model.VouchedLog;
import io.revmirror.server.consensus.FailureReplies;
import io.revmirror.server.consensus.NodeContext;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.state.RevisionClock;
import io.revmirror.server.storage.NodeStorage;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies an operator's vouch, and withdraws it after its timeout. Confined to the core loop. */
final class VouchOperation {
  /**
   * The clock's second selects the term of a vouch. A vouch takes effect only after that second has
   * passed, so the next one selects another term, even if the disk has been rolled back.
   */
  private static final long DELAY_NANOS = SECONDS.toNanos(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(VouchOperation.class);

  private final RaftDriver driver;
  private final NodeContext context;
  private final RaftNode raft;
  private @Nullable Cancellable withdrawal;

  VouchOperation(RaftDriver driver) {
    this.driver = driver;
    context = driver.getContext();
    raft = driver.getRaft();
  }

  void startVouch(VouchRequest request, RequestFence fence, Consumer<Message> receiver) {
    raft.requireNoActiveLeader();
    long timeMillis = context.environment().currentTimeMillis();
    context
        .coreLoop()
        .schedule(
            DELAY_NANOS,
            () ->
                receiver.accept(
                    applyVouch(
                        request.absentIds(),
                        timeMillis,
                        request.getTimeoutNanos() - fence.getAgeNanos())));
  }

  private Message applyVouch(List<Integer> absentIds, long timeMillis, long remainingNanos) {
    if (raft.hasActiveLeader()) {
      return new Success(); // The same vouch has elected a leader during the delay.
    }
    if (remainingNanos <= 0) {
      return new Failure(ErrorCode.TIMEOUT, "the vouch timed out before it took effect");
    }
    try {
      raft.vouch(absentIds, timeMillis, describeLog(timeMillis));
    } catch (RefusedException e) {
      return FailureReplies.fromException(e);
    }
    if (withdrawal != null) {
      withdrawal.cancel();
    }
    withdrawal = context.coreLoop().schedule(remainingNanos, raft::withdrawVouch);
    LOGGER.warn(
        "An operator allowed node {} a cold start without nodes {}",
        context.getNodeId(),
        absentIds);
    driver.scheduleDrain();
    return new Success();
  }

  private VouchedLog describeLog(long timeMillis) {
    VouchedLog previous = raft.getMembership().vouchedLog();
    long lastRevision = getLastRevision();
    long minRevision =
        RevisionClock.drawRevisionAfter(
            Math.max(previous.minRevision(), lastRevision),
            timeMillis,
            context.environment().getRandom());
    if (lastRevision < previous.minRevision()) {
      // That vouch was interrupted before its skip. Its term and commit index prove nothing.
      return previous.withMinRevision(minRevision);
    }
    NodeStorage storage = driver.getStorage();
    long committedRevision =
        Math.max(
            storage.getFeed().getRevision(),
            storage.getCommitHint().getCommittedRevision(storage.getLogIndex()));
    return new VouchedLog(
        minRevision,
        Math.max(previous.minRevision(), committedRevision),
        raft.getLastLogTerm(),
        /* hasIntactMajority= */ true);
  }

  /** Returns the revision that this node reaches once its whole log is committed. */
  private long getLastRevision() {
    NodeStorage storage = driver.getStorage();
    return Math.max(storage.getFeed().getRevision(), storage.getLogIndex().getLastRevision());
  }
}
