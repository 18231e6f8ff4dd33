package io.revmirror.systemtests.faults.worker;

import java.util.List;
import java.util.random.RandomGenerator;

/** The recorded operations of one worker process. */
interface Workload extends AutoCloseable {
  List<LoadGenerator> createWriteLoad(RandomGenerator seeds, double transactionsPerSecond);

  List<LoadGenerator> createReadLoad(RandomGenerator seeds);

  /** Runs a transaction and a fresh read, and returns whether both succeeded. */
  boolean commitAndRead(RandomGenerator random);

  /** Reads all items at one revision, and returns whether that succeeded. */
  boolean readEverything();

  @Override
  void close();
}
