package io.revmirror.server.disk;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The content of a small state file: {@code crc32c:i32 version:i32 clusterId:uuid nodeId:i32
 * payload}.
 */
public record StateRecord(NodeIdentity identity, byte[] payload) {
  /** The version of the whole data directory layout. */
  private static final int FORMAT_VERSION = 1;

  private static final int HEADER_BYTES = 28;
  private static final int MAX_BYTES = 16 << 20;

  /**
   * Returns the record in {@code path}, or null if the file is absent or damaged.
   *
   * @throws IOException if the file is intact but has an unknown format version
   */
  public static @Nullable StateRecord readFile(Disk disk, Path path) throws IOException {
    if (!disk.exists(path)) {
      return null;
    }
    byte[] bytes;
    try (DiskFile file = disk.openForReading(path)) {
      bytes = file.read(0, (int) Math.min(file.getSize(), MAX_BYTES));
    }
    ByteReader reader = new ByteReader(bytes);
    if (bytes.length < HEADER_BYTES || reader.readInt() != computeChecksum(bytes, bytes.length)) {
      return null;
    }
    int version = reader.readInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          path + " has format version " + version + ", expected " + FORMAT_VERSION);
    }
    return new StateRecord(
        new NodeIdentity(reader.readUuid(), reader.readInt()),
        reader.readRaw(reader.getRemaining()));
  }

  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter(HEADER_BYTES + payload.length).writeInt(0).writeInt(FORMAT_VERSION);
    writer.writeUuid(identity.clusterId()).writeInt(identity.nodeId()).writeRaw(payload);
    writer.setInt(0, computeChecksum(writer.getBuffer(), writer.getSize()));
    return writer.toByteArray();
  }

  private static int computeChecksum(byte[] bytes, int size) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, size - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
