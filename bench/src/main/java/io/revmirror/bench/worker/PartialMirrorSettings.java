package io.revmirror.bench.worker;

import java.util.List;

/**
 * The partial mirrors of a run.
 *
 * @param mirrorCount their number in all processes together
 * @param keyspaceCounts the numbers of keyspaces, which the mirrors take in turn
 * @param readRate reads a second in each
 * @param transactionRate transactions a second in each
 */
public record PartialMirrorSettings(
    int mirrorCount, List<Integer> keyspaceCounts, double readRate, double transactionRate) {
  int getKeyspaceCount(int mirrorIndex) {
    return keyspaceCounts.get(mirrorIndex % keyspaceCounts.size());
  }
}
