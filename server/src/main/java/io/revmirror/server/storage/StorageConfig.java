package io.revmirror.server.storage;

import io.revmirror.protocol.runtime.MemoryLimits;
import io.revmirror.protocol.transfer.BandwidthBudget;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Where a node stores its data, and the bounds on that.
 *
 * @param markerDirectory a memory-backed directory that outlives the process but not a reboot
 * @param segmentBytes the largest size of a log segment
 * @param maxHistoryBytes the log size above which entries that a checkpoint covers are deleted
 * @param feedBufferBytes the recent batches kept in memory for subscribers
 * @param snapshotBytesPerSecond the upper limit for sending snapshot chunks and history to mirrors
 */
public record StorageConfig(
    Path dataDirectory,
    Path markerDirectory,
    int segmentBytes,
    long maxHistoryBytes,
    long feedBufferBytes,
    long snapshotBytesPerSecond) {
  private static final int MAX_SEGMENT_BYTES = 256 << 20;
  private static final long MAX_SIZE_BYTES = 1L << 50;
  private static final long UNLIMITED_BYTES_PER_SECOND = MAX_SIZE_BYTES;
  private static final long INITIAL_SNAPSHOT_BYTES_PER_SECOND = 20_000_000;

  public StorageConfig {
    requireInRange("segmentBytes", segmentBytes, MAX_SEGMENT_BYTES);
    requireInRange("maxHistoryBytes", maxHistoryBytes, MAX_SIZE_BYTES);
    requireInRange("feedBufferBytes", feedBufferBytes, MAX_SIZE_BYTES);
    requireInRange("snapshotBytesPerSecond", snapshotBytesPerSecond, MAX_SIZE_BYTES);
    if (markerDirectory
        .toAbsolutePath()
        .normalize()
        .startsWith(dataDirectory.toAbsolutePath().normalize())) {
      throw new IllegalArgumentException(
          "markerDirectory " + markerDirectory + " must be outside dataDirectory " + dataDirectory);
    }
  }

  public static StorageConfig createDefault(Path dataDirectory) {
    return new StorageConfig(
        dataDirectory,
        Path.of("/dev/shm"),
        32 << 20,
        1L << 30,
        MemoryLimits.OF_PROCESS.getBatchCacheBytes(),
        UNLIMITED_BYTES_PER_SECOND);
  }

  BandwidthBudget createSnapshotBudget(LongSupplier nanoClock) {
    return new BandwidthBudget(
        nanoClock, INITIAL_SNAPSHOT_BYTES_PER_SECOND, snapshotBytesPerSecond);
  }

  public StorageConfig withMarkerDirectory(Path value) {
    return new StorageConfig(
        dataDirectory,
        value,
        segmentBytes,
        maxHistoryBytes,
        feedBufferBytes,
        snapshotBytesPerSecond);
  }

  public StorageConfig withSegmentBytes(int value) {
    return new StorageConfig(
        dataDirectory,
        markerDirectory,
        value,
        maxHistoryBytes,
        feedBufferBytes,
        snapshotBytesPerSecond);
  }

  public StorageConfig withMaxHistoryBytes(long value) {
    return new StorageConfig(
        dataDirectory,
        markerDirectory,
        segmentBytes,
        value,
        feedBufferBytes,
        snapshotBytesPerSecond);
  }

  public StorageConfig withSnapshotBytesPerSecond(long value) {
    return new StorageConfig(
        dataDirectory, markerDirectory, segmentBytes, maxHistoryBytes, feedBufferBytes, value);
  }

  private static void requireInRange(String name, long value, long maxValue) {
    if (value < 1 || value > maxValue) {
      throw new IllegalArgumentException(
          name + " must be from 1 to " + maxValue + ", but is " + value);
    }
  }
}
