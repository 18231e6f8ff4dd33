package io.revmirror.server.validation;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.server.index.MemberChange;
import java.util.ArrayList;
import java.util.List;

/** Everything that one validated commit changes. An empty one takes no revision. */
public record ChangeSet(
    long revision,
    List<RowChange> rowChanges,
    List<MemberChange> memberChanges,
    CatalogChange catalogChange) {

  public boolean isEmpty() {
    return rowChanges.isEmpty() && catalogChange.isEmpty();
  }

  /** Returns the same changes as a commit at {@code newRevision}. */
  ChangeSet withRevision(long newRevision) {
    List<RowChange> renumbered = new ArrayList<>(rowChanges.size());
    for (RowChange change : rowChanges) {
      StoredRow row = change.row();
      if (row != null) {
        long createRevision = row.createRevision() == revision ? newRevision : row.createRevision();
        row = new StoredRow(row.key(), row.value(), createRevision, newRevision, row.version());
      }
      renumbered.add(new RowChange(change.key(), row));
    }
    return new ChangeSet(newRevision, renumbered, memberChanges, catalogChange);
  }

  /** Encodes the changes in the order that keeps every index member's row and tree present. */
  public void writeTo(ChangeBatchBuilder builder) {
    catalogChange.writeTo(builder);
    for (MemberChange change : memberChanges) {
      if (change.delta() < 0) {
        builder.removeIndexMember(change.getTreeId(), change.indexKey(), change.key());
      }
    }
    for (RowChange change : rowChanges) {
      StoredRow row = change.row();
      if (row == null) {
        builder.deleteRow(change.key());
      } else {
        builder.putRow(row.key(), row.value(), row.createRevision(), row.version());
      }
    }
    for (MemberChange change : memberChanges) {
      if (change.delta() > 0) {
        builder.addIndexMember(change.getTreeId(), change.indexKey(), change.key());
      }
    }
  }
}
