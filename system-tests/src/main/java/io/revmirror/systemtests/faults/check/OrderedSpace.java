package io.revmirror.systemtests.faults.check;

import static java.util.Objects.requireNonNull;

import io.revmirror.systemtests.faults.history.Observation;
import io.revmirror.systemtests.faults.history.RowState;
import io.revmirror.systemtests.faults.history.Selection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows by key, or by index entry and key, with the last change of each position. */
final class OrderedSpace {
  private static final String SEPARATOR = "\0";

  /** Sorts after the ranks of the workload, which have one digit. */
  private static final String NULL_RANK = "null";

  private final String field;
  private final NavigableMap<String, RowState> rows = new TreeMap<>();
  private final NavigableMap<String, Long> changeRevisions = new TreeMap<>();

  /** An empty {@code field} orders by key. */
  OrderedSpace(String field) {
    this.field = field;
  }

  /** Replaces a row. A position changes only when a row joins or leaves it. */
  void replaceRow(@Nullable RowState oldRow, @Nullable RowState newRow, long revision) {
    List<String> newPositions = listPositions(newRow);
    for (String position : listPositions(oldRow)) {
      if (!newPositions.contains(position)) {
        rows.remove(position);
        changeRevisions.put(position, revision);
      }
    }
    for (String position : newPositions) {
      if (rows.put(position, requireNonNull(newRow)) == null) {
        changeRevisions.put(position, revision);
      }
    }
  }

  Observation evaluateSelection(Selection selection) {
    return selection.type() == Selection.Type.COUNT
        ? Observation.ofCount(
            selection, (selection.operand().isEmpty() ? rows : selectRange(rows, selection)).size())
        : Observation.ofRows(
            selection, findMembers(selection).stream().map(Map.Entry::getValue).toList());
  }

  /** Returns when a row last joined or left the range that {@code selection} consumes. */
  long getLastChangeRevision(Selection selection) {
    NavigableMap<String, Long> changes = selectRange(changeRevisions, selection);
    List<Map.Entry<String, RowState>> result = findMembers(selection);
    if (result.size() == selection.limit()) {
      changes = changes.headMap(result.getLast().getKey(), true);
    }
    return changes.isEmpty() ? 0 : Collections.max(changes.values());
  }

  private List<Map.Entry<String, RowState>> findMembers(Selection selection) {
    List<Map.Entry<String, RowState>> result = new ArrayList<>();
    Iterator<Map.Entry<String, RowState>> iterator =
        selectRange(rows, selection).entrySet().iterator();
    while (result.size() < selection.limit() && iterator.hasNext()) {
      result.add(iterator.next());
    }
    return result;
  }

  private <V> NavigableMap<String, V> selectRange(
      NavigableMap<String, V> map, Selection selection) {
    String operand = selection.operand();
    String first = field.isEmpty() || operand.isEmpty() ? operand : operand + SEPARATOR;
    String last = selection.type() == Selection.Type.GET ? first : first + Character.MAX_VALUE;
    NavigableMap<String, V> range = map.subMap(first, true, last, true);
    return selection.reverse() ? range.descendingMap() : range;
  }

  private List<String> listPositions(@Nullable RowState row) {
    if (row == null) {
      return List.of();
    }
    if (field.isEmpty()) {
      return List.of(row.key());
    }
    return DecodedItem.listEntries(row, field).stream()
        .map(
            entry ->
                String.join(
                    SEPARATOR, entry.value(), Objects.toString(entry.rank(), NULL_RANK), row.key()))
        .toList();
  }
}
