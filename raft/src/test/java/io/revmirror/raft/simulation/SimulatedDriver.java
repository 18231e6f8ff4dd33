package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.message.OutboundMessage;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One process: a consensus core, its driver, and a state machine that hashes the entries. */
public final class SimulatedDriver {
  private static final long TICK_MILLIS = 10;

  final RaftNode raft;
  private final Cluster cluster;
  private final SimulatedNode node;
  private final SimulatedStorage storage;
  private final List<Runnable> suspendedActions = new ArrayList<>();
  private long appliedIndex;
  private long stateHash;
  private RaftOutput.ReadIndex lastReadIndex;
  private boolean drainScheduled;
  private boolean syncing;
  private boolean downloading;

  SimulatedDriver(Cluster cluster, SimulatedNode node) {
    this.cluster = cluster;
    this.node = node;
    this.storage = node.storage;
    raft =
        new RaftNode(
            cluster.createConfig(node.getId()),
            storage.disk.recoverState(storage.marker),
            cluster.random,
            getNowNanos(),
            node.minLogTerm);
    raft.setCommitHint(storage.disk.commitHint);
    restoreStateMachine(storage.disk.checkpoint);
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  long getStateHash() {
    return stateHash;
  }

  /** Returns the latest confirmed read of this process, or null. */
  public RaftOutput.ReadIndex getLastReadIndex() {
    return lastReadIndex;
  }

  /** Proposes a random command and returns its index. */
  public long proposeCommand() {
    byte[] payload = new byte[8 + cluster.random.nextInt(200)];
    cluster.random.nextBytes(payload);
    scheduleDrain();
    return raft.propose(payload);
  }

  public void requestRead() {
    long readId = raft.requestRead();
    cluster.getInvariants(node).forEach(invariant -> invariant.onReadRequested(node, readId));
    scheduleDrain();
  }

  /** Checkpoints the applied state and compacts all but {@code retainedCount} entries before it. */
  public void compactLog(int retainedCount) {
    if (appliedIndex > storage.disk.checkpoint.getIndex()) {
      storage.disk.checkpoint = new Checkpoint(raft.getSnapshotMetadata(appliedIndex), stateHash);
    }
    long index = Math.min(appliedIndex, raft.getDurableIndex()) - retainedCount;
    raft.compactLog(index);
    storage.disk.compactThrough(index);
  }

  /** Runs {@code event} after the delay and any pause, unless this process has crashed. */
  void schedule(long delayMillis, Runnable event) {
    scheduleInProcess(
        delayMillis,
        () -> {
          event.run();
          scheduleDrain();
        });
  }

  private void scheduleInProcess(long delayMillis, Runnable action) {
    cluster.scheduler.schedule(
        delayMillis,
        () -> {
          if (!equals(node.getDriver())) {
            suspendedActions.add(action);
          } else if (node.isResponsive()) {
            action.run();
          } else {
            scheduleInProcess(node.pausedUntilMillis - cluster.getNowMillis(), action);
          }
        });
  }

  /** Continues a process whose host was out of service. */
  void resumeActions() {
    suspendedActions.forEach(action -> scheduleInProcess(0, action));
    suspendedActions.clear();
  }

  void startTicking() {
    schedule(
        TICK_MILLIS,
        () -> {
          raft.tick(getNowNanos());
          startTicking();
        });
  }

  private long getNowNanos() {
    return TimeUnit.MILLISECONDS.toNanos(cluster.getNowMillis());
  }

  private void scheduleDrain() {
    if (!drainScheduled) {
      drainScheduled = true;
      scheduleInProcess(cluster.random.nextInt(2), this::drainOutput);
    }
  }

  private void drainOutput() {
    drainScheduled = false;
    RaftOutput output = raft.drainOutput();
    output.committedEntries().forEach(this::applyEntry);
    if (output.write() != null) {
      storage.submitWrite(output.write());
    }
    startSync();
    if (output.readIndex() != null) {
      lastReadIndex = output.readIndex();
    }
    output.logReads().forEach(this::startLogRead);
    if (output.requiredSnapshotIndex() > 0 && !downloading) {
      startDownload(output.requiredSnapshotIndex());
    }
    node.updateDataLoss();
    cluster.getInvariants(node).forEach(invariant -> invariant.checkOutput(node, output));
    for (OutboundMessage outbound : output.messages()) {
      cluster
          .getNetwork()
          .send(
              new SimulatedNetwork.Packet(
                  node.getId(), outbound.recipientId(), outbound.message()));
    }
    if (raft.hasCommittedEntries()) {
      scheduleDrain();
    }
  }

  private void applyEntry(LogEntry entry) {
    Invariant.require(
        entry.index() == appliedIndex + 1,
        "delivery skipped an index (index, appliedIndex)",
        entry.index(),
        appliedIndex);
    appliedIndex++;
    storage.disk.commitHint = entry.getPosition();
    stateHash = (stateHash * 31 + entry.term()) * 31 + Arrays.hashCode(entry.payload());
    cluster.getInvariants(node).forEach(invariant -> invariant.checkApplied(node, entry));
  }

  private void startSync() {
    int stepCount = storage.getPendingStepCount();
    if (stepCount > 0 && !syncing) {
      syncing = true;
      schedule(
          node.syncMillis,
          () -> {
            syncing = false;
            raft.onPersisted(storage.executeSteps(stepCount));
          });
    }
  }

  private void startLogRead(LogRead read) {
    List<LogEntry> entries = storage.disk.readEntries(read, 1 + cluster.random.nextInt(4));
    schedule(node.readMillis + cluster.drawDelayMillis(4), () -> raft.onLogRead(read, entries));
  }

  private void startDownload(long minimumIndex) {
    Checkpoint checkpoint = cluster.drawNode().storage.disk.checkpoint;
    if (checkpoint.getIndex() >= minimumIndex) {
      downloading = true;
      schedule(cluster.drawDelayMillis(11), () -> saveDownload(checkpoint));
    }
  }

  private void saveDownload(Checkpoint checkpoint) {
    if (checkpoint.getIndex() > storage.disk.checkpoint.getIndex()) {
      storage.disk.checkpoint = checkpoint;
    }
    schedule(
        cluster.drawDelayMillis(8),
        () -> {
          downloading = false;
          if (raft.installSnapshot(checkpoint.metadata())) {
            restoreStateMachine(checkpoint);
          }
        });
  }

  private void restoreStateMachine(Checkpoint checkpoint) {
    appliedIndex = checkpoint.getIndex();
    stateHash = checkpoint.stateHash();
  }
}
