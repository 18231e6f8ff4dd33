package io.revmirror.engine.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.codec.Sha256;
import io.revmirror.engine.model.Scope;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Where the keyspaces lie in a snapshot, whose chunks of rows end at their bounds.
 *
 * <p>An index entry names its row by rank, which counts the rows of other keyspaces. So each chunk
 * of an index inside a keyspace also has a <em>local copy</em>, whose ranks count from the start of
 * that keyspace. A partial mirror loads only that copy, and any other reader only the original.
 *
 * @param sections one for each prefix of {@code keyspaces}
 * @param isSelection whether the manifest lists only these keyspaces' rows and local copies
 * @param localCopyCount the number of local copies, which are the last chunks of the manifest
 * @param chunkIds for each chunk, the id by which nodes and peers know it; empty without keyspaces
 */
public record KeyspaceTable(
    Scope keyspaces,
    List<Section> sections,
    boolean isSelection,
    int localCopyCount,
    List<Integer> chunkIds) {
  public static final KeyspaceTable EMPTY =
      new KeyspaceTable(Scope.NONE, List.of(), false, 0, List.of());

  /** Above the index of any chunk, so that a request can name a chunk by either. */
  static final int MIN_CHUNK_ID = 1 << 30;

  /**
   * One keyspace.
   *
   * @param firstRowRank the number of rows before it in the chunks of the manifest
   * @param digest that of its rows, and of the entries of the indexes that lie inside it
   */
  public record Section(int firstRowRank, int rowCount, long digest) {
    private static Section readFrom(ByteReader reader) {
      return new Section(reader.readVarInt(), reader.readVarInt(), reader.readLong());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarInt(firstRowRank).writeVarInt(rowCount).writeLong(digest);
    }
  }

  public KeyspaceTable {
    sections = List.copyOf(sections);
    chunkIds = List.copyOf(chunkIds);
    if (sections.size() != keyspaces.getPrefixCount()) {
      throw new MalformedDataException(
          sections.size() + " sections do not match the keyspaces " + keyspaces);
    }
  }

  /**
   * Returns distinct ids that are the same on every node. They disclose no chunk's position to a
   * partial mirror, which does not know {@code historyHash}.
   */
  static List<Integer> generateChunkIds(long historyHash, int chunkCount) {
    Set<Integer> ids = new LinkedHashSet<>();
    for (int counter = 0; ids.size() < chunkCount; counter++) {
      byte[] input = new ByteWriter().writeLong(historyHash).writeInt(counter).toByteArray();
      ids.add(MIN_CHUNK_ID | (new ByteReader(Sha256.computeHash(input)).readInt() >>> 2));
    }
    return List.copyOf(ids);
  }

  static KeyspaceTable readFrom(ByteReader reader) {
    return new KeyspaceTable(
        Scope.readFrom(reader),
        reader.readList(Section::readFrom),
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readList(ByteReader::readVarInt));
  }

  void writeTo(ByteWriter writer) {
    keyspaces.writeTo(writer);
    writer.writeList(sections, Section::writeTo).writeBoolean(isSelection);
    writer.writeVarInt(localCopyCount).writeList(chunkIds, (id, output) -> output.writeVarInt(id));
  }

  KeyspaceTable withoutLocalCopies() {
    return new KeyspaceTable(
        keyspaces, sections, isSelection, 0, chunkIds.subList(0, chunkIds.size() - localCopyCount));
  }
}
