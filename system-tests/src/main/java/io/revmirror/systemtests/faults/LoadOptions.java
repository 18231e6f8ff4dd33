package io.revmirror.systemtests.faults;

import io.revmirror.systemtests.faults.history.KeySpace;
import io.revmirror.systemtests.faults.testbed.LoadSettings;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options of {@link FaultTestCommand} that shape the load. */
final class LoadOptions {
  @Option(names = "--rate", description = "Transactions per second offered by all mirrors.")
  int transactionsPerSecond = 6000;

  @Option(names = "--mirrors", description = "Number of mirror processes, at least 2.")
  int mirrorCount = 4;

  @Option(
      names = "--partial-mirrors",
      description =
          "Number of further mirrors that hold only some keyspaces. Each adds 5%% to --rate.")
  int partialMirrorCount = 2;

  @Option(
      names = "--etcd-writers",
      description = "Number of jetcd processes. Each adds 5%% to --rate.")
  int etcdWriterCount = 1;

  @Option(
      names = "--key-space-scale",
      description =
          "Multiplies the 10,000 keys and the one hot group, to keep conflicts from limiting the rate.")
  int keySpaceScale = 1;

  @Option(
      names = "--unique-percent",
      description = "Share of the operations that use rows under a unique index.")
  int uniqueGroupPercent;

  /**
   * Off because faults restart the clients often, and each start would compile again. See
   * journal/audit-rate.md.
   */
  @Option(
      names = "--optimize-clients",
      description = "Run the clients with the JVM's optimizing compiler.")
  boolean usesOptimizingCompiler;

  /** Returns what is wrong with the options, if anything. */
  Optional<String> findProblem() {
    if (mirrorCount < 2 || transactionsPerSecond < 1 || etcdWriterCount < 1 || keySpaceScale < 1) {
      return Optional.of(
          "--mirrors must be at least 2; --rate, --etcd-writers and --key-space-scale at least 1.");
    }
    if (uniqueGroupPercent < 0 || uniqueGroupPercent > 100) {
      return Optional.of("--unique-percent is " + uniqueGroupPercent + ", expected 0 to 100.");
    }
    return Optional.empty();
  }

  LoadSettings createSettings(boolean hasEtcdEndpoints) {
    return new LoadSettings(
        mirrorCount,
        partialMirrorCount,
        hasEtcdEndpoints ? etcdWriterCount : 0,
        transactionsPerSecond,
        new KeySpace(keySpaceScale, uniqueGroupPercent),
        usesOptimizingCompiler);
  }
}
