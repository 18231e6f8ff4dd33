package io.revmirror.client;

/** Whether a {@link Mirror} serves default reads, and if not, why. */
public enum MirrorState {
  /** It has not served yet: it is connecting, loading or catching up. */
  STARTING,
  /** It serves reads. */
  READY,
  /** It could be more than 2 s behind the store. */
  STALE,
  /** It has discarded its copy and is loading a snapshot or catching up after it. */
  RELOADING,
  /** It has been closed. */
  CLOSED
}
