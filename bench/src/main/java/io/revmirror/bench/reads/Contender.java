package io.revmirror.bench.reads;

import io.revmirror.bench.driver.revmirror.RevmirrorSystem;

/** The implementations that are compared. */
enum Contender {
  MIRROR,
  /** A {@code ConcurrentHashMap}, which has no index. */
  HASH_MAP,
  /** A {@code ConcurrentHashMap} with a {@code ConcurrentSkipListMap} as its index. */
  SKIP_LIST,
  CQENGINE;

  /** Returns this implementation holding {@code rows}, which the store at {@code endpoint} has. */
  ReadTarget openTarget(DeviceRows rows, String endpoint) {
    return switch (this) {
      case MIRROR ->
          new MirrorTarget(RevmirrorSystem.createMirrorBuilder(endpoint, null).connect());
      case HASH_MAP -> new MapTarget(rows, false);
      case SKIP_LIST -> new MapTarget(rows, true);
      case CQENGINE -> new CqEngineTarget(rows);
    };
  }
}
