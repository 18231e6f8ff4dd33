package io.revmirror.server.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.HistoryHashMask;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.stream.Subscribe;
import org.jspecify.annotations.Nullable;

/** Checks that each batch of a subscription continues the subscriber's history. */
final class HistoryCheck {
  private final boolean isReplica;
  private long revision;
  private long historyHash;

  /** Whether {@code historyHash} is still that of a request with a scope. */
  private boolean isHashMasked;

  HistoryCheck(Subscribe request) {
    isReplica = request.isReplica();
    revision = request.revision();
    historyHash = request.historyHash();
    isHashMasked = !request.scope().isAll();
  }

  /** Returns a failure if the subscriber is at {@code headRevision} with another hash. */
  @Nullable Failure checkHead(long headRevision, long headHistoryHash) {
    return revision == headRevision && !hasHash(headHistoryHash) ? createFailure() : null;
  }

  /** Returns a failure, or else moves past {@code batch}. */
  @Nullable Failure checkBatch(ChangeBatch batch) {
    boolean isMismatch =
        isReplica
            ? batch.getBaseRevision() != revision || !hasHash(batch.getBaseHistoryHash())
            : batch.skipsRevisions() && batch.getBaseRevision() != revision;
    if (isMismatch) {
      return createFailure();
    }
    revision = batch.getRevision();
    historyHash = batch.getHistoryHash();
    isHashMasked = false;
    return null;
  }

  private boolean hasHash(long storeHash) {
    return historyHash == (isHashMasked ? HistoryHashMask.maskHash(storeHash) : storeHash);
  }

  private Failure createFailure() {
    return new Failure(
        ErrorCode.HISTORY_MISMATCH,
        "the subscriber's history differs from the store's at revision " + revision);
  }
}
