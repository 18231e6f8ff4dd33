package io.revmirror.protocol.transfer;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.disk.SnapshotFileWriter;
import io.revmirror.engine.snapshot.SnapshotManifest;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Saves a downloaded snapshot as a {@link SnapshotFile}, which appears only once it is complete.
 */
public final class FileSink implements SnapshotSink<SnapshotManifest> {
  private final SnapshotManifest manifest;
  private final SnapshotFileWriter writer;

  public FileSink(Disk disk, Path path, SnapshotManifest manifest) throws IOException {
    this.manifest = manifest;
    this.writer = SnapshotFileWriter.createUnlocked(disk, path);
  }

  @Override
  public void acceptChunk(int chunkIndex, byte[] chunk) throws IOException {
    if (!manifest.chunks().get(chunkIndex).matchesChunk(chunk)) {
      throw new MalformedDataException("chunk " + chunkIndex + " does not match the " + manifest);
    }
    writer.appendChunk(chunkIndex, chunk);
  }

  @Override
  public SnapshotManifest finish() throws IOException {
    writer.commit(manifest);
    return manifest;
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
