package io.revmirror.bench.reads;

import io.revmirror.bench.driver.revmirror.RevmirrorSystem;
import io.revmirror.client.StoreClient;

/** The implementations that are compared. */
enum Contender {
  MIRROR,
  STORE_CLIENT,
  /** A {@code ConcurrentHashMap}, which has no index. */
  HASH_MAP,
  /** A {@code ConcurrentHashMap} with a {@code ConcurrentSkipListMap} as its index. */
  SKIP_LIST,
  CQENGINE;

  /** Returns this implementation holding {@code rows}, which the store at {@code endpoint} has. */
  ReadTarget openTarget(DeviceRows rows, String endpoint) {
    return switch (this) {
      case MIRROR ->
          new ClientTarget(RevmirrorSystem.createMirrorBuilder(endpoint, null).connect());
      case STORE_CLIENT -> new ClientTarget(StoreClient.builder().endpoints(endpoint).connect());
      case HASH_MAP -> new MapTarget(rows, false);
      case SKIP_LIST -> new MapTarget(rows, rows.hasJsonValues());
      case CQENGINE -> new CqEngineTarget(rows);
    };
  }
}
