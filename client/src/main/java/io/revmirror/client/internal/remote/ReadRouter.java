package io.revmirror.client.internal.remote;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.cluster.DelayMonitor;
import io.revmirror.client.internal.cluster.NodeLink;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.read.CloseView;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Sends read requests to store nodes. Thread-safe; futures complete on the event loop. */
@SuppressWarnings("CollectionUndefinedEquality") // Futures are tracked by identity.
final class ReadRouter {
  /** How long one node may take to open a view before the next is asked as well. */
  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(300);

  /** How long the client's own link counts as slow after the last slow transfer. */
  private static final long SLOW_LINK_NANOS = SECONDS.toNanos(30);

  /**
   * The first reply on a view, when its request was sent, and the connection that holds the view.
   */
  record OpenedView<R>(RpcConnection connection, R reply, long sentNanos) {}

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final Set<ViewOpening<?>> openings = new LinkedHashSet<>();
  private final Set<CompletableFuture<?>> pendingReplies = new LinkedHashSet<>();
  private final long seed;
  private final DelayMonitor delayMonitor;
  private long slowLinkEndNanos;

  ReadRouter(ClientContext context, ClusterConnections cluster) {
    this.context = context;
    this.cluster = cluster;
    slowLinkEndNanos = context.getNanoTime();
    seed = context.getEnvironment().getRandom().nextLong();
    delayMonitor =
        new DelayMonitor(
            context, cluster, seed, () -> cluster.rankNodes(seed).stream().findFirst());
    context.addComponent(this::advanceOpenings, this::failPendingReplies);
    cluster.addChangeHandler(this::advanceOpenings);
  }

  /**
   * Sends the first request of a view to one node after another, until one answers. That of a
   * transaction fails as soon as the majority is known to be lost.
   */
  <R extends Message> CompletableFuture<OpenedView<R>> openView(
      long viewId,
      boolean isTransaction,
      Message request,
      Class<R> replyType,
      ToLongFunction<R> revisionGetter) {
    return startOperation(
        future -> {
          ViewOpening<R> opening =
              new ViewOpening<>(viewId, isTransaction, request, replyType, revisionGetter, future);
          openings.add(opening);
          Futures.addCallback(future, (_, _) -> openings.remove(opening));
          opening.advance();
        });
  }

  /** Sends a request on the connection that holds its view. */
  <R extends Message> CompletableFuture<R> continueView(
      RpcConnection connection, Message request, Class<R> replyType) {
    return startOperation(
        future ->
            Futures.handleReply(
                connection.call(request, replyType, context.getConfig().readTimeoutNanos()),
                future::complete,
                failure ->
                    future.completeExceptionally(
                        Failures.fromCode(
                            isNodeFailure(failure) ? ErrorCode.VIEW_EXPIRED : failure.getCode(),
                            failure.getMessage()))));
  }

  /**
   * Closes a view after its requests that are still queued on the loop. One that arrived later
   * would open the view again.
   */
  void closeView(RpcConnection connection, long viewId) {
    context.getLoop().execute(() -> connection.push(new CloseView(viewId)));
  }

  private <T> CompletableFuture<T> startOperation(Consumer<CompletableFuture<T>> operation) {
    return context.callOnLoop(
        future -> {
          pendingReplies.add(future);
          Futures.addCallback(future, (_, _) -> pendingReplies.remove(future));
          operation.accept(future);
        });
  }

  private void advanceOpenings() {
    List.copyOf(openings).forEach(ViewOpening::advance);
  }

  private void failPendingReplies() {
    List.copyOf(pendingReplies)
        .forEach(future -> future.completeExceptionally(context.createClosedFailure()));
  }

  private static boolean isNodeFailure(RpcException failure) {
    return switch (failure.getCode()) {
      case UNAVAILABLE,
          TIMEOUT,
          CLOSED,
          NOT_READY,
          NOT_LEADER,
          NO_QUORUM,
          OVERLOADED,
          VIEW_EXPIRED ->
          true;
      default -> false;
    };
  }

