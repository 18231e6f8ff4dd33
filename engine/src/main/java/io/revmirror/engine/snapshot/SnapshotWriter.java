package io.revmirror.engine.snapshot;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.memory.ResourceGuard;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.snapshot.ChunkCodec.Compressor;
import io.revmirror.engine.store.CodedSection;
import io.revmirror.engine.store.StateExporter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a view as chunks and a manifest. Thread-safe: chunks are delimited one after another,
 * which is cheap, and can be encoded in parallel.
 *
 * <p>Chunk boundaries and bytes depend only on the rows, index entries and keyspaces, so replicas
 * of one revision write identical chunks. That does not hold for a <em>coded</em> snapshot, which
 * has the values as this engine stores them, and is for its own cache directory.
 */
public final class SnapshotWriter implements AutoCloseable {
  private static final int TARGET_CHUNK_BYTES = 1 << 20;

  /** About twice the time of each half of the work on a chunk, delimiting and encoding. */
  private static final long YIELD_DURATION_NANOS = 8_000_000;

  /** The entries of a chunk. Those of an index count their rows from {@code baseRank}. */
  private record EntryRange(int space, int fromRank, int entryCount, int baseRank) {}

  private final EngineView view;
  private final int targetChunkBytes;
  private final BooleanSupplier isBackground;
  private final boolean isCoded;
  private final Map<Integer, Long> digestsBySpace = new ConcurrentSkipListMap<>();
  private final StateExporter exporter;
  private final ResourceGuard exporterGuard;
  private final Queue<Compressor> idleCompressors = new ConcurrentLinkedQueue<>();
  private final Map<Integer, ChunkDescriptor> descriptorsByIndex = new ConcurrentSkipListMap<>();
  private final Deque<Integer> remainingSpaces = new ArrayDeque<>(List.of(Keys.ROW_SPACE));

  /** The ranks at which a keyspace starts or ends, and so a chunk of rows. */
  private final NavigableSet<Integer> keyspaceBounds = new TreeSet<>(List.of(Integer.MAX_VALUE));

  private final Scope keyspaces;
  private final List<KeyspaceTable.Section> sections = new ArrayList<>();

  /** The local copies ({@link KeyspaceTable}) that {@link #nextChunk} has not returned yet. */
  private final Deque<EntryRange> remainingCopies = new ArrayDeque<>();

  private int localCopyCount;
  private int nextRank;
  private int chunkCount;

  /** The caller keeps {@code view} open until {@link #finish}, and closes it. */
  public SnapshotWriter(EngineView view) {
    this(view, TARGET_CHUNK_BYTES);
  }

  /** Creates a writer that yields the processor to other threads while {@code isBackground}. */
  public SnapshotWriter(EngineView view, BooleanSupplier isBackground) {
    this(view, TARGET_CHUNK_BYTES, isBackground, false);
  }

  SnapshotWriter(EngineView view, int targetChunkBytes) {
    this(view, targetChunkBytes, () -> false, false);
  }

  SnapshotWriter(
      EngineView view, int targetChunkBytes, BooleanSupplier isBackground, boolean isCoded) {
    this.isCoded = isCoded;
    this.isBackground = isBackground;
    this.view = view;
    this.targetChunkBytes = targetChunkBytes;
    keyspaces = isCoded ? Scope.NONE : view.getCatalog().prefixes().getKeyspaces();
    exporter = new StateExporter(view);
    exporterGuard = new ResourceGuard("snapshot writer", exporter.createReleaser());
    IndexTrees.describeTrees(view.getCatalog())
        .forEach(definition -> remainingSpaces.add(definition.id()));
  }

  /** Creates the writer of a coded snapshot. */
  public static SnapshotWriter createCoded(EngineView view, BooleanSupplier isBackground) {
    return new SnapshotWriter(view, TARGET_CHUNK_BYTES, isBackground, true);
  }

  /** Delimits the next chunk, or returns null after the last. */
  public synchronized @Nullable PendingChunk nextChunk() {
    if (sections.size() < keyspaces.getPrefixCount()) {
      exporterGuard.runGuarded(this::delimitKeyspaces);
    }
    while (!remainingSpaces.isEmpty()) {
      int space = remainingSpaces.getFirst();
      int fromRank = nextRank;
      int endRowRank = requireNonNull(keyspaceBounds.higher(fromRank));
      int entryCount =
          exporterGuard.callGuarded(
              () ->
                  exporter.delimitChunk(
                      space, fromRank, endRowRank, targetChunkBytes, createYielder()::countEntry));
      if (entryCount > 0) {
        nextRank += entryCount;
        EntryRange range = new EntryRange(space, fromRank, entryCount, 0);
        addLocalCopy(range);
        return new PendingChunk(chunkCount++, range);
      }
      remainingSpaces.removeFirst();
      nextRank = 0;
    }
    return remainingCopies.isEmpty()
        ? null
        : new PendingChunk(chunkCount++, remainingCopies.remove());
  }

  /** Returns the share of the rows that have been delimited, from 0 to 99. */
  public synchronized int estimateProgressPercent() {
    boolean hasRemainingRows =
        remainingSpaces.contains(Keys.ROW_SPACE) && nextRank < view.getRowCount();
    return hasRemainingRows ? (int) (99L * nextRank / view.getRowCount()) : 99;
  }

  /**
   * Returns null unless the snapshot is coded. Every chunk must have been encoded.
   *
   * @throws IllegalStateException if the chunks do not have the digest of the view
   */
  public @Nullable CodedSection createCodedSection() {
    return isCoded ? exporter.createCodedSection(digestsBySpace) : null;
  }

