package io.revmirror.etcd.call;

import io.revmirror.engine.EngineView;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the answers that a node gives from its own copy from going backward. Thread-safe.
 *
 * <p>The copy is behind an earlier answer while the node replays its log after a start, and when it
 * has relayed the reply to a write that it has yet to apply. A local answer then waits as a
 * linearizable read does.
 */
public final class MonotonicRevision {
  private final StoreService store;
  private final AtomicLong maxWriteRevision = new AtomicLong();

  private final AtomicLong maxCompactRevision = new AtomicLong();

  public MonotonicRevision(StoreService store) {
    this.store = store;
  }

  /** Call it before replying to a write. */
  public void recordWrite(long revision) {
    maxWriteRevision.accumulateAndGet(revision, Math::max);
  }

  /** Call it before replying to a compaction, which has no revision of its own to wait for. */
  public void recordCompaction(long compactRevision) {
    maxCompactRevision.accumulateAndGet(compactRevision, Math::max);
  }

  /**
   * Returns the revision below which history is refused, including each compaction that this node
   * has confirmed.
   */
  public long getCompactRevision() {
    return Math.max(store.getCompactRevision(), maxCompactRevision.get());
  }

  /** Yields the revision of the feed once it is not below any that this node has reported. */
  public CompletableFuture<Long> getLocalRevision() {
    return store.hasCaughtUp() && store.getFeed().getRevision() >= maxWriteRevision.get()
        ? CompletableFuture.completedFuture(store.getFeed().getRevision())
        : getLinearizableRevision();
  }

  /**
   * Yields the revision of the feed once it includes every commit acknowledged before this call.
   */
  public CompletableFuture<Long> getLinearizableRevision() {
    return store
        .openLinearizableView()
        .thenAccept(EngineView::close)
        .thenApply(_ -> store.getFeed().getRevision());
  }

  /**
   * Like {@link #getLocalRevision}, before rows are sent to {@code identity}. A node that may lack
   * the revocation of a certificate first catches up with a majority.
   */
  public CompletableFuture<Long> getRevisionForRows(Identity identity) {
    return store.findRowRefusal(identity) == null ? getLocalRevision() : getLinearizableRevision();
  }

  /** Opens a view at or above {@link #getRevisionForRows}. The caller closes it. */
  public CompletableFuture<EngineView> openLocalView(Identity identity) {
    return getRevisionForRows(identity)
        .thenCompose(
            revision -> store.waitForRevision(revision).thenApply(_ -> openView(revision)));
  }

  private EngineView openView(long minRevision) {
    EngineView view = store.openLocalView();
    if (view.getRevision() < minRevision) {
      view.close();
      throw new CommitException(
          ErrorCode.NOT_READY,
          "node " + store.getNodeId() + " has not published revision " + minRevision);
    }
    return view;
  }
}
