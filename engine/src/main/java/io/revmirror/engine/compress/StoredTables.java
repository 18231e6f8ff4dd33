package io.revmirror.engine.compress;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The symbol tables of an engine, and those that its groups use, as a snapshot stores them.
 *
 * <pre>
 * tables = tableCount:varint (tableId:u8 list&lt;symbol:bytes&gt;)* list&lt;group&gt;
 * group  = groupIndex:u8 tableId:u8 expectedRatioPercent:u8
 * </pre>
 */
public final class StoredTables {
  record Group(int groupIndex, int tableId, int expectedRatioPercent) {}

  private final SortedMap<Integer, SymbolTable> tablesById;
  private final List<Group> groups;

  StoredTables(SortedMap<Integer, SymbolTable> tablesById, List<Group> groups) {
    this.tablesById = tablesById;
    this.groups = groups;
  }

  /** Throws {@link MalformedDataException} unless every id and symbol is valid. */
  public static StoredTables readFrom(ByteReader reader) {
    SortedMap<Integer, SymbolTable> tablesById = new TreeMap<>();
    int previousId = TableRegistry.NO_TABLE;
    for (int count = reader.readVarInt(); count > 0; count--) {
      int tableId = reader.readByte();
      if (tableId <= previousId || tableId > TableRegistry.MAX_TABLE_ID) {
        throw new MalformedDataException(
            "symbol table id %d follows %d, limit %d"
                .formatted(tableId, previousId, TableRegistry.MAX_TABLE_ID));
      }
      tablesById.put(tableId, SymbolTable.readFrom(reader));
      previousId = tableId;
    }
    List<Group> groups =
        reader.readList(
            TableLearner.GROUP_COUNT,
            input -> new Group(input.readByte(), input.readByte(), input.readByte()));
    for (Group group : groups) {
      if (group.groupIndex >= TableLearner.GROUP_COUNT || !tablesById.containsKey(group.tableId)) {
        throw new MalformedDataException(group + " has an unknown groupIndex or tableId");
      }
    }
    return new StoredTables(tablesById, groups);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(tablesById.size());
    tablesById.forEach((tableId, table) -> table.writeTo(writer.writeByte(tableId)));
    writer.writeList(
        groups,
        (group, output) ->
            output
                .writeByte(group.groupIndex)
                .writeByte(group.tableId)
                .writeByte(group.expectedRatioPercent));
  }

  public boolean isEmpty() {
    return tablesById.isEmpty();
  }

  SortedMap<Integer, SymbolTable> getTablesById() {
    return tablesById;
  }

  List<Group> getGroups() {
    return groups;
  }
}
