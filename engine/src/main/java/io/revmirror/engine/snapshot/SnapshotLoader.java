package io.revmirror.engine.snapshot;

import io.revmirror.engine.Engine;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.memory.ResourceGuard;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.store.ChunkImporter;
import io.revmirror.engine.store.StateImporter;
import java.util.BitSet;

/**
 * Builds an {@link Engine} from a snapshot's chunks. Chunks may be loaded in any order and from any
 * number of threads. A call waits for another only while that one trains a symbol table.
 */
public final class SnapshotLoader implements AutoCloseable {
  /** About the time that a chunk takes, so yielding can at most double a load. */
  private static final long YIELD_DURATION_NANOS = 5_000_000;

  private final SnapshotManifest manifest;

  private final ChunkLayout layout;

  private final StateImporter importer;
  private final ResourceGuard importerGuard;
  private final BitSet startedChunks = new BitSet();
  private int loadedChunkCount;

  /** Creates a loader whose engine stores values as they are. */
  public SnapshotLoader(SnapshotManifest manifest) {
    this(manifest, CompressionPolicy.NONE);
  }

  /**
   * Allocates the tables for the rows of {@code manifest}.
   *
   * @throws MalformedDataException if its chunk list is invalid
   */
  public SnapshotLoader(SnapshotManifest manifest, CompressionPolicy compression) {
    this.manifest = manifest;
    layout = new ChunkLayout(manifest);
    importer = new StateImporter(layout.getFirstRowRank(manifest.getChunkCount()), compression);
    importerGuard = new ResourceGuard("snapshot loader", importer::freeMemory);
  }

  /**
   * Verifies and loads one chunk. A repeated chunk is ignored.
   *
   * @throws MalformedDataException if {@code chunk} does not match the manifest, in which case
   *     another copy may be tried, or if its content is invalid, in which case the load has failed
   * @throws IllegalStateException if the loader is closed
   */
  public void loadChunk(int chunkIndex, byte[] chunk) {
    ChunkDescriptor descriptor = manifest.chunks().get(chunkIndex);
    if (!descriptor.matchesChunk(chunk)) {
      throw new MalformedDataException(
          "chunk " + chunkIndex + " of the " + manifest + " does not match its hash");
    }
    if (markStarted(chunkIndex)) {
      importerGuard.runGuarded(
          () ->
              importer.importChunk(
                  chunkIndex,
                  descriptor.space(),
                  target -> decodeChunk(chunkIndex, chunk, target)));
      markLoaded();
    }
  }

  /**
   * Builds the trees, verifies the digest, closes this loader and returns the published engine.
   * This takes time linear in the size of the snapshot.
   *
   * @throws MalformedDataException if the content does not match the manifest's digest
   * @throws IllegalStateException if a chunk has not been loaded
   */
  public synchronized Engine finish() {
    if (loadedChunkCount != manifest.getChunkCount()) {
      throw new IllegalStateException("loaded " + loadedChunkCount + " chunks of the " + manifest);
    }
    try (ResourceGuard guard = importerGuard) {
      return guard.callGuarded(
          () ->
              importer.buildEngine(
                  manifest.revision(),
                  manifest.historyHash(),
                  manifest.catalog(),
                  manifest.digest(),
                  manifest.keyspaceTable().keyspaces(),
                  layout::getKeyspaceIndex));
    }
  }

  /** Frees an unfinished load as soon as no chunk is being loaded. */
  @Override
  public void close() {
    importerGuard.close();
  }

  private synchronized boolean markStarted(int chunkIndex) {
    boolean isFirstCopy = !startedChunks.get(chunkIndex);
    startedChunks.set(chunkIndex);
    return isFirstCopy;
  }

  private synchronized void markLoaded() {
    loadedChunkCount++;
  }

  private void decodeChunk(int chunkIndex, byte[] chunk, ChunkImporter target) {
    ChunkDescriptor descriptor = manifest.chunks().get(chunkIndex);
    ProcessorYielder yielder = new ProcessorYielder(YIELD_DURATION_NANOS);
    byte[] buffer = target.getChunkBuffer(descriptor.rawBytes());
    ChunkCodec.decompressChunk(chunk, buffer, descriptor.rawBytes());
    ByteReader reader = new ByteReader(buffer, 0, descriptor.rawBytes());
    if (descriptor.space() == Keys.ROW_SPACE) {
      int endRank = layout.getFirstRowRank(chunkIndex + 1);
      for (int rank = layout.getFirstRowRank(chunkIndex); rank < endRank; rank++) {
        target.addRow(requireVisible(ChunkCodec.readRow(reader, buffer)), rank);
        yielder.countEntry();
      }
    } else {
      ChunkCodec.readMembers(
          reader, descriptor.entryCount(), layout.countOmittedRows(chunkIndex), target, yielder);
    }
    reader.requireEnd();
  }

  private RowSlice requireVisible(RowSlice row) {
    if (row.modRevision() > manifest.revision()) {
      throw new MalformedDataException(
          "a row of the " + manifest + " has modRevision " + row.modRevision());
    }
    return row;
  }
}
