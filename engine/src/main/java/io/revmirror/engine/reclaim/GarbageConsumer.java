package io.revmirror.engine.reclaim;

/** Takes over a retired block. */
@FunctionalInterface
public interface GarbageConsumer {
  void acceptGarbage(GarbageKind kind, long block);
}
