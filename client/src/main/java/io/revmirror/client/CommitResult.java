package io.revmirror.client;

import io.revmirror.engine.model.TransactionId;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The result of a transaction that succeeded.
 *
 * @param value what the last run of the body returned
 * @param revision the revision of the commit or, if it wrote nothing, the one it was valid at
 * @param transactionId the id of the last attempt; {@link TransactionId#NONE} if nothing was sent
 * @param attemptCount how many times the body ran
 * @param deletedCount how many existing rows the commit deleted. It is empty if the leader's reply
 *     was lost, as in a failover, and the client had to resolve the outcome.
 */
public record CommitResult<T extends @Nullable Object>(
    T value,
    long revision,
    TransactionId transactionId,
    int attemptCount,
    OptionalInt deletedCount) {
  /** Creates the result of a transaction that deleted no row. */
  public CommitResult(T value, long revision, TransactionId transactionId, int attemptCount) {
    this(value, revision, transactionId, attemptCount, OptionalInt.of(0));
  }
}
