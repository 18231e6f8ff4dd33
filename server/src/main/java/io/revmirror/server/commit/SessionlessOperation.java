package io.revmirror.server.commit;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.server.decision.Decision;
import io.revmirror.server.decision.WriteOperation;
import io.revmirror.server.retrylock.LockWait;
import io.revmirror.server.retrylock.RetryLockManager;
import io.revmirror.server.validation.ChangeSet;
import org.jspecify.annotations.Nullable;

/**
 * The base of every write that is no {@link CommitOperation}. It yields to retry locks, and a
 * subclass chooses only for how long.
 */
abstract class SessionlessOperation implements WriteOperation {
  private final RetryLockManager retryLocks;

  /** That of the pending decision, once a lock may have covered its changes. */
  private @Nullable LockWait lockWait;

  SessionlessOperation(RetryLockManager retryLocks) {
    this.retryLocks = retryLocks;
  }

  abstract LockWait createLockWait();

  /** Receives each decision that is not a postponement. */
  abstract void onFinalDecision(Decision decision);

  /** Returns true if other operations have taken over {@code changes}, and wait in its place. */
  boolean tryDelegateLockedChanges(ChangeSet changes) {
    return false;
  }

  @Override
  public final boolean tryAwaitRetryLock(ChangeSet changes) {
    if (!retryLocks.mayDeferWrite(changes)) {
      return false;
    }
    if (lockWait == null) {
      lockWait = createLockWait();
    }
    return tryDelegateLockedChanges(changes) || retryLocks.tryDeferWrite(changes, this, lockWait);
  }

  @Override
  public final void onDecided(Decision decision) {
    if (decision instanceof Decision.Postponed) {
      return;
    }
    if (lockWait != null) {
      lockWait.cancelTimer();
      lockWait = null;
    }
    onFinalDecision(decision);
  }

  @Override
  public final TransactionId getTransactionId() {
    return TransactionId.NONE;
  }

  @Override
  public final long getClientLatencyNanos() {
    return 0;
  }
}
