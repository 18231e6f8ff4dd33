package io.revmirror.client.history.model;

import io.revmirror.engine.model.Keys;

/** A row that a {@code Revert} leaves as it is. */
public final class SkippedRow {
  /** Why the row is not restored. */
  public enum Cause {
    /** A change that is not selected followed the row's last selected change. */
    CHANGED,
    /**
     * A selected change deleted it, and neither the backup nor the cluster has all commits since.
     * It may have been created and deleted again.
     */
    UNVERIFIABLE,
    /** The store refuses its earlier value, for example because of a unique index. */
    REJECTED,
    /** It is not among the reviewed rows. */
    EXCLUDED,
    /**
     * A later commit removed adjacent rows or index entries, and might have removed this row too if
     * the selected changes had not hidden it.
     */
    POSSIBLY_REVOKED,
    /** It is absent, and its earlier value is due or had a lease that has ended. */
    EXPIRED,
    /** Its earlier value had a lease that is not known to have ended. A revert attaches none. */
    LEASED
  }

  private final byte[] rawKey;
  private final Cause cause;
  private final String message;

  /** Creates the description of a skipped row. */
  public SkippedRow(byte[] rawKey, Cause cause, String message) {
    this.rawKey = rawKey.clone();
    this.cause = cause;
    this.message = message;
  }

  /** Returns the whole key of the row. */
  public byte[] getRawKey() {
    return rawKey.clone();
  }

  /** Returns why the row is skipped. */
  public Cause getCause() {
    return cause;
  }

  /** Returns the details of the cause. */
  public String getMessage() {
    return message;
  }

  @Override
  public String toString() {
    return Keys.toDisplayString(rawKey) + ": " + message;
  }
}
