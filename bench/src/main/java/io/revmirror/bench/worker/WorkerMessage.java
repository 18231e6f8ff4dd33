package io.revmirror.bench.worker;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.revmirror.bench.check.ContentDigests;
import io.revmirror.bench.echo.CommitFloor;
import java.util.List;

/**
 * The messages between the coordinator and a worker. The worker sends {@link Hello}, then answers
 * each request with one reply or with {@link Failed}. Messages hold parameters and results only: no
 * command or path, and no class name but that of a {@link Workload}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface WorkerMessage
    permits WorkerMessage.Hello,
        WorkerMessage.Setup,
        WorkerMessage.ClockTime,
        WorkerMessage.RunPhase,
        WorkerMessage.CollectResult,
        WorkerMessage.MeasureFloor,
        WorkerMessage.Floor,
        WorkerMessage.ReadContent,
        WorkerMessage.Content,
        WorkerMessage.GetSourceNode,
        WorkerMessage.SourceNode,
        WorkerMessage.CloseClient,
        WorkerMessage.Done,
        WorkerMessage.Failed,
        WorkerResult {
  /** Identifies a worker; {@code launchId} is common to those that one process started. */
  record Hello(long pid, long launchId, String clientLibrary) implements WorkerMessage {}

  /**
   * Assigns a role and opens its client; answered by {@link Done}.
   *
   * @param roleIndex the zero-based index of the worker among those of its role
   * @param roleCount the number of workers of its role
   */
  record Setup(
      WorkerRole role,
      int roleIndex,
      int roleCount,
      boolean hasCacheDirectory,
      TargetName target,
      String endpoints,
      String echoEndpoints,
      long seed,
      int recordCount,
      PartialMirrorSettings partialMirrors)
      implements WorkerMessage {}

  /** Carries the sender's {@link System#nanoTime}; answered by the same message type. */
  record ClockTime(long nanoTime) implements WorkerMessage {}

  /** Runs a phase; answered by {@link Done} when every commit has an outcome. */
  record RunPhase(Phase phase, List<Workload> workloads) implements WorkerMessage {}

  /** Answered by a {@link WorkerResult} once the worker's mirror has {@code storeRevision}. */
  record CollectResult(long storeRevision) implements WorkerMessage {}

  /** Times the idle echo; answered by {@link Floor}. */
  record MeasureFloor() implements WorkerMessage {}

  /** The floor as one worker measured it. */
  record Floor(CommitFloor floor) implements WorkerMessage {}

  /** Reads the worker's whole copy; answered by {@link Content}. */
  record ReadContent() implements WorkerMessage {}

  /** The content of one worker's copy. */
  record Content(ContentDigests digests) implements WorkerMessage {}

  /** Answered by {@link SourceNode}. */
  record GetSourceNode() implements WorkerMessage {}

  /** The node that the worker's mirror follows, or 0 if there is none. */
  record SourceNode(int nodeId) implements WorkerMessage {}

  /** Closes the client, as an application does before it exits; answered by {@link Done}. */
  record CloseClient() implements WorkerMessage {}

  /** Acknowledges a request. */
  record Done() implements WorkerMessage {}

  /** Reports why a request failed. */
  record Failed(String description) implements WorkerMessage {}
}
