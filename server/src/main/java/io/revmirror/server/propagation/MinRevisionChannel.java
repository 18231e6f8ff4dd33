package io.revmirror.server.propagation;

/** A connection to a mirror. */
@FunctionalInterface
public interface MinRevisionChannel {
  /**
   * Asks the mirror to report a minimum revision of at least {@code revision}. Called on the core
   * loop.
   */
  void requestMinRevision(long revision);
}