  /** Returns the manifest and closes this writer. Every chunk must have been encoded. */
  public synchronized SnapshotManifest finish(UUID clusterId, byte[] attachment) {
    List<ChunkDescriptor> chunks = List.copyOf(descriptorsByIndex.values());
    if (!remainingSpaces.isEmpty() || !remainingCopies.isEmpty() || chunks.size() != chunkCount) {
      throw new IllegalStateException(
          "the snapshot is incomplete after " + chunks.size() + " encoded chunks");
    }
    close();
    return new SnapshotManifest(
        clusterId,
        view.getRevision(),
        view.getHistoryHash(),
        view.getDigest(),
        view.getCatalog(),
        chunks,
        attachment,
        sections.isEmpty()
            ? KeyspaceTable.EMPTY
            : new KeyspaceTable(
                keyspaces,
                sections,
                false,
                localCopyCount,
                KeyspaceTable.generateChunkIds(view.getHistoryHash(), chunkCount)));
  }

  /** Frees the writer's memory as soon as no chunk is being encoded. */
  @Override
  public void close() {
    exporterGuard.close();
  }

  private void delimitKeyspaces() {
    for (byte[] prefix : keyspaces.getPrefixes()) {
      int firstRank = (int) view.countRows(new KeyRange(new byte[0], prefix));
      int rowCount = (int) view.countRows(KeyRange.ofPrefix(prefix));
      long digest =
          exporter.computeKeyspaceDigest(
              prefix, firstRank, rowCount, () -> createYielder().yieldProcessor());
      sections.add(new KeyspaceTable.Section(firstRank, rowCount, digest));
      keyspaceBounds.addAll(List.of(firstRank, firstRank + rowCount));
    }
  }

  /** Does nothing unless {@code range} belongs to an index inside a keyspace. */
  private void addLocalCopy(EntryRange range) {
    IndexDefinition index = view.getCatalog().findById(range.space());
    int keyspaceIndex =
        index == null ? Scope.NOT_FOUND : keyspaces.findPrefixOf(index.spec().keyPrefix());
    if (keyspaceIndex != Scope.NOT_FOUND) {
      int baseRank = sections.get(keyspaceIndex).firstRowRank();
      remainingCopies.add(
          new EntryRange(range.space(), range.fromRank(), range.entryCount(), baseRank));
      localCopyCount++;
    }
  }

  private ProcessorYielder createYielder() {
    return new ProcessorYielder(isBackground.getAsBoolean() ? YIELD_DURATION_NANOS : 0);
  }

  /** A delimited chunk that any thread can encode. */
  public final class PendingChunk {
    private final int index;
    private final int space;
    private final int fromRank;
    private final int entryCount;
    private final int baseRank;

    private PendingChunk(int index, EntryRange range) {
      this.index = index;
      space = range.space();
      fromRank = range.fromRank();
      entryCount = range.entryCount();
      baseRank = range.baseRank();
    }

    /** Returns the index of this chunk in the manifest. */
    public int getIndex() {
      return index;
    }

    /** Returns the compressed chunk. */
    public byte[] encode() {
      Compressor idleCompressor = idleCompressors.poll();
      Compressor compressor = idleCompressor != null ? idleCompressor : new Compressor();
      ByteWriter raw = compressor.beginChunk();
      ProcessorYielder yielder = createYielder();
      boolean isCompressed = exporterGuard.callGuarded(() -> writeEntries(raw, yielder));
      byte[] chunk = isCompressed ? compressor.compressChunk(yielder) : raw.toByteArray();
      if (isCoded && chunk.length >= raw.getSize() && isCompressed) {
        chunk = raw.toByteArray();
      }
      byte[] sha256 = ChunkDescriptor.computeHash(chunk, chunk.length, isCoded);
      descriptorsByIndex.put(
          index, new ChunkDescriptor(space, entryCount, raw.getSize(), chunk.length, sha256));
      idleCompressors.add(compressor);
      return chunk;
    }

    /** Returns whether to compress them. */
    private boolean writeEntries(ByteWriter raw, ProcessorYielder yielder) {
      if (space != Keys.ROW_SPACE) {
        writeMembers(raw, yielder);
        return !isCoded;
      }
      if (isCoded) {
        return writeCodedRows(raw, yielder);
      }
      exporter.exportRows(
          fromRank,
          entryCount,
          row -> {
            ChunkCodec.writeRow(row, raw);
            yielder.countEntry();
          });
      return true;
    }

    private boolean writeCodedRows(ByteWriter raw, ProcessorYielder yielder) {
      CodedRowCodec.RowWriter rows = new CodedRowCodec.RowWriter(raw);
      long digest =
          exporter.exportCodedRows(
              fromRank,
              entryCount,
              (row, coded, digestTerm) -> {
                rows.writeRow(row, coded, digestTerm);
                yielder.countEntry();
              });
      digestsBySpace.merge(space, digest, Long::sum);
      return rows.isMostlyUncoded();
    }

    private void writeMembers(ByteWriter raw, ProcessorYielder yielder) {
      if (isCoded) {
        long digest =
            exporter.computeMemberDigest(space, fromRank, entryCount, yielder::countEntry);
        digestsBySpace.merge(space, digest, Long::sum);
      }
      ChunkCodec.MemberWriter members = new ChunkCodec.MemberWriter(raw);
      exporter.exportMembers(
          space,
          fromRank,
          entryCount,
          (indexKey, rowRank) -> {
            members.accept(indexKey, rowRank - baseRank);
            yielder.countEntry();
          });
    }
  }
}
