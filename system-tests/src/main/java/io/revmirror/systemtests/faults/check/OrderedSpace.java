package io.revmirror.systemtests.faults.check;

import static java.util.Objects.requireNonNull;

import io.revmirror.systemtests.faults.history.Observation;
import io.revmirror.systemtests.faults.history.RowState;
import io.revmirror.systemtests.faults.history.Selection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows by key, or by one JSON member and key, with the last change of each position. */
final class OrderedSpace {
  private static final String SEPARATOR = "\0";

  private final String field;
  private final String memberPrefix;
  private final NavigableMap<String, RowState> rows = new TreeMap<>();
  private final NavigableMap<String, Long> changeRevisions = new TreeMap<>();

  /** An empty {@code field} orders by key. */
  OrderedSpace(String field) {
    this.field = field;
    memberPrefix = "\"" + field + "\":\"";
  }

  /** Replaces a row. A position changes only when a row joins or leaves it. */
  void replaceRow(@Nullable RowState oldRow, @Nullable RowState newRow, long revision) {
    String oldPosition = oldRow == null ? null : findPosition(oldRow);
    String newPosition = newRow == null ? null : findPosition(newRow);
    if (oldPosition != null && !oldPosition.equals(newPosition)) {
      rows.remove(oldPosition);
      changeRevisions.put(oldPosition, revision);
    }
    if (newPosition != null && rows.put(newPosition, requireNonNull(newRow)) == null) {
      changeRevisions.put(newPosition, revision);
    }
  }

  Observation evaluateSelection(Selection selection) {
    return selection.type() == Selection.Type.COUNT
        ? Observation.ofCount(
            selection, (selection.operand().isEmpty() ? rows : selectRange(rows, selection)).size())
        : Observation.ofRows(selection, findRows(selection));
  }

  /** Returns when a row last joined or left the range that {@code selection} consumes. */
  long getLastChangeRevision(Selection selection) {
    NavigableMap<String, Long> changes = selectRange(changeRevisions, selection);
    List<RowState> result = findRows(selection);
    if (result.size() == selection.limit()) {
      changes = changes.headMap(requireNonNull(findPosition(result.getLast())), true);
    }
    return changes.isEmpty() ? 0 : Collections.max(changes.values());
  }

  @Nullable String findFieldValue(RowState row) {
    int memberIndex = row.value().indexOf(memberPrefix);
    if (memberIndex < 0) {
      return null;
    }
    int start = memberIndex + memberPrefix.length();
    return row.value().substring(start, row.value().indexOf("\"", start));
  }

  private List<RowState> findRows(Selection selection) {
    List<RowState> result = new ArrayList<>();
    Iterator<RowState> iterator = selectRange(rows, selection).values().iterator();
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

  private @Nullable String findPosition(RowState row) {
    if (field.isEmpty()) {
      return row.key();
    }
    String value = findFieldValue(row);
    return value == null ? null : value + SEPARATOR + row.key();
  }
}
