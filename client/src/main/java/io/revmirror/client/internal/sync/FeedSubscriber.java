package io.revmirror.client.internal.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.replica.AnsweredProbe;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.stream.Subscribe;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The subscriber of a {@link ChangeStream}. It holds a position, but no data. Loop-confined. */
final class FeedSubscriber implements Subscriber {
  private static final long CURRENT_NANOS = SECONDS.toNanos(2);

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final Scope scope;
  private final Subscription subscription;
  private final @Nullable LongSupplier progressSupplier;
  private @Nullable StreamFeed feed;
  private long revision;
  private OptionalLong historyHash = OptionalLong.empty();
  private RevokedIdentities revocations = RevokedIdentities.NONE;

  /** Whether {@code revision} is known to be of the cluster's history. */
  private boolean isVerified;

  /** The oldest probe whose revision has not been reached. */
  private @Nullable AnsweredProbe pendingProbe;

  private @Nullable AnsweredProbe confirmedProbe;
  private long outageTicks;

  FeedSubscriber(
      ClientContext context,
      ClusterConnections cluster,
      Scope scope,
      @Nullable LongSupplier progressSupplier) {
    this.scope = scope;
    this.context = context;
    this.cluster = cluster;
    this.progressSupplier = progressSupplier;
    subscription = new Subscription(context, cluster, this);
    context.addComponent(this::onTick, () -> endFeed(context.createClosedFailure()));
  }

  /** Replaces any earlier feed. */
  void startFeed(StreamFeed next, long afterRevision, OptionalLong hash, boolean isKept) {
    endFeed(Failures.createClosedFailure());
    feed = next;
    isVerified = isKept || (isVerified && afterRevision <= revision);
    revision = afterRevision;
    historyHash = hash;
    pendingProbe = null;
    confirmedProbe = null;
    outageTicks = 0;
    next.addEvent(
        0,
        listener -> {
          listener.onStart(afterRevision);
          return true;
        });
    subscription.setPaused(false);
    subscription.connectIfNeeded();
  }

  void endFeed(RevmirrorException failure) {
    if (feed != null) {
      feed.addFailure(failure);
      feed = null;
      subscription.disconnect();
    }
  }

  /** Returns for how many ticks the feed has had neither a leader nor an answer. */
  long getOutageTicks() {
    return outageTicks;
  }

  @Override
  public State getState() {
    if (feed == null) {
      return State.IDLE;
    }
    if (confirmedProbe == null) {
      return State.CATCHING_UP;
    }
    return context.hasPassed(confirmedProbe.sentNanos() + CURRENT_NANOS)
        ? State.STALE
        : State.CURRENT;
  }

  @Override
  public Scope getScope() {
    return scope;
  }

  @Override
  public long getRevision() {
    return revision;
  }

  @Override
  public Subscribe createRequest(RpcConnection connection) {
    return new Subscribe(revision, 0, Subscribe.Mode.WATCH, scope);
  }

  @Override
  public Probe createProbe(RpcConnection connection) {
    long progress = progressSupplier == null ? revision : progressSupplier.getAsLong();
    return new Probe(progress, Probe.WATCHING, 0, 0, Long.hashCode(subscription.getSeed()), scope);
  }

  /** A node pushes its revocations only if it has any, and before it answers a request. */
  @Override
  public void onSourceChanged(RpcConnection connection) {
    revocations = RevokedIdentities.NONE;
  }

  @Override
  public void onPush(RpcConnection connection, Message message) {
    if (message instanceof RevokedIdentities pushed) {
      revocations = pushed;
    }
  }

  @Override
  public void onBatches(List<ChangeBatch> batches) {
    outageTicks = 0;
    for (ChangeBatch batch : batches) {
      if (feed == null) {
        return;
      }
      if (historyHash.isPresent()
          && (batch.getBaseRevision() != revision
              || batch.getBaseHistoryHash() != historyHash.getAsLong())) {
        endFeed(ChangeStream.createMismatchFailure(revision));
        return;
      }
      revision = batch.getRevision();
      historyHash = OptionalLong.of(batch.getHistoryHash());
      addEvent(feed, batch.getBytes().length, revocations, listener -> listener.onBatch(batch));
    }
    confirmPendingProbe(null);
    subscription.setPaused(feed != null && feed.isFull());
  }

  @Override
  public void onProbeAnswered(RpcConnection connection, AnsweredProbe probe) {
    outageTicks = 0;
    if (pendingProbe == null) {
      pendingProbe = probe;
      // Only a current source is known to have the latest revocations.
      confirmPendingProbe(connection.equals(subscription.getConnection()) ? revocations : null);
    }
  }

  /** No history hash can be compared across a gap, so a recovery may have hidden a loss there. */
  @Override
  public void onHistoryUnavailable(RpcException cause) {
    String loss =
        isVerified ? null : SkippedRange.findLoss(revision, cluster.getHistory().skippedRanges());
    endFeed(
        loss == null || historyHash.isEmpty()
            ? Failures.fromRpc(cause)
            : Failures.fromCode(ErrorCode.HISTORY_MISMATCH, loss));
  }

  /** A certificate that only some nodes refuse is not final, but all nodes agree on its role. */
  @Override
  public void onAccessDenied(RpcException cause) {
    if (cause.getCode() == ErrorCode.PERMISSION_DENIED) {
      endFeed(Failures.fromRpc(cause));
    }
  }

  @Override
  public void onProbeFailed(long sequence, RpcException cause, long failureRevision) {
    if (cause.getCode() == ErrorCode.KEYSPACE_NOT_FOUND) {
      endFeed(Failures.fromRpc(cause));
    }
  }

  private void confirmPendingProbe(@Nullable RevokedIdentities currentRevocations) {
    AnsweredProbe probe = pendingProbe;
    if (feed == null || probe == null || probe.reply().revision() > revision) {
      return;
    }
    pendingProbe = null;
    ProbeReply reply = probe.reply();
    if (reply.revision() == revision) {
      // An idle store sends no batch that would reveal another history.
      if (reply.historyHash() != historyHash.orElse(reply.historyHash())) {
        endFeed(ChangeStream.createMismatchFailure(revision));
        return;
      }
      historyHash = OptionalLong.of(reply.historyHash());
    } else if (!isVerified) {
      return;
    }
    confirmedProbe = probe;
    if (!feed.isFull()) {
      addEvent(
          feed,
          0,
          currentRevocations,
          listener -> {
            listener.onConfirmed(probe.sentNanos());
            return true;
          });
    }
  }

  /** Adds an event whose history hash has been checked. */
  private void addEvent(
      StreamFeed target,
      long sizeBytes,
      @Nullable RevokedIdentities knownRevocations,
      Predicate<StreamListener> event) {
    isVerified = true;
    UUID clusterId = requireNonNull(cluster.getClusterId());
    ClusterHistory history = cluster.getHistory();
    target.addEvent(
        sizeBytes,
        listener -> {
          listener.onHistory(clusterId, history);
          if (knownRevocations != null) {
            listener.onRevocations(knownRevocations);
          }
          return event.test(listener);
        });
  }

  private void onTick() {
    if (feed != null && feed.isDone()) {
      endFeed(Failures.createClosedFailure());
    }
    boolean isPaused = feed != null && feed.isFull();
    subscription.setPaused(isPaused);
    outageTicks = feed == null || isPaused || cluster.getLeader() != null ? 0 : outageTicks + 1;
  }
}
