package io.revmirror.bench.driver;

import java.util.function.Consumer;

/** A client with a full copy of the store. */
public interface TargetMirror extends IndexedClient {
  /** Returned instead of a revision when the mirror refuses a read. */
  long REFUSED = -1;

  /** Runs a default read and returns its revision or {@link #REFUSED}. */
  long readView(Consumer<TargetView> reader);

  /** Waits until the mirror has every saved commit; returns its revision or {@link #REFUSED}. */
  long readFreshRevision();

  /** Returns how many times the mirror has discarded its copy. */
  long getReloadCount();

  /** Returns the node from which the mirror receives changes, or 0 if there is none. */
  int getSourceNodeId();
}
