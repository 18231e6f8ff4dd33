package io.revmirror.engine.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.Scope;
import java.util.List;

/**
 * Where the keyspaces lie in a snapshot, whose chunks of rows end at their bounds.
 *
 * @param sections one for each prefix of {@code keyspaces}
 * @param isSelection whether the manifest lists only these keyspaces' chunks of a larger snapshot,
 *     its <em>source</em>
 * @param sourceIndexes in a selection, the ascending index of each chunk in the source
 */
public record KeyspaceTable(
    Scope keyspaces, List<Section> sections, boolean isSelection, List<Integer> sourceIndexes) {
  public static final KeyspaceTable EMPTY = ofSections(Scope.NONE, List.of());

  /**
   * One keyspace.
   *
   * @param firstRowRank the number of rows before it in the source, which its index entries include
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
    sourceIndexes = List.copyOf(sourceIndexes);
    if (sections.size() != keyspaces.getPrefixCount()) {
      throw new MalformedDataException(
          sections.size() + " sections do not match the keyspaces " + keyspaces);
    }
  }

  static KeyspaceTable ofSections(Scope keyspaces, List<Section> sections) {
    return new KeyspaceTable(keyspaces, sections, false, List.of());
  }

  static KeyspaceTable readFrom(ByteReader reader) {
    return new KeyspaceTable(
        Scope.readFrom(reader),
        reader.readList(Section::readFrom),
        reader.readBoolean(),
        reader.readList(ByteReader::readVarInt));
  }

  void writeTo(ByteWriter writer) {
    keyspaces.writeTo(writer);
    writer.writeList(sections, Section::writeTo).writeBoolean(isSelection);
    writer.writeList(sourceIndexes, (index, output) -> output.writeVarInt(index));
  }
}
