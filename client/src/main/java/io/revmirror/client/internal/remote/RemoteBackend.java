package io.revmirror.client.internal.remote;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.read.ReadBackend;
import io.revmirror.client.internal.read.SourceView;
import io.revmirror.client.internal.read.StalenessBound;
import io.revmirror.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Opens every view on a store node, at a revision that a quorum confirms. It is never behind. */
public final class RemoteBackend implements ReadBackend {
  private final ClientContext context;
  private final ClusterConnections cluster;
  private final ReadRouter router;
  private final AtomicLong lastViewId = new AtomicLong();

  public RemoteBackend(ClientContext context, ClusterConnections cluster) {
    this.context = context;
    this.cluster = cluster;
    this.router = new ReadRouter(context, cluster);
  }

  @Override
  public long getMinReadRevision() {
    return cluster.getMinReadRevision();
  }

  @Override
  public void raiseMinReadRevision(long revision) {
    cluster.raiseMinReadRevision(revision);
  }

  @Override
  public void requireKeptRevision(long minRevision) {
    cluster.requireKeptRevision(minRevision);
  }

  @Override
  public boolean isBehind(long revision) {
    return false;
  }

  @Override
  public CompletableFuture<?> waitForRevision(long revision) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<?> waitUntilFresh() {
    return CompletableFuture.allOf();
  }

  @Override
  public SourceView openView(long minRevision, long requestedRevision) {
    return createView(minRevision, requestedRevision, /* isTransaction= */ false);
  }

  @Override
  public SourceView openTransactionView(long minRevision, long requestedRevision) {
    return createView(minRevision, requestedRevision, /* isTransaction= */ true);
  }

  @Override
  public boolean hasBlockingViews() {
    return true;
  }

  /**
   * A view older than the bound is still current if the store has no later revision, by a reply
   * that is itself within the bound. Blocks.
   */
  void checkStaleness(long viewRevision, long openedNanos) {
    if (exceedsStalenessBound(openedNanos)) {
      try (RemoteView current = createView(viewRevision, 0, /* isTransaction= */ false)) {
        if (current.getRevision() != viewRevision
            || exceedsStalenessBound(current.getOpenedNanos())) {
          throw StalenessBound.createStaleFailure(viewRevision);
        }
      }
    }
  }

  void requireOrderedRevisions(long createRevision, long modRevision, long viewRevision) {
    cluster.requireOrderedRevisions(createRevision, modRevision, viewRevision);
  }

  /** Receives the revision of a view before any of its data is returned. */
  void acceptRevision(long revision, long minRevision, long requestedRevision) {
    raiseMinReadRevision(revision);
    requireKeptRevision(requestedRevision);
    if (revision < minRevision) {
      throw Failures.fromCode(
          ErrorCode.FUTURE_REVISION,
          "minRevision " + minRevision + " is above the store's revision " + revision);
    }
  }

  private RemoteView createView(long minRevision, long requestedRevision, boolean isTransaction) {
    return new RemoteView(
        this, router, lastViewId.incrementAndGet(), minRevision, requestedRevision, isTransaction);
  }

  private boolean exceedsStalenessBound(long openedNanos) {
    return context.getNanoTime() - openedNanos > StalenessBound.MAX_STALENESS_NANOS;
  }
}
