package io.revmirror.engine.store;

import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import org.jspecify.annotations.Nullable;

/** Visits the members of two trees in their common order. */
final class MergedScan {
  /** A scanner with the member that it returned last. */
  private static final class Input {
    private final RowScanner scanner;
    private @Nullable StoredRow row;

    Input(RowScanner scanner) {
      this.scanner = scanner;
      this.row = scanner.nextRow();
    }
  }

  private MergedScan() {}

  static void visitMembers(
      RowScanner mainTree,
      RowScanner nullTree,
      boolean reverse,
      long limit,
      IndexEntryVisitor visitor) {
    Input first = new Input(mainTree);
    Input second = new Input(nullTree);
    for (long count = 0; count < limit; count++) {
      Input next = selectNext(first, second, reverse);
      if (next.row == null || !visitor.visitEntry(next.scanner.getIndexKey(), next.row)) {
        return;
      }
      next.row = next.scanner.nextRow();
    }
  }

  /** The trees share no index key, so row keys never decide the order. */
  private static Input selectNext(Input first, Input second, boolean reverse) {
    if (first.row == null || second.row == null) {
      return first.row == null ? second : first;
    }
    int order = Keys.ORDER.compare(first.scanner.getIndexKey(), second.scanner.getIndexKey());
    return (order < 0) != reverse ? first : second;
  }
}
