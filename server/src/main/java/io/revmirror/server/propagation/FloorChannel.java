package io.revmirror.server.propagation;

/** A connection to a mirror. */
@FunctionalInterface
public interface FloorChannel {
  /** Asks the mirror to report a floor of at least {@code revision}. Called on the core loop. */
  void requestFloor(long revision);
}
