package io.revmirror.server.validation;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.server.index.MemberChange;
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

  /** Encodes the changes in the order that keeps every index member's row present. */
  public void writeTo(ChangeBatchBuilder builder) {
    for (MemberChange change : memberChanges) {
      if (change.delta() < 0) {
        builder.removeIndexMember(change.index().id(), change.indexKey(), change.key());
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
        builder.addIndexMember(change.index().id(), change.indexKey(), change.key());
      }
    }
    catalogChange.writeTo(builder);
  }
}
