package io.revmirror.client;

import io.revmirror.engine.model.TransactionId;
import org.jspecify.annotations.Nullable;

/**
 * The result of a transaction that succeeded.
 *
 * @param value what the last run of the body returned
 * @param revision the revision of the commit or, if it changed nothing, the one it was valid at
 * @param transactionId the id of the last attempt; {@link TransactionId#NONE} if nothing was sent
 * @param attemptCount how many times the body ran
 */
public record CommitResult<T extends @Nullable Object>(
    T value, long revision, TransactionId transactionId, int attemptCount) {}
