package io.revmirror.protocol;

/** The releases whose messages this one can exchange, oldest first. */
public enum WireVersion {
  V0_3_0,
  /** Adds {@link Message#writeExtensionTo}. */
  V0_4_0,
  /** Adds {@link Message#writeSecondExtensionTo}. */
  V0_5_0;

  public static final WireVersion CURRENT = V0_5_0;

  public boolean isAtLeast(WireVersion other) {
    return compareTo(other) >= 0;
  }

  public boolean hasPrevious() {
    return this != V0_3_0;
  }

  /** Returns the version before this one, which must {@link #hasPrevious have one}. */
  @SuppressWarnings("EnumOrdinal")
  public WireVersion getPrevious() {
    return values()[ordinal() - 1];
  }
}
