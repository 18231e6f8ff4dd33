package io.revmirror.server.validation;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.index.ExtractedKeys;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns the guards and writes of a request into a change set. Row guards see the state before the
 * writes, and count guards the state after them.
 */
public final class WriteValidator {
  /** A count guard costs time in proportion to the pending changes in its range. */
  private static final int MAX_COUNT_GUARDS = 256;

  private static final int PREFETCH_KEY_COUNT = 64;

  private final PendingState pending;
  private final int maxCommitBytes;

  public WriteValidator(PendingState pending, int maxCommitBytes) {
    this.pending = pending;
    this.maxCommitBytes = maxCommitBytes;
  }

  /**
   * Returns what the request would change at the next revision.
   *
   * @throws CommitException if it is rejected
   */
  public ChangeSet validateWrites(List<Guard> guards, List<Write> writes, ExtractedKeys extracted) {
    return pending.readState(() -> evaluateRequest(guards, writes, extracted));
  }

  private ChangeSet evaluateRequest(
      List<Guard> guards, List<Write> writes, ExtractedKeys extracted) {
    CommitDraft draft = new CommitDraft(pending, maxCommitBytes);
    List<Guard> countGuards = checkRowGuards(guards, draft);
    ChangeSet changes = executeWrites(writes, extracted, draft);
    checkCountGuards(countGuards, new IndexCounts(pending, changes.memberChanges()));
    return changes;
  }

  private ChangeSet executeWrites(List<Write> writes, ExtractedKeys extracted, CommitDraft draft) {
    for (int index = 0; index < writes.size(); index++) {
      if (index % PREFETCH_KEY_COUNT == 0) {
        prefetchRows(writes.subList(index, Math.min(writes.size(), index + PREFETCH_KEY_COUNT)));
      }
      switch (writes.get(index)) {
        case Write.Put put -> draft.putRow(put.key(), put.value());
        case Write.Delete delete -> draft.deleteRow(delete.key());
        case Write.Increment increment ->
            draft.incrementField(increment.key(), increment.pointer(), increment.delta());
        case Write.CreateIndex create -> {
          return changeCatalog(writes, CatalogChange.ofCreate(pending.getCatalog(), create.spec()));
        }
        case Write.DropIndex drop -> {
          return changeCatalog(writes, CatalogChange.ofDrop(pending.getCatalog(), drop.name()));
        }
      }
    }
    return draft.buildChangeSet(extracted);
  }

  /** Overlaps the cache misses of reading the rows that {@code writes} replace. */
  private void prefetchRows(List<Write> writes) {
    List<byte[]> keys = new ArrayList<>(writes.size());
    for (Write write : writes) {
      switch (write) {
        case Write.Put put -> keys.add(put.key());
        case Write.Delete delete -> keys.add(delete.key());
        case Write.Increment increment -> keys.add(increment.key());
        case Write.CreateIndex _, Write.DropIndex _ -> {}
      }
    }
    pending.prefetchRows(keys);
  }

  private ChangeSet changeCatalog(List<Write> writes, CatalogChange change) {
    if (writes.size() > 1) {
      throw new CommitException(
          ErrorCode.INVALID_REQUEST,
          "a commit that creates or drops an index has " + writes.size() + " writes, expected 1");
    }
    return new ChangeSet(pending.getRevision() + 1, List.of(), List.of(), change);
  }

  /** Checks the guards on rows and returns the others. */
  private static List<Guard> checkRowGuards(List<Guard> guards, RowReader rows) {
    List<Guard> countGuards = new ArrayList<>();
    for (Guard guard : guards) {
      switch (guard) {
        case Guard.ModRevisionEquals equals ->
            checkModRevision(rows, equals.key(), equals.modRevision());
        case Guard.KeyAbsent absent -> checkModRevision(rows, absent.key(), 0);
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
    long memberCount = counts.countMembers(indexId, range);
    if (memberCount < minimum || memberCount > maximum) {
      String expected = memberCount < minimum ? "at least " + minimum : "at most " + maximum;
      throw new CommitException(
          ErrorCode.GUARD_FAILED,
          "index %s would have %d members in %s, expected %s"
              .formatted(index.spec().name(), memberCount, range, expected));
    }
  }
}
