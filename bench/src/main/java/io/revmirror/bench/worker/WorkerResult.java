package io.revmirror.bench.worker;

import io.revmirror.bench.check.Violations;
import io.revmirror.bench.system.Processes;
import java.util.List;
import java.util.Map;

/**
 * What one worker recorded in one phase.
 *
 * @param roleIndex equal for a process that was restarted and for its successor
 * @param commits the samples of each {@link CommitSeries}, by name
 * @param values the measurements of {@link PhaseRecorder#putValues}, by name
 * @param violations the wrong answers that the worker detected by itself
 * @param hostName the {@code --host-name} of the worker's machine, or else its address
 */
public record WorkerResult(
    WorkerRole role,
    int roleIndex,
    String hostName,
    Map<String, CommitSamples> commits,
    Map<String, long[]> values,
    List<byte[]> historyChunks,
    Violations.Summary violations,
    long reloadCount,
    CpuUsage cpuUsage,
    Processes.ResidentMemory memory)
    implements WorkerMessage {}
