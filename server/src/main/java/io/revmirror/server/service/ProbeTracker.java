package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.read.Probe;
import io.revmirror.server.consensus.RaftHandle;
import org.jspecify.annotations.Nullable;

/** Describes a client to operators, from its last probe. Thread-safe. */
final class ProbeTracker {
  private static final int MAX_LABEL_LENGTH = 100;

  private record ReceivedProbe(Probe probe, long nodeRevision, long timeNanos) {}

  private final RaftHandle raft;
  private final String clientName;
  private final Endpoint address;
  private volatile @Nullable ReceivedProbe lastProbe;

  ProbeTracker(RaftHandle raft, String clientName, Endpoint address) {
    this.raft = raft;
    this.clientName = truncateLabel(clientName);
    this.address = address;
  }

  void recordProbe(Probe probe) {
    Probe boundedProbe =
        new Probe(
            probe.appliedRevision(),
            truncateLabel(probe.state()),
            probe.loadedBytes(),
            probe.totalBytes(),
            probe.mirrorId());
    lastProbe =
        new ReceivedProbe(
            boundedProbe, raft.getEngine().getRevision(), raft.getContext().getNanoTime());
  }

  /**
   * Returns null unless the client streams from this node or still probes it; mirrors also send
   * single probes to other nodes.
   */
  @Nullable MirrorStatus getMirrorStatus(boolean isStreaming) {
    ReceivedProbe received = lastProbe;
    if (received == null) {
      return null;
    }
    Probe probe = received.probe();
    MirrorStatus status =
        new MirrorStatus(
            clientName,
            address,
            isStreaming,
            probe.state(),
            probe.appliedRevision(),
            Math.max(0, received.nodeRevision() - probe.appliedRevision()),
            NANOSECONDS.toMillis(raft.getContext().getNanoTime() - received.timeNanos()),
            probe.loadedBytes(),
            probe.totalBytes(),
            probe.mirrorId());
    return isStreaming || !status.hasExpired()
        ? status.evaluateAt(raft.getEngine().getRevision())
        : null;
  }

  private static String truncateLabel(String label) {
    return label.substring(0, Math.min(label.length(), MAX_LABEL_LENGTH));
  }
}
