package io.revmirror.server.validation;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.JsonUpdates;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the guards and writes of a request into a change set. Row guards see the state before the
 * writes, and count guards the state after them.
 */
public final class WriteValidator {
  /** A count guard costs time in proportion to the pending changes in its range. */
  private static final int MAX_COUNT_GUARDS = 256;

  private final PendingState pending;
  private final int maxCommitBytes;

  public WriteValidator(PendingState pending, int maxCommitBytes) {
    this.pending = pending;
    this.maxCommitBytes = maxCommitBytes;
  }

  /**
   * Returns what the request would change at the next revision.
   *
   * @param prepared the effect of {@code writes}, if it is known and still current
   * @throws CommitException if it is rejected
   */
  public ChangeSet validateWrites(
      List<Guard> guards, List<Write> writes, @Nullable PreparedWrites prepared) {
    ChangeSet changes =
        prepared != null && guards.isEmpty() && !prepared.changes().changesUniqueIndex()
            ? prepared.changes().withRevision(pending.getRevision() + 1)
            : pending.readState(() -> evaluateRequest(guards, writes, prepared));
    pending.requireIndexableRows(changes);
    return changes;
  }

  private ChangeSet evaluateRequest(
      List<Guard> guards, List<Write> writes, @Nullable PreparedWrites prepared) {
    List<Guard> countGuards =
        guards.isEmpty() ? guards : checkRowGuards(guards, pending.createDraft(maxCommitBytes));
    ChangeSet changes =
        prepared != null
            ? prepared.changes().withRevision(pending.getRevision() + 1)
            : executeWrites(writes);
    IndexCounts counts = new IndexCounts(pending, changes.entryChanges());
    counts.checkUniqueIndexes();
    checkCountGuards(countGuards, counts);
    return changes;
  }

  private ChangeSet executeWrites(List<Write> writes) {
    Write onlyWrite = writes.size() == 1 ? writes.getFirst() : null;
    if (onlyWrite instanceof Write.CreateIndex create) {
      return toChangeSet(CatalogChange.ofCreate(pending, create.spec()));
    }
    if (onlyWrite instanceof Write.DropIndex drop) {
      return toChangeSet(CatalogChange.ofDrop(pending.getCatalog(), drop.name()));
    }
    if (onlyWrite instanceof Write.PutPrefixEntry put) {
      return toChangeSet(PrefixEntryRules.createChange(pending, put.entry()));
    }
    CommitDraft draft = pending.createDraft(maxCommitBytes);
    RowWrites.executeWrites(writes, pending.getView(), draft);
    return draft.buildChangeSet();
  }

  private ChangeSet toChangeSet(CatalogChange change) {
    return new ChangeSet(pending.getRevision() + 1, List.of(), List.of(), change);
  }

  /** Checks the guards on rows and returns the others. */
  private static List<Guard> checkRowGuards(List<Guard> guards, CommitDraft rows) {
    List<Guard> countGuards = new ArrayList<>();
    for (Guard guard : guards) {
      switch (guard) {
        case Guard.ModRevisionEquals equals ->
            checkModRevision(rows, equals.key(), equals.modRevision());
        case Guard.KeyAbsent absent -> checkModRevision(rows, absent.key(), 0);
        case Guard.ValueEquals equals -> checkValue(rows, equals);
        case Guard.IndexCountAtMost _, Guard.IndexCountAtLeast _ -> countGuards.add(guard);
      }
    }
    return countGuards;
  }

  private static void checkModRevision(RowReader rows, byte[] key, long expected) {
    StoredRow row = rows.getRow(key);
    long actual = row == null ? 0 : row.modRevision();
    if (actual != expected) {
      throw new CommitException(
          ErrorCode.GUARD_FAILED,
          "key %s is %s, expected %s"
              .formatted(Keys.toDisplayString(key), describeRow(actual), describeRow(expected)));
    }
  }

  private static void checkValue(CommitDraft rows, Guard.ValueEquals guard) {
    StoredRow row = rows.getRow(guard.key());
    if (row != null) {
      rows.getMeter().chargeJsonTree((long) row.value().length + guard.expected().length);
    }
    try {
      if (row == null
          || !JsonUpdates.hasMember(guard.key(), row.value(), guard.pointer(), guard.expected())) {
        throw new CommitException(
            ErrorCode.GUARD_FAILED,
            "key %s %s, expected %s at %s"
                .formatted(
                    Keys.toDisplayString(guard.key()),
                    row == null ? "is absent" : "has another value",
                    Keys.toDisplayString(guard.expected()),
                    Keys.toDisplayString(Keys.fromString(guard.pointer()))));
      }
    } catch (InvalidValueException e) {
      throw new CommitException(e);
    }
  }

  private static String describeRow(long modRevision) {
    return modRevision == 0 ? "absent" : "at modRevision " + modRevision;
  }

  private void checkCountGuards(List<Guard> countGuards, IndexCounts counts) {
    if (countGuards.size() > MAX_COUNT_GUARDS) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "the commit has " + countGuards.size() + " count guards, limit " + MAX_COUNT_GUARDS);
    }
    for (Guard guard : countGuards) {
      if (guard instanceof Guard.IndexCountAtMost(int indexId, KeyRange range, long maximum)) {
        checkCount(counts, indexId, range, 0, maximum);
      } else if (guard
          instanceof Guard.IndexCountAtLeast(int indexId, KeyRange range, long minimum)) {
        checkCount(counts, indexId, range, minimum, Long.MAX_VALUE);
      }
    }
  }

  private void checkCount(
      IndexCounts counts, int indexId, KeyRange range, long minimum, long maximum) {
    IndexDefinition index = pending.requireReadyIndex(indexId);
    long entryCount = counts.countEntries(indexId, range);
    if (entryCount < minimum || entryCount > maximum) {
      String expected = entryCount < minimum ? "at least " + minimum : "at most " + maximum;
      throw new CommitException(
          ErrorCode.GUARD_FAILED,
          "index %s would have %d members in %s, expected %s"
              .formatted(index.spec().name(), entryCount, range, expected));
    }
  }
}
