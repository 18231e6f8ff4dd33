package io.revmirror.systemtests.faults.worker;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.client.Index;
import io.revmirror.client.Query;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.RowGuards;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.View;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.history.Mutation;
import io.revmirror.systemtests.faults.history.Observation;
import io.revmirror.systemtests.faults.history.OwnerGuard;
import io.revmirror.systemtests.faults.history.RowState;
import io.revmirror.systemtests.faults.history.Selection;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The table and indexes of one run. A namespace keeps them apart from other data in the store. */
public final class Schema {
  static final String COUNTER_VALUE_PREFIX = "{\"count\":";

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final String namespace;
  private final Table<String> table;

  public Schema(String namespace) {
    this.namespace = namespace;
    table = Table.ofStrings(namespace + "/");
  }

  public String getKeyPrefix() {
    return namespace + "/";
  }

  /** Returns the store's prefix for {@code keyspace}, which is relative to the table. */
  public String getKeyspacePrefix(String keyspace) {
    return getKeyPrefix() + keyspace;
  }

  public Table<String> getTable() {
    return table;
  }

  public String getIndexName(String field) {
    return namespace + "_by_" + field;
  }

  public boolean hasIndex(View view, String field) {
    return view.listIndexes().stream()
        .anyMatch(index -> index.spec().name().equals(getIndexName(field)));
  }

  public IndexSpec createIndexSpec(String field) {
    List<IndexField> fields =
        switch (field) {
          case Items.OWNER ->
              List.of(IndexField.ofJson("/owner"), IndexField.ofJson("/year", FieldType.INTEGER));
          case Items.COLOR ->
              List.of(
                  IndexField.ofJson("/parts/color"),
                  IndexField.ofJson("/parts/size", FieldType.INTEGER));
          default -> List.of(IndexField.ofJson("/parts/" + field));
        };
    byte[] keyPrefix = Keys.fromString(namespace + "/" + Items.KEY_PREFIX);
    return new IndexSpec(getIndexName(field), keyPrefix, fields, field.equals(Items.SERIAL));
  }

  public static RowState toRowState(Row<String> row) {
    return toRowState(row.key(), row);
  }

  static RowState toRowState(String key, Row<String> row) {
    return new RowState(key, row.value(), row.createRevision(), row.modRevision(), row.version());
  }

  /** Returns a tombstone if the commit of {@code revision} has left no {@code row}. */
  static RowState toChangedRow(String key, Optional<Row<String>> row, long revision) {
    return row.map(present -> toRowState(key, present))
        .orElseGet(() -> RowState.ofTombstone(key, revision));
  }

  public Observation runSelection(View view, Selection selection) {
    return switch (selection.type()) {
      case GET -> toObservation(selection, view.getRow(table, selection.operand()).stream());
      case FIND -> toObservation(selection, view.find(createQuery(selection)).stream());
      case COUNT -> Observation.ofCount(selection, view.count(createQuery(selection)));
    };
  }

  /**
   * Runs {@code selections}, except those on the color index while it is absent or building. A
   * partial mirror reports its absence as {@code OUT_OF_SCOPE}.
   */
  List<Observation> runSelections(View view, List<Selection> selections) {
    List<Observation> observations = new ArrayList<>();
    for (Selection selection : selections) {
      try {
        observations.add(runSelection(view, selection));
      } catch (RevmirrorException e) {
        boolean isIndexUnavailable =
            e.getCode() == ErrorCode.INDEX_NOT_FOUND || e.getCode() == ErrorCode.INDEX_NOT_READY;
        boolean isOutOfScope = e.getCode() == ErrorCode.OUT_OF_SCOPE;
        if (selection.field().equals(Items.COLOR) && (isIndexUnavailable || isOutOfScope)) {
          continue;
        }
        if (!isOutOfScope) {
          throw e;
        }
        observations.add(Observation.ofRefusal(selection));
      }
    }
    return observations;
  }

  void applyMutation(Transaction transaction, Mutation write) {
    String key = write.key();
    String operand = write.operand();
    switch (write.type()) {
      case PUT -> {
        if (operand.startsWith(COUNTER_VALUE_PREFIX)) {
          transaction.patch(table, key, operand); // A counter has no other member.
        } else {
          transaction.put(table, key, operand);
        }
      }
      case DELETE -> transaction.delete(table, key);
      case INCREMENT -> transaction.increment(table, key, "/count", Long.parseLong(operand));
      case ADD_PART -> transaction.addToSet(table, key, "/parts", parseObject(operand));
      case REMOVE_PART -> transaction.removeFromSet(table, key, "/parts", parseObject(operand));
    }
  }

  void requireOwner(RowGuards guards, OwnerGuard guard) {
    guards.requireValue(table, guard.key(), "/owner", guard.owner());
  }

  private static Map<?, ?> parseObject(String json) {
    try {
      return MAPPER.readValue(json, Map.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  Query<String> createQuery(Selection selection) {
    Query<String> query;
    if (selection.field().isEmpty()) {
      query = table.selectPrefix(selection.operand());
    } else {
      Index<String> index = table.getIndex(getIndexName(selection.field()));
      query = selection.operand().isEmpty() ? index.select() : index.select(selection.operand());
    }
    if (selection.reverse()) {
      query = query.reverse();
    }
    return selection.limit() == Selection.NO_LIMIT ? query : query.limit(selection.limit());
  }

  private static Observation toObservation(Selection selection, Stream<Row<String>> rows) {
    return Observation.ofRows(selection, rows.map(Schema::toRowState).toList());
  }
}
