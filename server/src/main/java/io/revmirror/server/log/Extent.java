package io.revmirror.server.log;

/**
 * Consecutive groups of one segment, read with one call.
 *
 * @param lastIndex the last entry that is still part of the log; the groups may hold later ones
 */
record Extent(long segmentNumber, long fileOffset, int sizeBytes, long firstIndex, long lastIndex) {
  Extent resize(int newSizeBytes, long newLastIndex) {
    return new Extent(segmentNumber, fileOffset, newSizeBytes, firstIndex, newLastIndex);
  }
}
