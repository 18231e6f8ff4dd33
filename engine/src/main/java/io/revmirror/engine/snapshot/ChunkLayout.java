package io.revmirror.engine.snapshot;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.HistoryHashMask;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import java.util.ArrayList;
import java.util.List;

/** The rows and the keyspace of each chunk of a manifest. Immutable. */
public final class ChunkLayout {
  private final SnapshotManifest manifest;
  private final KeyspaceTable table;

  /** For each chunk, the number of rows in the chunks before it; then the total. */
  private final int[] firstRowRanks;

  /** For each chunk, the index of its keyspace in the table, or {@link Scope#NOT_FOUND}. */
  private final int[] keyspaceIndexes;

  /** For each keyspace, the number of rows before it in the chunks of this manifest. */
  private final long[] keyspaceRanks;

  private final long compressedBytes;

  /**
   * Lays out the chunks, in time linear in their number.
   *
   * @throws MalformedDataException if they do not match the catalog or the keyspaces
   */
  public ChunkLayout(SnapshotManifest manifest) {
    this.manifest = manifest;
    table = manifest.keyspaceTable();
    keyspaceRanks = computeKeyspaceRanks(table);
    compressedBytes = manifest.getCompressedBytes();
    firstRowRanks = new int[manifest.getChunkCount() + 1];
    keyspaceIndexes = new int[manifest.getChunkCount()];
    int nextKeyspace = 0;
    for (int index = 0; index < keyspaceIndexes.length; index++) {
      ChunkDescriptor chunk = manifest.chunks().get(index);
      boolean hasRows = chunk.space() == Keys.ROW_SPACE;
      firstRowRanks[index + 1] = firstRowRanks[index] + (hasRows ? chunk.entryCount() : 0);
      if (firstRowRanks[index + 1] < 0) {
        throw new MalformedDataException(manifest + " exceeds " + Integer.MAX_VALUE + " rows");
      }
      while (nextKeyspace < keyspaceRanks.length
          && getEndRank(nextKeyspace) <= firstRowRanks[index]) {
        nextKeyspace++;
      }
      keyspaceIndexes[index] =
          hasRows ? findKeyspaceOfRows(index, nextKeyspace) : findKeyspaceOfMembers(index);
    }
  }

  /** Returns {@link SnapshotManifest#getCompressedBytes} in constant time. */
  public long getCompressedBytes() {
    return compressedBytes;
  }

  /** Returns the keyspace that holds all entries of the chunk, or else {@link Scope#ALL}. */
  public Scope getChunkScope(int chunkIndex) {
    int keyspaceIndex = keyspaceIndexes[chunkIndex];
    return keyspaceIndex == Scope.NOT_FOUND
        ? Scope.ALL
        : Scope.of(List.of(table.keyspaces().getPrefix(keyspaceIndex)));
  }

  /**
   * Returns the manifest of a snapshot that holds only {@code scope}, with the indexes inside it.
   * It describes nothing else: its history hash is masked, and it has no attachment.
   *
   * @throws IllegalArgumentException unless each of its prefixes is a keyspace of the manifest
   */
  public SnapshotManifest selectScope(Scope scope) {
    if (table.isSelection() || !table.keyspaces().hasPrefixes(scope)) {
      throw new IllegalArgumentException("cannot select " + scope + " from the " + manifest);
    }
    List<KeyspaceTable.Section> sections = new ArrayList<>();
    boolean[] isSelected = new boolean[keyspaceRanks.length];
    for (byte[] prefix : scope.getPrefixes()) {
      int keyspaceIndex = table.keyspaces().indexOf(prefix);
      isSelected[keyspaceIndex] = true;
      sections.add(table.sections().get(keyspaceIndex));
    }
    List<Integer> sourceIndexes = new ArrayList<>();
    for (int index = 0; index < keyspaceIndexes.length; index++) {
      if (keyspaceIndexes[index] != Scope.NOT_FOUND && isSelected[keyspaceIndexes[index]]) {
        sourceIndexes.add(index);
      }
    }
    IndexCatalog catalog = manifest.catalog();
    return new SnapshotManifest(
        manifest.clusterId(),
        manifest.revision(),
        HistoryHashMask.maskHash(manifest.historyHash()),
        sections.stream().mapToLong(KeyspaceTable.Section::digest).sum(),
        new IndexCatalog(
            catalog.definitions().stream()
                .filter(index -> scope.containsIndex(index.spec()))
                .toList(),
            catalog.nextIndexId()),
        sourceIndexes.stream().map(manifest.chunks()::get).toList(),
        new byte[0],
        new KeyspaceTable(scope, sections, true, sourceIndexes));
  }

  /** Returns the rank of the chunk's first row, or the row count for the index after the last. */
  int getFirstRowRank(int chunkIndex) {
    return firstRowRanks[chunkIndex];
  }

  int getKeyspaceIndex(int chunkIndex) {
    return keyspaceIndexes[chunkIndex];
  }

  /** Returns how many rows of the source that precede the chunk's keyspace are not selected. */
  long countOmittedRows(int chunkIndex) {
    int keyspaceIndex = keyspaceIndexes[chunkIndex];
    return keyspaceIndex == Scope.NOT_FOUND
        ? 0
        : table.sections().get(keyspaceIndex).firstRowRank() - keyspaceRanks[keyspaceIndex];
  }

  private static long[] computeKeyspaceRanks(KeyspaceTable table) {
    long[] ranks = new long[table.sections().size()];
    long selectedRowCount = 0;
    for (int index = 0; index < ranks.length; index++) {
      KeyspaceTable.Section section = table.sections().get(index);
      ranks[index] = table.isSelection() ? selectedRowCount : section.firstRowRank();
      selectedRowCount += section.rowCount();
    }
    return ranks;
  }

  private long getEndRank(int keyspaceIndex) {
    return keyspaceRanks[keyspaceIndex] + table.sections().get(keyspaceIndex).rowCount();
  }

  /** {@code candidate} is the first keyspace that ends after the first row of the chunk. */
  private int findKeyspaceOfRows(int chunkIndex, int candidate) {
    int endRank = firstRowRanks[chunkIndex + 1];
    if (candidate == keyspaceRanks.length || endRank <= keyspaceRanks[candidate]) {
      return Scope.NOT_FOUND;
    }
    if (firstRowRanks[chunkIndex] < keyspaceRanks[candidate] || endRank > getEndRank(candidate)) {
      throw new MalformedDataException("chunk " + chunkIndex + " crosses the bound of a keyspace");
    }
    return candidate;
  }

  private int findKeyspaceOfMembers(int chunkIndex) {
    int space = manifest.chunks().get(chunkIndex).space();
    IndexDefinition index = manifest.catalog().findById(space);
    if (index == null) {
      throw new MalformedDataException(
          "chunk " + chunkIndex + " belongs to the unknown index " + space);
    }
    return table.keyspaces().findPrefixOf(index.spec().keyPrefix());
  }
}
