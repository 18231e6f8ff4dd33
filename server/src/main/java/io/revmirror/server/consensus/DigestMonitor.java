package io.revmirror.server.consensus;

import io.revmirror.protocol.cluster.PeerHeartbeat;
import io.revmirror.raft.model.Membership;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this replica's digest with those that peers report for the same log index.
 *
 * <p>A difference means a defect or a memory fault on one side. A node that differs from a majority
 * of the voters is the faulty one and stops. Any other difference is only reported.
 */
public final class DigestMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DigestMonitor.class);
  private static final int RETAINED_DIGEST_COUNT = 1 << 12;

  private final int nodeId;
  private final long[] digests = new long[RETAINED_DIGEST_COUNT];
  private final SortedMap<Integer, PeerHeartbeat> pendingReports = new TreeMap<>();
  private final NavigableSet<Integer> divergentNodeIds = new TreeSet<>();
  private long firstIndex;
  private long lastIndex;

  DigestMonitor(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns the peers whose last comparable digest differed. */
  public List<Integer> getDivergentNodeIds() {
    return List.copyOf(divergentNodeIds);
  }

  void restartAt(long appliedIndex, long digest) {
    firstIndex = appliedIndex;
    recordDigest(appliedIndex, digest);
  }

  void recordDigest(long appliedIndex, long digest) {
    lastIndex = appliedIndex;
    firstIndex = Math.max(firstIndex, appliedIndex - RETAINED_DIGEST_COUNT + 1);
    digests[getSlot(appliedIndex)] = digest;
  }

  PeerHeartbeat createHeartbeat() {
    return new PeerHeartbeat(lastIndex, digests[getSlot(lastIndex)]);
  }

  /**
   * Keeps the oldest report that is still ahead of this node, so that a lagging node reaches it.
   */
  void onHeartbeat(int peerId, PeerHeartbeat heartbeat) {
    pendingReports.putIfAbsent(peerId, heartbeat);
  }

  /** Throws {@link DigestMismatchException} if this replica differs from a majority. */
  void compareDigests(Membership membership) {
    pendingReports.entrySet().removeIf(report -> tryCompare(report.getKey(), report.getValue()));
    divergentNodeIds.removeIf(id -> membership.findMember(id) == null);
    if (!divergentNodeIds.isEmpty() && membership.hasMajority(divergentNodeIds::contains)) {
      throw new DigestMismatchException(
          "the data of node %d differs from that of nodes %s; restart it with an empty data directory"
              .formatted(nodeId, divergentNodeIds));
    }
  }

  /** Returns false if this node has yet to apply the reported index. */
  private boolean tryCompare(int peerId, PeerHeartbeat report) {
    long index = report.appliedIndex();
    if (index >= firstIndex && index <= lastIndex) {
      if (digests[getSlot(index)] == report.digest()) {
        divergentNodeIds.remove(peerId);
      } else if (divergentNodeIds.add(peerId)) {
        LOGGER.error(
            "Nodes {} and {} have different digests at log index {}", nodeId, peerId, index);
      }
    }
    return index <= lastIndex;
  }

  private static int getSlot(long index) {
    return (int) (index % RETAINED_DIGEST_COUNT);
  }
}
