package io.revmirror.client;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.trace.ProcessActivity;
import io.revmirror.protocol.trace.TraceStage;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/**
 * Where one transaction spent its time.
 *
 * @param transactionId that of the last attempt that got an answer or has an unknown outcome, or
 *     {@link TransactionId#NONE}
 * @param conflictingKey the key or index position of the last conflict, as text
 * @param failure what the call threw
 * @param hasNodeStages if false, {@link TraceStage#NETWORK} includes the stages on the nodes, and
 *     their activity is unknown
 * @param durationsByStage every stage, summed over the attempts
 * @param mirrorActivity what this process did meanwhile, and up to 100 ms before
 * @param leaderActivity what the leader did meanwhile, and up to 10 ms before
 * @param sourceActivity the same for the node that the mirror streams from
 * @param isDuringCheckpoint whether either node was writing a checkpoint
 */
public record TransactionTrace(
    Instant startTime,
    TransactionId transactionId,
    Optional<String> conflictingKey,
    Optional<RevmirrorException> failure,
    Duration latency,
    int attemptCount,
    boolean hasNodeStages,
    Map<TraceStage, Duration> durationsByStage,
    ProcessActivity mirrorActivity,
    ProcessActivity leaderActivity,
    ProcessActivity sourceActivity,
    boolean isDuringCheckpoint) {}
