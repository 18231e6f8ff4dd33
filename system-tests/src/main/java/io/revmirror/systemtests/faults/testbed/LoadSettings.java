package io.revmirror.systemtests.faults.testbed;

import io.revmirror.systemtests.faults.history.KeySpace;

/**
 * The recording clients of a run and the load that they offer.
 *
 * @param transactionsPerSecond shared by the mirrors; each partial mirror, direct writer or etcd
 *     writer adds 5% to it
 */
public record LoadSettings(
    int mirrorCount,
    int partialMirrorCount,
    int etcdWriterCount,
    double transactionsPerSecond,
    KeySpace keySpace,
    boolean usesOptimizingCompiler) {}
