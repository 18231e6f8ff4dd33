package io.revmirror.server.storage;

/** Receives the events of a {@link NodeStorage} on the core loop, until it is closed. */
public interface StorageListener {
  /** All writes up to {@code sequence} are durable, and the marker says so. */
  void onPersisted(long sequence);

  /** The entries up to {@code index} are about to be deleted. */
  void onCompactLog(long index);

  /**
   * The node should write a checkpoint of its applied state, because the last one failed or is
   * damaged, or to stay within the disk quota.
   */
  void onCheckpointNeeded();

  /** The log could not be written or read. The node must stop; a restart recovers the disk. */
  void onFailure(Throwable error);
}
