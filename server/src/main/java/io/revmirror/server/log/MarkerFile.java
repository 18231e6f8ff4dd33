package io.revmirror.server.log;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Marker;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.disk.StateRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The memory-backed file that holds a verified node's {@link Marker}. An update is one write of a
 * fixed size within one page, which a process crash cannot split, and it is never synced. Confined
 * to the log writer.
 */
public final class MarkerFile implements Closeable {
  private final Disk disk;
  private final Path path;
  private final NodeIdentity identity;
  private @Nullable DiskFile file;

  /** What the file holds, unless another program has deleted it. */
  private @Nullable StateRecord content;

  /**
   * Names the marker by cluster and node alone, so that every copy of a data directory, wherever it
   * is mounted, is checked against the same file.
   */
  public MarkerFile(Disk disk, Path markerDirectory, NodeIdentity identity) throws IOException {

    this.disk = disk;
    this.path =
        markerDirectory.resolve(
            "revmirror-" + identity.clusterId() + "-" + identity.nodeId() + ".marker");
    this.identity = identity;
    disk.createDirectories(markerDirectory);
  }

  /** Returns the marker, or null if it is absent, damaged or another node's. */
  public @Nullable Marker readMarker() throws IOException {
    StateRecord record = StateRecord.readFile(disk, path);
    if (record == null || !record.identity().equals(identity)) {
      return null;
    }
    content = record;
    ByteReader reader = new ByteReader(record.payload());
    return new Marker(
        reader.readLong(),
        reader.readLong(),
        reader.readInt(),
        new LogPosition(reader.readLong(), reader.readLong()));
  }

  void writeMarker(Marker marker) throws IOException {
    if (file == null) {
      file = disk.openForWriting(path);
    }
    ByteWriter writer =
        new ByteWriter()
            .writeLong(marker.incarnation())
            .writeLong(marker.term())
            .writeInt(marker.votedFor());
    writer.writeLong(marker.lastPosition().index()).writeLong(marker.lastPosition().term());
    content = new StateRecord(identity, writer.toByteArray());
    file.write(0, content.encode());
  }

  /** Writes the last marker again if its file was deleted, and returns whether it did. */
  boolean recreateIfDeleted() throws IOException {
    StateRecord record = content;
    if (record == null || disk.exists(path)) {
      return false;
    }
    disk.createDirectories(requireNonNull(path.getParent()));
    DiskFile recreated = disk.openForWriting(path);
    close();
    file = recreated;
    recreated.write(0, record.encode());
    return true;
  }

  public void deleteMarker() throws IOException {
    content = null;
    close();
    disk.delete(path);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
