package io.revmirror.client.internal.commit;

import io.revmirror.engine.model.TransactionId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt, as a transaction hands it to the {@link CommitSender}.
 *
 * @param callResult completes when the application receives the result of the transaction
 * @param revisionCheck throws if the cluster that will receive the attempt lacks its minimum
 *     revision
 * @param idAnnouncer if not null, receives the transaction id; nothing is sent until its future has
 *     succeeded
 */
public record CommitSubmission(
    CommitPayload payload,
    long grantToken,
    long deadlineNanos,
    TransactionSlots slots,
    TransactionFuture<?> callResult,
    Runnable revisionCheck,
    @Nullable Function<TransactionId, CompletableFuture<?>> idAnnouncer) {}
