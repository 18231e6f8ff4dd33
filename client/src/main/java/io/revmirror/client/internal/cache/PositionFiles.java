package io.revmirror.client.internal.cache;

import io.revmirror.client.internal.StreamPosition;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.protocol.cluster.ClusterHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The latest position that the writer of a cache directory has seen, which binds its next start
 * (P5, P12). It is independent of the snapshot and the log, so it outlasts their damage and a
 * change of the keyspaces. All methods block, and one thread calls them at a time.
 *
 * <pre>
 * file = crc32c:i32 record:bytes
 * record = sequence:varint clusterId:uuid revision:varint history
 * </pre>
 *
 * <p>Two files are overwritten in turn and synced, so a torn write leaves the previous position.
 */
final class PositionFiles {
  private static final int FILE_COUNT = 2;
  private static final int MAX_FILE_BYTES = 1 << 20;

  private record Entry(long sequence, StreamPosition position) {}

  private final Disk disk;
  private final Path directory;
  private @Nullable Entry saved;

  PositionFiles(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Returns the latest intact position on the disk, or null. */
  @Nullable StreamPosition readPosition() throws IOException {
    saved = null;
    for (int index = 0; index < FILE_COUNT; index++) {
      Entry entry = readEntry(getPath(index));
      if (entry != null && (saved == null || entry.sequence() > saved.sequence())) {
        saved = entry;
      }
    }
    return saved == null ? null : saved.position();
  }

  /**
   * Saves {@code position}, unless the saved one covers {@code requiredRevision} of its cluster.
   * Call {@link #readPosition} after taking the directory's lock, and before this.
   */
  void savePosition(StreamPosition position, long requiredRevision) throws IOException {
    if (requiredRevision == 0
        || (saved != null && saved.position().includes(position.clusterId(), requiredRevision))) {
      return;
    }
    // The first position goes to both files, so that damage to one never removes the bound.
    for (int count = saved == null ? FILE_COUNT : 1; count > 0; count--) {
      Entry entry = new Entry(saved == null ? 0 : saved.sequence() + 1, position);
      writeEntry(entry);
      saved = entry;
    }
  }

  private void writeEntry(Entry entry) throws IOException {
    StreamPosition position = entry.position();
    ByteWriter writer = new ByteWriter().writeVarLong(entry.sequence());
    writer.writeUuid(position.clusterId()).writeVarLong(position.revision());
    position.history().writeTo(writer);
    byte[] record = writer.toByteArray();
    Path path = getPath(entry.sequence() % FILE_COUNT);
    boolean isNew = !disk.exists(path);
    try (DiskFile file = disk.openForWriting(path)) {
      file.write(
          0, new ByteWriter().writeInt(computeChecksum(record)).writeBytes(record).toByteArray());
      file.sync();
    }
    if (isNew) {
      disk.syncDirectory(directory);
    }
  }

  private @Nullable Entry readEntry(Path path) throws IOException {
    if (!disk.exists(path)) {
      return null;
    }
    try (DiskFile file = disk.openForReading(path)) {
      ByteReader content =
          new ByteReader(file.read(0, (int) Math.min(file.getSize(), MAX_FILE_BYTES)));
      int checksum = content.readInt();
      byte[] record = content.readBytes();
      return checksum == computeChecksum(record) ? decodeEntry(new ByteReader(record)) : null;
    } catch (MalformedDataException _) {
      return null;
    }
  }

  private static Entry decodeEntry(ByteReader reader) {
    long sequence = reader.readVarLong();
    UUID clusterId = reader.readUuid();
    long revision = reader.readVarLong();
    return new Entry(
        sequence, new StreamPosition(clusterId, ClusterHistory.readFrom(reader), revision));
  }

  private Path getPath(long index) {
    return directory.resolve("mirror.position-" + index);
  }

  private static int computeChecksum(byte[] record) {
    CRC32C checksum = new CRC32C();
    checksum.update(record);
    return (int) checksum.getValue();
  }
}
