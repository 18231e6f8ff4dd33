package io.revmirror.bench.driver;

/** A client without a copy of the store. Its transactions only write. */
public interface TargetWriter extends TargetClient {
  long readStoreRevision();

  /** Creates the index of each {@code RecordType} on a store without rows. */
  void createIndexes();

  /** Returns the Raft term, which rises with each election. */
  long readLeaderTerm();
}
