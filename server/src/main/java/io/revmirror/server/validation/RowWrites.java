package io.revmirror.server.validation;

import io.revmirror.engine.EngineView;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Write;
import java.util.ArrayList;
import java.util.List;

/** Executes the puts, deletes and updates of a request. */
final class RowWrites {
  private static final int PREFETCH_KEY_COUNT = 64;

  private RowWrites() {}

  /**
   * Adds {@code writes} to {@code draft}, overlapping the cache misses in its base {@code view}.
   */
  static void executeWrites(List<Write> writes, EngineView view, CommitDraft draft) {
    for (int index = 0; index < writes.size(); index++) {
      if (index % PREFETCH_KEY_COUNT == 0) {
        int endIndex = Math.min(writes.size(), index + PREFETCH_KEY_COUNT);
        view.prefetchRows(listKeys(writes.subList(index, endIndex)));
      }
      switch (writes.get(index)) {
        case Write.Put put -> draft.putRow(put);
        case Write.Delete delete -> draft.deleteRow(delete.key());
        case Write.DeleteAbsentKeys deletion -> draft.deleteAbsentKeys(deletion.range());
        case Write.Update update -> draft.updateRow(update);
        case Write.CreateIndex _, Write.DropIndex _, Write.PutPrefixEntry _ ->
            throw new CommitException(
                ErrorCode.INVALID_REQUEST,
                "a commit that changes an index, a keyspace or a schema has %d writes, expected 1"
                    .formatted(writes.size()));
      }
    }
  }

  /** Returns the key of each write that has one. */
  static List<byte[]> listKeys(List<Write> writes) {
    List<byte[]> keys = new ArrayList<>(writes.size());
    for (Write write : writes) {
      switch (write) {
        case Write.Put put -> keys.add(put.key());
        case Write.Delete delete -> keys.add(delete.key());
        case Write.Update update -> keys.add(update.key());
        case Write.DeleteAbsentKeys _,
            Write.CreateIndex _,
            Write.DropIndex _,
            Write.PutPrefixEntry _ -> {}
      }
    }
    return keys;
  }
}
