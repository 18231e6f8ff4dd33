package io.revmirror.client.internal.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.cluster.NodeLink;
import io.revmirror.protocol.read.CatalogReply;
import io.revmirror.protocol.read.CatalogRequest;
import io.revmirror.protocol.read.CloseView;
import io.revmirror.protocol.read.PrefixCatalogReply;
import io.revmirror.protocol.read.PrefixCatalogRequest;
import io.revmirror.protocol.rpc.RpcConnection;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether a cached snapshot of a release before 0.6.0 may be loaded. Those mirrors drop the
 * schemas, the keyspaces and the expiring flag of an index, and the digest covers none of them.
 *
 * <p>The snapshot is usable if a later quorum read finds none of these in the store. The stream
 * then drops any that the snapshot lacks before the mirror serves.
 */
final class LegacyCacheCheck {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** A mirror opens no other view on a node. */
  private static final long VIEW_ID = 1;

  private final ClientContext context;
  private final ClusterConnections cluster;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private LegacyCacheCheck(ClientContext context, ClusterConnections cluster) {
    this.context = context;
    this.cluster = cluster;
  }

  /** The future waits for a majority, and fails if the snapshot is not usable. Thread-safe. */
  static CompletableFuture<Void> checkCatalog(ClientContext context, ClusterConnections cluster) {
    LegacyCacheCheck check = new LegacyCacheCheck(context, cluster);
    context.getLoop().execute(() -> check.requestCatalog(0));
    return check.result;
  }

  private void requestCatalog(int attemptIndex) {
    if (context.isClosed()) {
      result.completeExceptionally(context.createClosedFailure());
      return;
    }
    List<NodeLink> links = cluster.rankNodes(0);
    if (links.isEmpty()) {
      scheduleRetry(attemptIndex);
      return;
    }
    RpcConnection connection = links.get(attemptIndex % links.size()).getConnection();
    Futures.handleReply(
        exceedsFormatOf050(connection),
        isExceeded -> {
          if (isExceeded) {
            result.completeExceptionally(
                new IOException(
                    "a release before 0.6.0 wrote it, and omitted the store's schemas, keyspaces"
                        + " and expiring indexes"));
          } else {
            result.complete(null);
          }
        },
        failure -> {
          if (Failures.isAccessDenied(failure.getCode())) {
            result.completeExceptionally(failure);
          } else {
            scheduleRetry(attemptIndex);
          }
        });
  }

  private void scheduleRetry(int attemptIndex) {
    context.getLoop().schedule(RETRY_DELAY_NANOS, () -> requestCatalog(attemptIndex + 1));
  }

  private CompletableFuture<Boolean> exceedsFormatOf050(RpcConnection connection) {
    long timeoutNanos = context.getConfig().readTimeoutNanos();
    return connection
        .call(new CatalogRequest(VIEW_ID, List.of()), CatalogReply.class, timeoutNanos)
        .thenCompose(
            indexes ->
                connection
                    .call(new PrefixCatalogRequest(VIEW_ID), PrefixCatalogReply.class, timeoutNanos)
                    .thenApply(
                        prefixes ->
                            indexes.catalog().exceedsFormatOf050()
                                || !prefixes.entries().isEmpty()))
        .whenComplete((_, _) -> connection.push(new CloseView(VIEW_ID)));
  }
}
