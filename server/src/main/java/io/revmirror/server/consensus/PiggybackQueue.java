package io.revmirror.server.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.runtime.Cancellable;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.AppendResponse;
import io.revmirror.raft.message.OutboundMessage;
import io.revmirror.raft.message.RaftMessage;
import io.revmirror.raft.message.ReadIndexRequest;
import io.revmirror.raft.message.ReadIndexResponse;
import io.revmirror.raft.message.SyncNotice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * While batches follow each other closely, holds the messages that no commit waits for until they
 * can share the packets of the next batch. These are the rounds that confirm reads, and the
 * leader's own sync notices. The order of all messages is kept. Confined to the core loop.
 */
final class PiggybackQueue {
  static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(2);

  /** After a smaller batch, the next one may depend on the very read that would be delayed. */
  private static final int MIN_COMMIT_COUNT = 3;

  private final EventLoop loop;
  private final LongSupplier nanoClock;
  private final Consumer<List<OutboundMessage>> sender;
  private final List<OutboundMessage> heldMessages = new ArrayList<>();
  private @Nullable Cancellable timer;
  private long holdingEndNanos;
  private long lastBatchNanos;
  private long acknowledgedIndex;

  PiggybackQueue(EventLoop loop, LongSupplier nanoClock, Consumer<List<OutboundMessage>> sender) {
    this.loop = loop;
    this.nanoClock = nanoClock;
    this.sender = sender;
    holdingEndNanos = nanoClock.getAsLong();
    lastBatchNanos = holdingEndNanos - MAX_DELAY_NANOS;
  }

  void recordAppliedBatch(int commitCount) {
    long nowNanos = nanoClock.getAsLong();
    if (commitCount >= MIN_COMMIT_COUNT && nowNanos - lastBatchNanos < MAX_DELAY_NANOS) {
      holdingEndNanos = nowNanos + MAX_DELAY_NANOS;
    }
    lastBatchNanos = nowNanos;
  }

  void sendMessages(List<OutboundMessage> messages, boolean isLeader) {
    if (messages.isEmpty()) {
      return;
    }
    boolean canHold = nanoClock.getAsLong() - holdingEndNanos < 0;
    for (OutboundMessage outbound : messages) {
      canHold &= canHoldMessage(outbound.message(), isLeader);
      if (outbound.message() instanceof AppendResponse response) {
        acknowledgedIndex = response.durableIndex();
      }
    }
    heldMessages.addAll(messages);
    if (!canHold) {
      flushMessages();
    } else if (timer == null) {
      timer = loop.schedule(MAX_DELAY_NANOS, this::flushMessages);
    }
  }

  private boolean canHoldMessage(RaftMessage message, boolean isLeader) {
    return switch (message) {
      case ReadIndexRequest _, ReadIndexResponse _ -> true;
      case AppendRequest request -> request.entries().isEmpty();
      case AppendResponse response ->
          response.durableIndex() == acknowledgedIndex && response.rejection() == null;
      case SyncNotice _ -> isLeader;
      default -> false;
    };
  }

  private void flushMessages() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    sender.accept(heldMessages);
    heldMessages.clear();
  }
}
