package io.revmirror.server.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.DiskFile;
import io.revmirror.server.disk.BackgroundIo;
import io.revmirror.server.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one zero-filled segment ready, because syncing an overwrite needs no file-system journal
 * commit and syncing an append does. The log writer never waits for it: without a ready segment it
 * appends to a new file. Segments start small and double, so a small store uses little disk.
 * Thread-safe.
 */
final class SegmentPrewriter implements SegmentSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentPrewriter.class);
  private static final int FIRST_SEGMENT_BYTES = 256 << 10;
  private static final long MAX_START_WINDOW_NANOS = SECONDS.toNanos(4);

  /** The next segment is still ready in time if the write rate quadruples. */
  private static final int FILL_TIME_TO_WINDOW_RATIO = 4;

  private static final byte[] ZEROS = new byte[BackgroundIo.SYNC_INTERVAL_BYTES];

  private final DataDirectory directory;
  private final BackgroundIo background;
  private final int maxSegmentBytes;
  private int segmentBytes;
  private long lastNumber;
  private long lastStartNanos;
  private boolean isPrewriting;
  private @Nullable NewSegment readySegment;

  SegmentPrewriter(
      DataDirectory directory, BackgroundIo background, int maxSegmentBytes, long lastNumber) {
    this.directory = directory;
    this.background = background;
    this.maxSegmentBytes = maxSegmentBytes;
    this.segmentBytes = Math.min(FIRST_SEGMENT_BYTES, maxSegmentBytes);
    this.lastNumber = lastNumber;
    lastStartNanos = background.getNanoTime();
  }

  @Override
  public synchronized NewSegment takeSegment() {
    NewSegment segment =
        readySegment != null ? readySegment : new NewSegment(++lastNumber, segmentBytes, false);
    readySegment = null;
    segmentBytes = Math.min(2 * segmentBytes, maxSegmentBytes);
    if (!isPrewriting) {
      startPrewriting();
    }
    return segment;
  }

  synchronized void startPrewriting() {
    isPrewriting = true;
    NewSegment segment = new NewSegment(++lastNumber, segmentBytes, true);
    long fillNanos = background.getNanoTime() - lastStartNanos;
    lastStartNanos += fillNanos;
    long windowNanos = Math.min(fillNanos / FILL_TIME_TO_WINDOW_RATIO, MAX_START_WINDOW_NANOS);
    var _ =
        background
            .waitForSlot(windowNanos, () -> isSuperseded(segment))
            .thenCompose(_ -> background.runJob(() -> writeZeros(segment)))
            .whenComplete((_, error) -> finishPrewriting(segment, error));
  }

  private long writeZeros(NewSegment segment) throws IOException {
    try (DiskFile file = directory.getDisk().openForWriting(getPath(segment))) {
      long size = file.getSize();
      int length = (int) Math.min(BackgroundIo.SYNC_INTERVAL_BYTES, segment.capacityBytes() - size);
      if (length == 0 || isSuperseded(segment)) {
        directory.sync();
        return 0;
      }
      // The log may be appending to the current segment, and a failed append stops the node.
      long requiredBytes = 2L * segment.capacityBytes() - size;
      long freeBytes = directory.estimateFreeBytes();
      if (freeBytes < requiredBytes) {
        throw new IOException(
            "%d bytes are free, expected at least %d".formatted(freeBytes, requiredBytes));
      }
      file.write(size, ZEROS, 0, length);
      file.sync();
      return background.getWriteNanos(length);
    }
  }

  private synchronized boolean isSuperseded(NewSegment segment) {
    return segment.number() < lastNumber;
  }

  private synchronized void finishPrewriting(NewSegment segment, @Nullable Throwable error) {
    isPrewriting = false;
    if (error == null && !isSuperseded(segment)) {
      readySegment = segment;
      return;
    }
    // If the deletion fails, the next start deletes the file as unused.
    var _ = background.deleteFile(getPath(segment));
    if (error == null) {
      startPrewriting();
    } else {
      LOGGER.warn("Could not prewrite {}: {}", getPath(segment), error.toString());
    }
  }

  private Path getPath(NewSegment segment) {
    return directory.getFilePath(DataDirectory.SEGMENT_PREFIX, segment.number());
  }
}
