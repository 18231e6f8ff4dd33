package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.propagation.MinRevisionReport;
import io.revmirror.protocol.propagation.MinRevisionRequest;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.stream.StreamDemand;
import io.revmirror.server.consensus.RaftHandle;
import io.revmirror.server.propagation.MinRevisionChannel;
import io.revmirror.server.propagation.ReadPermits;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records the permits of one connection's probes, and describes the client to operators.
 * Thread-safe.
 */
final class ProbeTracker implements MinRevisionChannel {
  private static final int MAX_LABEL_LENGTH = 100;

  private record ReceivedProbe(Probe probe, long nodeRevision, long timeNanos) {}

  private final RaftHandle raft;
  private final ReadPermits permits;
  private final Connection connection;
  private final Consumer<StreamDemand> demandHandler;
  private final String clientName;
  private final Endpoint address;
  private volatile @Nullable ReceivedProbe lastProbe;

  /** {@code demandHandler} runs on the loop of {@code connection}, and flushes its stream. */
  ProbeTracker(
      StoreService store,
      Connection connection,
      String clientName,
      Consumer<StreamDemand> demandHandler) {
    this.raft = store.getRaft();
    this.permits = store.getPropagation().getPermits();
    this.connection = connection;
    this.demandHandler = demandHandler;
    this.clientName = truncateLabel(clientName);
    this.address = connection.getRemoteEndpoint();
  }

  @Override
  public void requestMinRevision(long revision) {
    connection
        .getEventLoop()
        .execute(
            () -> {
              demandHandler.accept(new StreamDemand(revision, 0));
              connection.send(Connection.PUSH_REQUEST_ID, new MinRevisionRequest(revision));
            });
  }

  void recordReport(MinRevisionReport report) {
    permits.recordReport(this, connection.getIdentity().name(), report);
  }

  void recordDisconnection() {
    permits.removeChannel(this);
  }

  void recordProbe(Probe probe) {
    if (!probe.state().equals(Probe.WATCHING)) {
      permits.recordProbe(this);
    }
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
