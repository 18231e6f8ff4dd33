package io.revmirror.server.log;

/** Provides the log writer with empty segment files. */
@FunctionalInterface
interface SegmentSource {
  /**
   * An unused segment number, above all earlier ones.
   *
   * @param isPrewritten whether the file exists durably, filled with {@code capacityBytes} zeros
   */
  record NewSegment(long number, int capacityBytes, boolean isPrewritten) {}

  NewSegment takeSegment();
}
