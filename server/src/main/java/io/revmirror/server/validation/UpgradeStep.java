package io.revmirror.server.validation;

import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.ParsedRow;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.IndexUpgrade.Phase;
import io.revmirror.engine.model.IndexViolation;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.server.index.IndexDeriver;
import io.revmirror.server.index.IndexEntryChange;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link BackfillStep} of a ready index that an earlier version built. It adds the entries that
 * the legacy rules or those of 0.4.0 omitted, then lists the rows that violate the index. It never
 * removes a row or an entry.
 */
final class UpgradeStep {
  private final PendingState pending;
  private final IndexDefinition index;
  private final RowParser parser;
  private final IndexKeyExtractor extractor;
  private final IndexKeyExtractor repairedExtractor;
  private final BackfillScan scan;
  private final boolean addsEmptyJoins;
  private final List<IndexViolation> violations = new ArrayList<>();
  private final boolean isFirstStep;
  private boolean needsCheck;

  UpgradeStep(PendingState pending, IndexDefinition stored, BackfillScan scan) {
    this.scan = scan;
    this.pending = pending;
    isFirstStep = stored.upgrade().phase() == Phase.PENDING;
    index =
        isFirstStep
            ? stored.withProgress(
                stored.spec().keyPrefix(),
                new IndexUpgrade(Phase.REPAIRING, pending.getRevision(), false, List.of(), false))
            : stored;
    parser = new RowParser(List.of(index.spec()));
    extractor = new IndexKeyExtractor(index);
    addsEmptyJoins = BackfillQueue.canAddEmptyJoins(index);
    repairedExtractor =
        addsEmptyJoins
            ? new IndexKeyExtractor(index.withUpgrade(index.upgrade().withOmitsEmptyJoins(false)))
            : extractor;
    needsCheck = index.upgrade().needsCheck();
  }

  ChangeSet buildChangeSet() {
    IndexDefinition advanced =
        isFirstStep
            ? index
            : index.upgrade().phase() == Phase.REPAIRING || addsEmptyJoins
                ? repairRows()
                : listViolations();
    return new ChangeSet(
        pending.getRevision() + 1,
        List.of(),
        scan.getEntryChanges(),
        new CatalogChange(null, advanced));
  }

  private IndexDefinition repairRows() {
    byte[] nextCursor = scan.scanRows(pending, index, this::repairRow);
    IndexCounts counts = new IndexCounts(pending, scan.getEntryChanges());
    needsCheck = needsCheck || scan.getEntryChanges().stream().anyMatch(counts::isDuplicate);
    if (nextCursor != null) {
      return advanceTo(index.upgrade().phase(), nextCursor);
    }
    IndexDefinition repaired =
        needsCheck
            ? advanceTo(Phase.CHECKING, index.spec().keyPrefix())
            : advanceTo(Phase.COMPLETE, new byte[0]);
    return addsEmptyJoins
        ? repaired.withUpgrade(repaired.upgrade().withOmitsEmptyJoins(false))
        : repaired;
  }

  private boolean repairRow(StoredRow row) {
    ParsedRow parsed = parser.openIndexedRow(row);
    try {
      IndexDeriver.emitDifference(
          index,
          repairedExtractor.extractRepairedKeys(parsed),
          extractor.extractStoredKeys(parsed),
          row.key(),
          1,
          scan::addEntry);
    } catch (InvalidValueException e) {
      needsCheck = true;
    }
    return true;
  }

  private IndexDefinition listViolations() {
    for (IndexViolation violation : index.upgrade().violations()) {
      if (!pending.getBackfillQueue().needsRecheck(index)) {
        violations.add(violation);
        continue;
      }
      StoredRow row = pending.getRows().getRow(violation.key());
      if (row != null) {
        checkRow(row);
      }
    }
    byte[] nextCursor =
        index.upgrade().phase() == Phase.CHECKING
            ? scan.scanRows(pending, index, this::checkRow)
            : null;
    return nextCursor == null
        ? advanceTo(Phase.COMPLETE, new byte[0])
        : advanceTo(Phase.CHECKING, nextCursor);
  }

  /** Returns false, without checking {@code row}, if the list of violations is full. */
  private boolean checkRow(StoredRow row) {
    if (violations.size() == IndexUpgrade.MAX_VIOLATION_COUNT) {
      return false;
    }
    try {
      extractor.extractRepairedKeys(parser.openIndexedRow(row)).stream()
          .map(indexKey -> new IndexEntryChange(index, indexKey, row.key(), 1))
          .filter(new IndexCounts(pending, List.of())::isDuplicate)
          .findFirst()
          .map(
              entry ->
                  new IndexViolation(
                      row.key(), entry.indexKey(), IndexCounts.describeDuplicate(entry)))
          .ifPresent(violations::add);
    } catch (InvalidValueException e) {
      violations.add(new IndexViolation(row.key(), new byte[0], String.valueOf(e.getMessage())));
    }
    return true;
  }

  private IndexDefinition advanceTo(Phase phase, byte[] cursor) {
    return index.withProgress(
        cursor,
        new IndexUpgrade(
            phase,
            index.upgrade().startRevision(),
            needsCheck,
            violations,
            index.upgrade().omitsEmptyJoins()));
  }
}
