package io.revmirror.client.internal.cache;

import io.revmirror.client.internal.StreamPosition;
import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.codec.Sha256;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The segment files with the batches after the cached snapshot. All methods block, and one thread
 * calls them at a time.
 *
 * <pre>
 * segment = block*
 * block   = byteCount:i32 (batch:bytes)*
 * </pre>
 *
 * <p>No segment is synced. A batch's history hash covers its commits and its predecessor, so replay
 * detects a torn block, a missing segment and one from another history, and stops there. The
 * batches of two scopes have the same hashes, so a segment's name identifies its scope.
 */
final class CacheLog implements Closeable {
  static final int MAX_BLOCK_BYTES = 64 << 20;

  /** Publishing frees replaced rows, whose memory is then reused while it is still cached. */
  private static final int APPLY_GROUP_BYTES = 32 << 10;

  private static final Pattern SEGMENT_NAME =
      Pattern.compile("mirror-[0-9a-f]{16}(-[0-9a-f]{16})?\\.log");

  private static final int REVISION_END_INDEX = "mirror-".length() + 16;

  private final Disk disk;
  private final Path directory;
  private final String nameSuffix;
  private final PositionFiles positions;
  private @Nullable Closeable lock;
  private @Nullable DiskFile segment;
  private String segmentName = "";

  /** {@code encodedScope} is empty for a full mirror. */
  CacheLog(Disk disk, Path directory, byte[] encodedScope) {
    nameSuffix =
        encodedScope.length == 0
            ? ".log"
            : "-%016x.log".formatted(new ByteReader(Sha256.computeHash(encodedScope)).readLong());
    this.disk = disk;
    this.directory = directory;
    positions = new PositionFiles(disk, directory);
  }

  /**
   * Applies the batches that continue the history of {@code engine}, and calls {@code onProgress}
   * after each block. Returns the size of the log.
   */
  long replayBatches(Engine engine, Runnable onProgress) throws IOException {
    long logBytes = 0;
    for (String name : listSegmentNames()) {
      if (!name.substring(REVISION_END_INDEX).equals(nameSuffix)) {
        continue;
      }
      try (DiskFile file = disk.openForReading(directory.resolve(name))) {
        logBytes += file.getSize();
        for (long position = 0; position >= 0; ) {
          position = replayBlock(file, position, engine);
          onProgress.run();
        }
      }
    }
    return logBytes;
  }

  /** Locks the directory until {@link #close}, and starts a segment after {@code revision}. */
  void startSegment(long revision) throws IOException {
    close(); // The directory or the locked file may have been deleted.
    disk.createDirectories(directory);
    lock = disk.acquireLock(directory.resolve("mirror.lock"));
    var _ = positions.readPosition();
    segmentName = "mirror-%016x".formatted(revision) + nameSuffix;
    disk.delete(directory.resolve(segmentName));
    segment = disk.openForWriting(directory.resolve(segmentName));
  }

  /** See {@link PositionFiles#savePosition}. It does nothing without the directory's lock. */
  void savePosition(StreamPosition position, long requiredRevision) throws IOException {
    if (lock != null) {
      positions.savePosition(position, requiredRevision);
    }
  }

  void appendBlock(List<ChangeBatch> batches) throws IOException {
    if (segment == null) {
      throw new IOException("no log segment is open");
    }
    ByteWriter body = new ByteWriter();
    batches.forEach(batch -> body.writeBytes(batch.getBytes()));
    long position = segment.getSize();
    segment.write(position, new ByteWriter().writeInt(body.getSize()).toByteArray());
    segment.write(position + Integer.BYTES, body.getBuffer(), 0, body.getSize());
  }

  /** Returns whether the open segment is still in the directory. Appends succeed regardless. */
  boolean hasSegmentFile() throws IOException {
    return disk.exists(directory.resolve(segmentName));
  }

  /** Keeps only the open segment. Call it once the snapshot before that one is durable. */
  void deleteOtherSegments() throws IOException {
    for (String name : listSegmentNames()) {
      if (!name.equals(segmentName)) {
        disk.delete(directory.resolve(name));
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = lock;
        DiskFile _ = segment) {
      lock = null;
      segment = null;
    }
  }

  private List<String> listSegmentNames() throws IOException {
    return disk.listNames(directory).stream().filter(SEGMENT_NAME.asMatchPredicate()).toList();
  }

  /** Returns the position of the next block, or -1 if the rest of the file is unusable. */
  private static long replayBlock(DiskFile file, long position, Engine engine) throws IOException {
    long bodyPosition = position + Integer.BYTES;
    long remainingBytes = file.getSize() - bodyPosition;
    int byteCount =
        remainingBytes <= 0 ? 0 : new ByteReader(file.read(position, Integer.BYTES)).readInt();
    if (byteCount <= 0 || byteCount > Math.min(remainingBytes, MAX_BLOCK_BYTES)) {
      return -1;
    }
    List<ChangeBatch> batches = new ArrayList<>();
    try {
      for (ByteReader body = new ByteReader(file.read(bodyPosition, byteCount));
          body.hasRemaining(); ) {
        batches.add(ChangeBatch.decode(body.readBytes()));
      }
    } catch (MalformedDataException _) {
      return -1;
    }
    applySuccessors(batches, engine);
    return bodyPosition + byteCount;
  }

  private static void applySuccessors(List<ChangeBatch> batches, Engine engine) {
    long revision = engine.getRevision();
    long historyHash = engine.getWriterView().getHistoryHash();
    List<ChangeBatch> group = new ArrayList<>();
    int groupBytes = 0;
    for (ChangeBatch batch : batches) {
      if (batch.getBaseRevision() == revision && batch.getBaseHistoryHash() == historyHash) {
        revision = batch.getRevision();
        historyHash = batch.getHistoryHash();
        group.add(batch);
        groupBytes += batch.getBytes().length;
      }
      if (groupBytes >= APPLY_GROUP_BYTES) {
        applyGroup(group, engine);
        groupBytes = 0;
      }
    }
    applyGroup(group, engine);
  }

  private static void applyGroup(List<ChangeBatch> group, Engine engine) {
    if (!group.isEmpty()) {
      engine.applyBatches(group);
      engine.publish();
      group.clear();
    }
  }
}
