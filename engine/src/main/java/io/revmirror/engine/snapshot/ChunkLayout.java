package io.revmirror.engine.snapshot;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.HistoryHashMask;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.WiderIndexMarker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The rows and the keyspace of each chunk of a manifest. Immutable. */
public final class ChunkLayout {
  private final SnapshotManifest manifest;
  private final KeyspaceTable table;

  /** For each chunk, the number of rows in the chunks before it; then the total. */
  private final int[] firstRowRanks;

  /** For each chunk, the index of its keyspace in the table, or {@link Scope#NOT_FOUND}. */
  private final int[] keyspaceIndexes;

  private final Map<Integer, Integer> chunkIndexesById = new HashMap<>();
  private final long compressedBytes;

  /**
   * Lays out the chunks, in time linear in their number.
   *
   * @throws MalformedDataException if they do not match the catalog or the keyspaces
   */
  public ChunkLayout(SnapshotManifest manifest) {
    this.manifest = manifest;
    table = manifest.keyspaceTable();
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
      while (nextKeyspace < table.sections().size()
          && getEndRank(nextKeyspace) <= firstRowRanks[index]) {
        nextKeyspace++;
      }
      keyspaceIndexes[index] =
          hasRows ? findKeyspaceOfRows(index, nextKeyspace) : findKeyspaceOfMembers(index);
      chunkIndexesById.put(manifest.getChunkId(index), index);
    }
  }

  /** Returns {@link SnapshotManifest#getCompressedBytes} in constant time. */
  public long getCompressedBytes() {
    return compressedBytes;
  }

  /**
   * Returns the index of the chunk that a request names, or -1. The result does not tell a missing
   * chunk from one that the requester may not read, so that it cannot count those.
   *
   * @param chunkId an id, or an index from a client of 0.5.0, which needs access to all keys
   * @param canRead tests the requester's access to a scope
   */
  public int findChunkIndex(int chunkId, Predicate<Scope> canRead) {
    if (chunkId < KeyspaceTable.MIN_CHUNK_ID) {
      boolean exists = !table.isSelection() && chunkId < keyspaceIndexes.length;
      return exists && canRead.test(Scope.ALL) ? chunkId : -1;
    }
    Integer chunkIndex = chunkIndexesById.get(chunkId);
    return chunkIndex != null && canRead.test(getChunkScope(chunkIndex)) ? chunkIndex : -1;
  }

  /**
   * Returns the manifest of a snapshot that holds only {@code scope}, with the indexes inside it
   * and the markers of wider ones. It describes nothing else: its history hash is masked, and it
   * has no attachment.
   *
   * @throws IllegalArgumentException unless each of its prefixes is a keyspace of the manifest
   */
  public SnapshotManifest selectScope(Scope scope) {
    if (table.isSelection() || !table.keyspaces().hasPrefixes(scope)) {
      throw new IllegalArgumentException("cannot select " + scope + " from the " + manifest);
    }
    List<KeyspaceTable.Section> sections = new ArrayList<>();
    boolean[] isSelected = new boolean[table.sections().size()];
    int selectedRowCount = 0;
    for (byte[] prefix : scope.getPrefixes()) {
      int keyspaceIndex = table.keyspaces().indexOf(prefix);
      isSelected[keyspaceIndex] = true;
      KeyspaceTable.Section section = table.sections().get(keyspaceIndex);
      sections.add(
          new KeyspaceTable.Section(selectedRowCount, section.rowCount(), section.digest()));
      selectedRowCount += section.rowCount();
    }
    List<Integer> sourceIndexes = new ArrayList<>();
    for (int index = 0; index < keyspaceIndexes.length; index++) {
      if (keyspaceIndexes[index] != Scope.NOT_FOUND && isSelected[keyspaceIndexes[index]]) {
        sourceIndexes.add(index);
      }
    }
    return new SnapshotManifest(
        manifest.clusterId(),
        manifest.revision(),
        HistoryHashMask.maskHash(manifest.historyHash()),
        sections.stream().mapToLong(KeyspaceTable.Section::digest).sum(),
        selectIndexes(scope),
        sourceIndexes.stream().map(manifest.chunks()::get).toList(),
        new byte[0],
        new KeyspaceTable(
            scope,
            sections,
            true,
            (int) sourceIndexes.stream().filter(manifest::isLocalCopy).count(),
            sourceIndexes.stream().map(manifest::getChunkId).toList()));
  }

  /** Returns the rank of the chunk's first row, or the row count for the index after the last. */
  int getFirstRowRank(int chunkIndex) {
    return firstRowRanks[chunkIndex];
  }

  int getKeyspaceIndex(int chunkIndex) {
    return keyspaceIndexes[chunkIndex];
  }

  /** Returns the rank from which the index entries of the chunk count their rows. */
  int getBaseRank(int chunkIndex) {
    return manifest.isLocalCopy(chunkIndex) ? getFirstRank(keyspaceIndexes[chunkIndex]) : 0;
  }

  private IndexCatalog selectIndexes(Scope scope) {
    IndexCatalog selected = IndexCatalog.EMPTY;
    for (IndexDefinition index : manifest.catalog().definitions()) {
      if (scope.containsIndex(index.spec())) {
        selected = selected.withIndex(index);
      } else if (WiderIndexMarker.isNeededFor(index.spec())
          && !scope.findOverlappingPrefixes(index.spec().keyPrefix()).isEmpty()) {
        selected = selected.withIndex(WiderIndexMarker.createMarker(index));
      }
    }
    return selected;
  }

  /** Returns the keyspace that the chunk describes alone, or else {@link Scope#ALL}. */
  private Scope getChunkScope(int chunkIndex) {
    int keyspaceIndex = keyspaceIndexes[chunkIndex];
    return keyspaceIndex == Scope.NOT_FOUND
        ? Scope.ALL
        : Scope.of(List.of(table.keyspaces().getPrefix(keyspaceIndex)));
  }

  private int getFirstRank(int keyspaceIndex) {
    return table.sections().get(keyspaceIndex).firstRowRank();
  }

  private long getEndRank(int keyspaceIndex) {
    return (long) getFirstRank(keyspaceIndex) + table.sections().get(keyspaceIndex).rowCount();
  }

  /** {@code candidate} is the first keyspace that ends after the first row of the chunk. */
  private int findKeyspaceOfRows(int chunkIndex, int candidate) {
    int endRank = firstRowRanks[chunkIndex + 1];
    if (candidate == table.sections().size() || endRank <= getFirstRank(candidate)) {
      return Scope.NOT_FOUND;
    }
    if (firstRowRanks[chunkIndex] < getFirstRank(candidate) || endRank > getEndRank(candidate)) {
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
    if (!manifest.isLocalCopy(chunkIndex)) {
      return Scope.NOT_FOUND; // Its ranks count the rows of other keyspaces.
    }
    int keyspaceIndex = table.keyspaces().findPrefixOf(index.spec().keyPrefix());
    if (keyspaceIndex == Scope.NOT_FOUND) {
      throw new MalformedDataException("chunk " + chunkIndex + " is a local copy in no keyspace");
    }
    return keyspaceIndex;
  }
}
