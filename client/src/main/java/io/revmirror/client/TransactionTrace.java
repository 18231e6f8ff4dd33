package io.revmirror.client;

import io.revmirror.protocol.trace.ProcessActivity;
import io.revmirror.protocol.trace.TraceStage;
import java.time.Duration;
import java.util.Map;

/**
 * Where one committed transaction spent its time.
 *
 * @param durationsByStage every stage, summed over the attempts
 * @param mirrorActivity what this process did meanwhile
 * @param leaderActivity what the leader did meanwhile, and up to 10 ms before
 * @param sourceActivity the same for the node that the mirror streams from
 * @param isDuringCheckpoint whether either node was writing a checkpoint
 */
public record TransactionTrace(
    Duration latency,
    int attemptCount,
    Map<TraceStage, Duration> durationsByStage,
    ProcessActivity mirrorActivity,
    ProcessActivity leaderActivity,
    ProcessActivity sourceActivity,
    boolean isDuringCheckpoint) {}
