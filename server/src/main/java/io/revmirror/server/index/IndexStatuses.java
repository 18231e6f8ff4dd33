package io.revmirror.server.index;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.IndexUpgrade.Phase;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.admin.IndexStatus;
import java.util.ArrayList;
import java.util.List;

/** Describes the progress and the violations of an index to operators. */
public final class IndexStatuses {
  private IndexStatuses() {}

  public static IndexStatus createStatus(EngineView view, IndexDefinition index) {
    KeyRange coveredRange = KeyRange.ofPrefix(index.spec().keyPrefix());
    long coveredRowCount = view.countRows(coveredRange);
    String name = index.spec().name();
    if (index.state() == IndexState.FAILED) {
      return new IndexStatus(
          name, index.state(), 0, coveredRowCount, toSingleLine(index.failure()), 0);
    }
    long indexedRowCount =
        index.isReady()
                && index.upgrade().phase() != Phase.REPAIRING
                && !index.upgrade().omitsEmptyJoins()
            ? coveredRowCount
            : index.backfillCursor().length == 0
                ? 0
                : view.countRows(new KeyRange(coveredRange.from(), index.backfillCursor()));
    return new IndexStatus(
        name,
        index.getQueryState(),
        indexedRowCount,
        coveredRowCount,
        describeUpgrade(index.upgrade()),
        view.countIndex(index.id(), KeyRange.ALL));
  }

  /** A message can quote a field value with a line break. */
  private static String toSingleLine(String message) {
    return message.replace("\n", "\\n").replace("\r", "\\r");
  }

  private static String describeUpgrade(IndexUpgrade upgrade) {
    List<String> parts = new ArrayList<>();
    upgrade.violations().forEach(violation -> parts.add(toSingleLine(violation.message())));
    switch (upgrade.phase()) {
      case PENDING, REPAIRING -> parts.add("adding the entries that an earlier version omitted");
      case CHECKING -> parts.add("further rows may violate the index");
      case COMPLETE -> {
        if (upgrade.omitsEmptyJoins()) {
          parts.add("adding the entries of rows with empty arrays");
        }
      }
    }
    return String.join("\n", parts);
  }
}