  private final class ViewOpening<R extends Message> {
    private final long viewId;
    private final boolean isTransaction;
    private final Message request;
    private final Class<R> replyType;
    private final ToLongFunction<R> revisionGetter;
    private final CompletableFuture<OpenedView<R>> future;
    private final long startNanos = context.getNanoTime();
    private final long deadlineNanos = startNanos + context.getConfig().readTimeoutNanos();
    private final List<NodeLink> pendingLinks = new ArrayList<>();
    private long hedgeNanos;
    private @Nullable RpcException lastFailure;

    ViewOpening(
        long viewId,
        boolean isTransaction,
        Message request,
        Class<R> replyType,
        ToLongFunction<R> revisionGetter,
        CompletableFuture<OpenedView<R>> future) {
      this.viewId = viewId;
      this.isTransaction = isTransaction;
      this.request = request;
      this.replyType = replyType;
      this.revisionGetter = revisionGetter;
      this.future = future;
    }

    void advance() {
      delayMonitor.recordWait();
      delayMonitor.recordRead(context.getNanoTime() - startNanos);
      RevmirrorException mismatch = cluster.findHistoryMismatch();
      if (mismatch != null) {
        future.completeExceptionally(mismatch);
      } else if (isTransaction && isQuorumLost()) {
        future.completeExceptionally(cluster.createNoQuorumFailure());
      } else if (context.hasPassed(deadlineNanos)) {
        future.completeExceptionally(createTimeoutFailure());
      } else if (pendingLinks.isEmpty() || (context.hasPassed(hedgeNanos) && !detectSlowLink())) {
        pendingLinks.forEach(NodeLink::markSuspected);
        cluster.rankNodes(seed).stream()
            .filter(link -> !pendingLinks.contains(link))
            .findFirst()
            .ifPresent(this::sendRequest);
      }
    }

    /**
     * Returns whether a reply is arriving over a slow link of this client, which a further copy
     * would have to share. One slow transfer may be the node's fault, so it takes two at first.
     */
    private boolean detectSlowLink() {
      long transferCount =
          pendingLinks.stream().filter(link -> link.isReceivingMessage(HEDGE_DELAY_NANOS)).count();
      if (transferCount < (context.hasPassed(slowLinkEndNanos) ? 2 : 1)) {
        return false;
      }
      slowLinkEndNanos = context.getNanoTime() + SLOW_LINK_NANOS;
      return true;
    }

    /** A wait as long as a failover counts too, because a leader steps down only after a delay. */
    private boolean isQuorumLost() {
      return cluster.isQuorumLost()
          || (cluster.getLeader() == null
              && context.hasPassed(startNanos + ClusterConnections.MAX_FAILOVER_NANOS)
              && pendingLinks.stream()
                  .noneMatch(link -> link.isReceivingMessage(HEDGE_DELAY_NANOS)));
    }

    private RevmirrorException createTimeoutFailure() {
      if (cluster.getLeader() == null) {
        return cluster.createNoQuorumFailure();
      }
      return lastFailure != null && lastFailure.getCode() == ErrorCode.OVERLOADED
          ? Failures.fromRpc(lastFailure)
          : Failures.fromCode(ErrorCode.TIMEOUT, "no node answered within the read timeout");
    }

    private void sendRequest(NodeLink link) {
      RpcConnection connection = link.getConnection();
      link.markViewSource();
      pendingLinks.add(link);
      long sentNanos = context.getNanoTime();
      hedgeNanos = sentNanos + HEDGE_DELAY_NANOS;
      LongPredicate readCheck = cluster.createReadCheck(connection);
      Futures.handleReply(
          connection.call(request, replyType, context.getConfig().readTimeoutNanos()),
          reply -> {
            pendingLinks.remove(link);
            delayMonitor.recordRead(context.getNanoTime() - sentNanos);
            if (future.isDone()
                || !readCheck.test(revisionGetter.applyAsLong(reply))
                || !future.complete(new OpenedView<>(connection, reply, sentNanos))) {
              connection.push(new CloseView(viewId));
            }
          },
          failure -> {
            connection.push(new CloseView(viewId));
            pendingLinks.remove(link);
            if (isNodeFailure(failure)) {
              lastFailure = failure;
              link.markSuspected();
            } else {
              future.completeExceptionally(cluster.exposeFailure(connection, failure));
            }
          });
    }
  }
}
