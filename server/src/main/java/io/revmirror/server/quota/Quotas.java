package io.revmirror.server.quota;

/**
 * The limits of one node.
 *
 * @param memoryBytes the limit on the off-heap memory of the current rows and indexes
 * @param diskBytes the limit on the log and the newest checkpoint
 * @param availableDiskBytes the same limit, derived from the space that other programs leave
 */
public record Quotas(long memoryBytes, long diskBytes, long availableDiskBytes) {
  /** Far above any machine, and far enough below the maximum of a long to compute with. */
  public static final long UNLIMITED_BYTES = 1L << 50;

  public static final Quotas UNLIMITED =
      new Quotas(UNLIMITED_BYTES, UNLIMITED_BYTES, UNLIMITED_BYTES);
}
