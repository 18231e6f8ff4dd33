package io.revmirror.bench.worker;

/**
 * The partial mirrors of a run.
 *
 * @param mirrorCount their number in all processes together
 * @param keyspaceCount the number of keyspaces that each holds
 * @param readRate reads a second in each
 * @param transactionRate transactions a second in each
 */
public record PartialMirrorSettings(
    int mirrorCount, int keyspaceCount, double readRate, double transactionRate) {}
