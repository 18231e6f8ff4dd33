package io.revmirror.client.internal.peer;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.engine.snapshot.ChunkLayout;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.security.Identity;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The verified chunks of one snapshot, kept on disk so that sharing them costs no heap. The file is
 * deleted as soon as it is open and never synced, so nothing outlives the process. Thread-safe.
 */
final class ChunkSpool implements Closeable {
  private final SnapshotManifest manifest;
  private final ChunkLayout layout;
  private final DiskFile file;
  private final AtomicLong size = new AtomicLong();
  private final Map<Integer, Long> chunkOffsets = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  ChunkSpool(Disk disk, Path path, SnapshotManifest manifest) throws IOException {
    this.manifest = manifest;
    this.layout = new ChunkLayout(manifest);
    this.file = disk.openForWriting(path);
    disk.delete(path);
  }

  SnapshotManifest getManifest() {
    return manifest;
  }

  /** Returns -1 unless the manifest lists the chunk and {@code requester} may read it. */
  int findChunkIndex(int chunkId, Identity requester) {
    return layout.findChunkIndex(chunkId, requester::canReadScope);
  }

  int getChunkBytes(int chunkIndex) {
    return manifest.chunks().get(chunkIndex).compressedBytes();
  }

  boolean hasChunk(int chunkIndex) {
    return chunkOffsets.containsKey(chunkIndex);
  }

  /** Drops {@code chunk} if the spool is closed, as when the mirror closes during a load. */
  void writeChunk(int chunkIndex, byte[] chunk) throws IOException {
    long offset = size.getAndAdd(chunk.length);
    try {
      file.write(offset, chunk);
      chunkOffsets.put(chunkIndex, offset);
    } catch (IOException e) {
      if (!isClosed) {
        throw e;
      }
    }
  }

  /** Requires {@link #hasChunk}. The receiver verifies the bytes. */
  byte[] readChunk(int chunkIndex) throws IOException {
    return file.read(requireNonNull(chunkOffsets.get(chunkIndex)), getChunkBytes(chunkIndex));
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    file.close();
  }
}
