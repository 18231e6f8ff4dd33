package io.revmirror.client.internal.read;

import io.revmirror.client.internal.trace.TraceRecorder;
import java.util.concurrent.CompletableFuture;

/** Where a client's views come from: its own replica or the store nodes. Thread-safe. */
public interface ReadBackend {

  /** Returns the highest revision that this process has read or committed. */
  long getMinReadRevision();

  void raiseMinReadRevision(long revision);

  /** Throws if a caller's {@code minRevision} may be that of a commit which the store has lost. */
  void requireKeptRevision(long minRevision);

  /** Returns whether the backend serves views, but none at {@code revision} yet. */
  boolean isBehind(long revision);

  /**
   * Completes once the backend is not behind the committed {@code revision}, or at the read
   * timeout. It never fails: after a timeout, {@link #openView} does.
   */
  CompletableFuture<?> waitForRevision(long revision);

  /** Like {@link #waitForRevision}, for a commit of this client's session {@code sessionId}. */
  default CompletableFuture<?> waitForOwnCommit(long revision, long sessionId) {
    return waitForRevision(revision);
  }

  /**
   * Like {@link #waitForRevision}, but {@code revision} may be uncommitted, so a leader change also
   * ends the wait.
   */
  default CompletableFuture<?> waitForPendingRevision(long revision) {
    return waitForRevision(revision);
  }

  /**
   * Makes the later reads of this process include the committed {@code revision}, which a call is
   * about to reveal (P5, P6). The minimum revision rises only after the wait for this backend, so
   * other readers are delayed only if that has timed out. It never fails.
   *
   * @param ownSessionId the session whose commit has that revision, or 0
   */
  default CompletableFuture<?> makeVisible(long revision, long ownSessionId) {
    return waitForOwnCommit(revision, ownSessionId).thenRun(() -> raiseMinReadRevision(revision));
  }

  /** Completes once new views include every commit saved before this call, or fails. */
  CompletableFuture<?> waitUntilFresh();

  /**
   * Opens a view at {@code minRevision} or later, or throws. It does not wait for the store.
   *
   * @param requestedRevision the caller's own minimum, for {@link #requireKeptRevision}, or 0
   */
  SourceView openView(long minRevision, long requestedRevision);

  /**
   * Like {@link #openView}, for the body of a transaction. Such a view never waits for a lost
   * majority, because the transaction would then be a queued write (P9).
   */
  default SourceView openTransactionView(long minRevision, long requestedRevision) {
    return openView(minRevision, requestedRevision);
  }

  /** Returns whether {@link #openView} would now make its thread yield to the event loop. */
  default boolean isYieldNeeded() {
    return false;
  }

  /** Returns the recorder of a transaction that began at {@code startNanos}. */
  default TraceRecorder beginTrace(long startNanos) {
    return TraceRecorder.NONE;
  }

  /** Returns whether views are on store nodes: they are always fresh, and reads block. */
  boolean hasBlockingViews();
}
