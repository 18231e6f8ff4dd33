package io.revmirror.systemtests.faults.inject;

import io.revmirror.systemtests.faults.testbed.ChildProcess;
import io.revmirror.systemtests.faults.testbed.ProxyNetwork;
import io.revmirror.systemtests.faults.testbed.WorkerProcess;
import io.revmirror.systemtests.faults.worker.WorkerCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Faults of mirrors and direct writers. */
final class ClientFaults {
  private static final Duration REQUEST_BACKLOG_TIME = Duration.ofMillis(200);

  private ClientFaults() {}

  static void killClient(FaultContext fault) throws IOException {
    WorkerProcess worker = fault.getWorker();
    worker.getProcess().kill();
    fault.fleet().getInspector().resolveRecentAttempts(worker);
    worker.start();
  }

  /** A mirror with a cache directory saves its copy, and restarts from it. */
  static void restartClient(FaultContext fault) throws IOException {
    fault.getWorker().shutDown();
    fault.getWorker().start();
  }

  /** The wall clock also loses the time of the pause, so it cannot reveal the staleness. */
  static void pauseClient(FaultContext fault) throws IOException, InterruptedException {
    ChildProcess process = fault.getWorker().getProcess();
    process.pause();
    process.setClockOffset(Duration.ofSeconds(-3));
    fault.sleepPastStalenessBound();
    process.resume();
    fault.getWorker().executeCommand(WorkerCommand.PROVE_PROGRESS);
    process.setClockOffset(Duration.ZERO);
  }

  static void isolateClient(FaultContext fault) throws IOException, InterruptedException {
    fault.healAfterDelay(fault.isolateProcesses(Set.of(fault.getWorker().getName())));
  }

  static void loseReplies(FaultContext fault) throws IOException, InterruptedException {
    ProxyNetwork.Partition partition = fault.blockInput(fault.getWorker().getName());
    fault.sleepRandomTime();
    fault.getNetwork().resetConnections(partition);
    fault.getNetwork().removePartition(partition);
  }

  /** Delivers commit requests after another process has resolved them as not committed. */
  static void delayRequests(FaultContext fault) throws IOException, InterruptedException {
    ProxyNetwork.Partition partition = fault.blockOutput(fault.getWorker().getName());
    Thread.sleep(REQUEST_BACKLOG_TIME);
    fault.fleet().getInspector().resolveRecentAttempts(fault.getWorker());
    fault.sleepRandomTime();
    fault.getNetwork().removePartition(partition);
  }

  static void killBeforeReply(FaultContext fault) throws IOException, InterruptedException {
    WorkerProcess worker = fault.getWorker();
    ProxyNetwork.Partition partition = fault.blockInput(worker.getName());

    Thread.sleep(REQUEST_BACKLOG_TIME);
    killClient(fault);
    fault.healPartition(partition);
  }

  /** Compacts what all mirrors but one have missed, so that they reload together. */
  static void compactBehindMirrors(FaultContext fault) throws IOException, InterruptedException {
    List<WorkerProcess> mirrors =
        fault.workers().stream().filter(WorkerProcess::isMirror).skip(1).toList();
    ProxyNetwork.Partition partition =
        fault.isolateProcesses(
            mirrors.stream().map(WorkerProcess::getName).collect(Collectors.toSet()));
    mirrors.getFirst().getProcess().pause();
    Thread.sleep(REQUEST_BACKLOG_TIME);
    fault.cluster().compactHistory();
    fault.getNetwork().resetConnections(partition);
    fault.getNetwork().removePartition(partition);
    mirrors.getFirst().getProcess().resume();
  }
}
