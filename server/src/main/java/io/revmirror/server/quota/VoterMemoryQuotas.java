package io.revmirror.server.quota;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.cluster.QuotaDetails.MemoryQuota;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.disk.DataDirectory;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The last known memory quota of each voter. That of a voter which is down must outlive restarts
 * and replacements of the others, so nodes save the quotas and relay them to each other.
 */
final class VoterMemoryQuotas {
  private static final String FILE_NAME = "memory-quotas";

  private final SortedMap<Integer, Long> quotasByNode = new TreeMap<>();

  /** Returns the saved quotas, or none if the file is absent or damaged. Blocks. */
  static List<MemoryQuota> readFile(DataDirectory directory) throws IOException {
    ByteReader reader = directory.readState(FILE_NAME);
    return reader == null ? List.of() : reader.readList(MemoryQuota::readFrom);
  }

  /** Blocks. */
  static void writeFile(DataDirectory directory, List<MemoryQuota> quotas) throws IOException {
    directory.writeState(FILE_NAME, new ByteWriter().writeList(quotas, MemoryQuota::writeTo));
  }

  /** Returns whether the lists differ by more than the fluctuation of a derived quota, 1/64. */
  static boolean hasChanged(List<MemoryQuota> saved, List<MemoryQuota> current) {
    return saved.size() != current.size()
        || !current.stream()
            .allMatch(quota -> saved.stream().anyMatch(other -> isSimilar(quota, other)));
  }

  /** Records a quota that its own node has reported. */
  void setQuota(int nodeId, long quotaBytes) {
    quotasByNode.put(nodeId, quotaBytes);
  }

  /** Adds saved or relayed quotas, which may be outdated and so never replace a known one. */
  void addMissingQuotas(List<MemoryQuota> quotas) {
    quotas.forEach(quota -> quotasByNode.putIfAbsent(quota.nodeId(), quota.quotaBytes()));
  }

  void retainVoters(Membership membership) {
    quotasByNode.keySet().removeIf(id -> !membership.isVoter(id));
  }

  SortedMap<Integer, Long> getQuotasByNode() {
    return Collections.unmodifiableSortedMap(quotasByNode);
  }

  List<MemoryQuota> listLimitedQuotas() {
    return quotasByNode.entrySet().stream()
        .filter(quota -> quota.getValue() < Quotas.UNLIMITED_BYTES)
        .map(quota -> new MemoryQuota(quota.getKey(), quota.getValue()))
        .toList();
  }

  private static boolean isSimilar(MemoryQuota first, MemoryQuota second) {
    return first.nodeId() == second.nodeId()
        && Math.abs(first.quotaBytes() - second.quotaBytes()) <= first.quotaBytes() / 64;
  }
}
