package io.revmirror.bench.driver;

import java.util.function.Consumer;

/** A client that can read indexes. An etcd store has none; only its mirrors do. */
public interface IndexedClient extends TargetClient {
  /** Runs {@code reader}, which may take long, once. */
  void readSnapshot(Consumer<TargetView> reader);
}
