package io.revmirror.systemtests.faults.check;

import static java.util.Objects.requireNonNull;

import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.Mutation;
import io.revmirror.systemtests.faults.history.Observation;
import io.revmirror.systemtests.faults.history.RowState;
import io.revmirror.systemtests.faults.history.Selection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A sequential model of the store. */
final class ReferenceStore {
  private final Map<String, RowState> rows = new HashMap<>();
  private final Map<String, OrderedSpace> spaces = new HashMap<>();

  ReferenceStore(Set<String> fields) {
    fields.forEach(field -> spaces.put(field, new OrderedSpace(field)));
  }

  Map<String, RowState> getRows() {
    return rows;
  }

  /** Applies {@code writes}, and returns the changes that a listener must receive. */
  List<RowState> applyWrites(List<Mutation> writes, long revision) {
    List<RowState> changes = new ArrayList<>();
    for (Mutation write : writes) {
      RowState oldRow = rows.get(write.key());
      RowState newRow = createRow(oldRow, write, revision);
      spaces.values().forEach(space -> space.replaceRow(oldRow, newRow, revision));
      if (newRow != null) {
        rows.put(write.key(), newRow);
        changes.add(newRow);
      } else if (rows.remove(write.key()) != null) {
        changes.add(RowState.ofTombstone(write.key(), revision));
      }
    }
    return changes;
  }

  /** Gives a row of the tail of {@code recovery} a new revision, and returns the row. */
  RowState renumberRow(RowState oldRow, Event.Recovery recovery, long revision) {
    long createRevision = recovery.renumberRevision(oldRow.createRevision());
    RowState newRow =
        new RowState(oldRow.key(), oldRow.value(), createRevision, revision, oldRow.version());
    spaces.values().forEach(space -> space.replaceRow(oldRow, newRow, revision));
    rows.put(oldRow.key(), newRow);
    return newRow;
  }

  Observation evaluateSelection(Selection selection) {
    return requireNonNull(spaces.get(selection.field())).evaluateSelection(selection);
  }

  long getLastChangeRevision(Selection selection) {
    return requireNonNull(spaces.get(selection.field())).getLastChangeRevision(selection);
  }

  private static @Nullable RowState createRow(
      @Nullable RowState oldRow, Mutation write, long revision) {
    String oldValue = oldRow == null ? null : oldRow.value();
    String value =
        switch (write.type()) {
          case PUT -> write.operand();
          case DELETE -> null;
          case INCREMENT -> {
            long oldCount = oldValue == null ? 0 : Long.parseLong(oldValue.replaceAll("\\D", ""));
            yield "{\"count\":" + (oldCount + Long.parseLong(write.operand())) + "}";
          }
          case ADD_PART -> PartUpdates.addPart(oldValue, write.operand());
          case REMOVE_PART -> PartUpdates.removePart(oldValue, write.operand());
        };
    if (value == null) {
      return null;
    }
    return oldRow == null
        ? new RowState(write.key(), value, revision, revision, 1)
        : new RowState(write.key(), value, oldRow.createRevision(), revision, oldRow.version() + 1);
  }
}
