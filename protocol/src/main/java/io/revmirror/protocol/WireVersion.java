package io.revmirror.protocol;

/**
 * The releases whose messages this one can exchange, oldest first. The handshake selects one for
 * both directions of a connection. A message type or enum constant must not be sent on a connection
 * whose version lacks it; for fields, see {@link VersionedMessage}.
 */
public enum WireVersion {
  V0_5_0,
  V0_6_0,
  V0_7_0;

  public static final WireVersion CURRENT = V0_7_0;

  public boolean isAtLeast(WireVersion other) {
    return compareTo(other) >= 0;
  }

  public boolean hasPrevious() {
    return this != V0_5_0;
  }

  /** Returns the version before this one, which must {@link #hasPrevious have one}. */
  @SuppressWarnings("EnumOrdinal")
  public WireVersion getPrevious() {
    return values()[ordinal() - 1];
  }
}
