package io.revmirror.bench.reads;

/** A loaded {@link Contender}. */
interface ReadTarget extends AutoCloseable {
  /** Adds each operation that this target supports. */
  void addOperations(Operations operations);

  default long getOffHeapBytes() {
    return 0;
  }

  @Override
  default void close() {}
}
