package io.revmirror.engine.snapshot;

import io.revmirror.engine.Engine;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.memory.ResourceGuard;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.store.ChunkImporter;
import io.revmirror.engine.store.CodedSection;
import io.revmirror.engine.store.StateImporter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Builds an {@link Engine} from a snapshot's chunks. Chunks may be loaded in any order and from any
 * number of threads. A call waits for another only while that one trains a symbol table.
 */
public final class SnapshotLoader implements AutoCloseable {
  /** About the time that a chunk takes, so yielding can at most double a load. */
  private static final long YIELD_DURATION_NANOS = 5_000_000;

  private final SnapshotManifest manifest;

  private final ChunkLayout layout;
  private final boolean isCoded;

  private final StateImporter importer;
  private final ResourceGuard importerGuard;
  private final BitSet startedChunks = new BitSet();
  private int loadedChunkCount;

  /** Creates a loader whose engine stores values as they are. */
  public SnapshotLoader(SnapshotManifest manifest) {
    this(manifest, CompressionPolicy.NONE, null);
  }

  /**
   * Allocates the tables for the rows of {@code manifest}.
   *
   * @param codedSection null unless the snapshot is coded
   * @throws MalformedDataException if its chunk list is invalid
   */
  public SnapshotLoader(
      SnapshotManifest manifest,
      CompressionPolicy compression,
      @Nullable CodedSection codedSection) {
    isCoded = codedSection != null;
    if (isCoded && !manifest.keyspaceTable().equals(KeyspaceTable.EMPTY)) {
      throw new MalformedDataException("the coded " + manifest + " has a table of keyspaces");
    }
    this.manifest = manifest;
    layout = new ChunkLayout(manifest);
    long rawBytes =
        manifest.chunks().stream()
            .filter(chunk -> chunk.space() == Keys.ROW_SPACE)
            .mapToLong(ChunkDescriptor::rawBytes)
            .sum();
    boolean hasTables = codedSection != null && !codedSection.tables().isEmpty();
    boolean isCompressed = hasTables || rawBytes >= compression.minDataBytes();
    importer =
        new StateImporter(
            manifest.revision(),
            layout.getFirstRowRank(manifest.getChunkCount()),
            isCompressed ? compression : CompressionPolicy.NONE,
            codedSection);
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
    loadChunk(chunkIndex, chunk, chunk.length);
  }

  /** Like {@link #loadChunk(int, byte[])}, for the first {@code length} bytes of a buffer. */
  public void loadChunk(int chunkIndex, byte[] chunk, int length) {
    ChunkDescriptor descriptor = manifest.chunks().get(chunkIndex);
    if (!descriptor.matchesChunk(chunk, length, isCoded)) {
      throw new MalformedDataException(
          "chunk " + chunkIndex + " of the " + manifest + " does not match its hash");
    }
    if (markStarted(chunkIndex)) {
      // Only a selection lacks the originals.
      if (!manifest.isLocalCopy(chunkIndex) || manifest.keyspaceTable().isSelection()) {
        importerGuard.runGuarded(
            () ->
                importer.importChunk(
                    chunkIndex,
                    descriptor.space(),
                    target -> decodeChunk(chunkIndex, chunk, target)));
      }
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
    if (isCoded && descriptor.compressedBytes() == descriptor.rawBytes()) {
      System.arraycopy(chunk, 0, buffer, 0, descriptor.rawBytes());
    } else {
      ChunkCodec.decompressChunk(
          chunk, descriptor.compressedBytes(), buffer, descriptor.rawBytes());
    }
    ByteReader reader = new ByteReader(buffer, 0, descriptor.rawBytes());
    int firstRank = layout.getFirstRowRank(chunkIndex);
    int entryCount = descriptor.entryCount();
    if (descriptor.space() != Keys.ROW_SPACE) {
      ChunkCodec.readMembers(reader, entryCount, layout.getBaseRank(chunkIndex), target, yielder);
    } else if (isCoded) {
      CodedRowCodec.readRows(reader, buffer, firstRank, entryCount, target, yielder);
    } else {
      ChunkCodec.readRows(reader, buffer, firstRank, entryCount, target, yielder);
    }
    reader.requireEnd();
  }
}
