package io.revmirror.client.internal.revert;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.View;
import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.history.model.PendingRow;
import io.revmirror.client.history.model.RevertResult;
import io.revmirror.client.history.model.SkippedRow;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.history.ArchiveReader;
import io.revmirror.client.internal.history.ArchiveWriter;
import io.revmirror.client.internal.history.ChangeFilter;
import io.revmirror.client.internal.revert.WatchedLeases.WatchedLease;
import io.revmirror.client.internal.transaction.WriteValidation;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.batch.ChangeType;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.extract.ExpiryRule;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The selected keys, kept current first from the backup and then from the cluster's stream.
 * Thread-safe.
 *
 * <p>Safety: a pending row has had no change from its last selected one up to {@code revision}. Its
 * commit conflicts with any change after {@code revision}. That holds for an absent row too, which
 * has no mod revision to guard. A delete that finds no row counts as a change. The commit of an
 * absent row conflicts with the deletion of any prefix, and is repeated if that spared the row. A
 * commit also conflicts with each later change that could mark one of its rows as possibly revoked.
 */
public final class RevertPlan {
  private static final int SCAN_PAGE_ROWS = 256;

  private final Map<ByteBuffer, RevertedRow> rowsByKey = new HashMap<>();
  private final NavigableMap<byte[], RevertedRow> sortedRows = new TreeMap<>(Keys.ORDER);
  private final RevocationDetector detector = new RevocationDetector(rowsByKey.values());
  private final WatchedLeases leases = new WatchedLeases(rowsByKey);
  private final Set<CommitAuthor> deletingAuthors = new HashSet<>();
  private final ChangeFilter filter;
  private final long lastSelectedRevision;
  private final String reasonPrefix;
  private boolean includesPossiblyRevoked;
  private long revision;
  private OptionalLong historyHash = OptionalLong.empty();

  private RevertPlan(ChangeSelection selection, String reasonPrefix) {
    this.filter = new ChangeFilter(selection);
    this.lastSelectedRevision = selection.getLastRevision().orElseThrow();
    this.reasonPrefix = reasonPrefix;
  }

  /**
   * Reads the backup up to its end, or up to the first gap or damage after the selected revisions.
   *
   * @param selection must have a last revision
   */
  public static RevertPlan readArchive(
      ArchiveReader archive, ChangeSelection selection, String reasonPrefix) throws IOException {
    List<Map<ByteBuffer, Boolean>> deletionFlagsByKey =
        archive.scanChanges(
            selection,
            HashMap::new,
            (flags, cursor) -> {
              if (cursor.isRowChange()) {
                flags.merge(
                    ByteBuffer.wrap(cursor.copyKey()),
                    cursor.getType() == ChangeType.DELETE_ROW,
                    Boolean::logicalOr);
              }
            });
    RevertPlan plan =
        archive.readSnapshotFor(
            archive.getBaseRevision(selection),
            snapshot -> {
              RevertPlan candidate = new RevertPlan(selection, reasonPrefix);
              deletionFlagsByKey.forEach(flags -> flags.forEach(candidate::addKey));
              SnapshotManifest manifest = archive.forEachRow(snapshot, candidate::loadSnapshotRow);
              manifest.catalog().definitions().forEach(candidate.detector::putIndex);
              candidate.leases.loadSnapshot(ArchiveReader.decodeLeases(manifest));
              candidate.revision = manifest.revision();
              candidate.historyHash = OptionalLong.of(manifest.historyHash());
              return candidate;
            });
    archive.forEachBatch(
        plan.revision, selection.getLastRevision().orElseThrow(), plan::applyBatch);
    archive.forEachReadableBatch(plan.revision, plan::applyBatch);
    return plan;
  }

  public synchronized long getRevision() {
    return revision;
  }

  /** Returns the history hash of {@link #getRevision}, unless {@link #compareRows} has moved it. */
  public synchronized OptionalLong getHistoryHash() {
    return historyHash;
  }

  public synchronized void applyBatch(ChangeBatch batch) {
    if (!batch.hasCommits()) {
      return;
    }
    historyHash.ifPresent(hash -> ArchiveWriter.requireSuccessor(batch, revision, hash));
    ChangeCursor cursor = batch.openCursor();
    BooleanSupplier mayBeRevert =
        () ->
            cursor.getOrigin().map(origin -> origin.reason().startsWith(reasonPrefix)).orElse(true);
    BooleanSupplier isOtherWriter =
        () ->
            !filter.matchesCommit(cursor)
                && cursor
                    .getOrigin()
                    .map(
                        origin ->
                            !origin.identity().isEmpty()
                                && !origin.reason().startsWith(reasonPrefix))
                    .orElse(true);
    Supplier<String> commitDescription =
        () ->
            "at revision "
                + cursor.getRevision()
                + cursor.getOrigin().map(RevertPlan::describeAuthor).orElse("");
    Supplier<String> description =
        () -> (cursor.isAbsentDeletion() ? "deleted again " : "changed ") + commitDescription.get();
    while (cursor.nextCommit()) {
      while (cursor.getRevision() > revision && cursor.nextChange()) {
        detector.addChange(cursor);
        RevertedRow row =
            cursor.isRowChange()
                ? rowsByKey.get(
                    ByteBuffer.wrap(
                        cursor.getBuffer(), cursor.getKeyOffset(), cursor.getKeyLength()))
                : null;
        WatchedLease lease = row == null ? null : leases.removeAttachment(row);
        if (row != null && cursor.getOrigin().filter(CommitOrigin::isRenumbering).isPresent()) {
          row.modRevision = cursor.getRevision();
        } else if (row != null && filter.matchesChange(cursor)) {
          row.applySelectedChange(cursor.getRevision(), cursor.copyValue(), lease);
          detector.watchRow(row);
          if (row.currentValue == null) {
            cursor
                .getOrigin()
                .ifPresent(
                    origin ->
                        deletingAuthors.add(
                            CommitAuthor.ofIdentity(origin.identity())
                                .withReason(origin.reason())));
          }
        } else if (row != null) {
          row.applyOtherChange(cursor.copyValue(), lease, mayBeRevert, description);
        } else if (cursor.getType() == ChangeType.LEASE_CHANGE) {
          leases.applyChange(cursor.copyLeaseChange());
        } else if (cursor.getType() == ChangeType.ETCD_DELETION) {
          applyEtcdDeletion(cursor);
        } else if (cursor.isAbsentDeletion()) {
          Collection<RevertedRow> rows = cursor.copyKeyRange().selectEntries(sortedRows).values();
          if (!rows.isEmpty() && !filter.matchesChange(cursor)) {
            rows.forEach(absentRow -> absentRow.applyAbsentDeletion(description));
          }
        }
      }
      detector.endCommit(isOtherWriter, commitDescription);
    }
    revision = batch.getRevision();
    historyHash = OptionalLong.of(batch.getHistoryHash());
    notifyAll();
  }

  /** Moves to the revision of {@code view} by comparing rows, without the commits in between. */
  public synchronized void compareRows(View view) {
    List<RevertedRow> rows =
        sortedRows.values().stream()
            .filter(row -> row.needsWrite() || row.state == RevertedRow.State.UNCHANGED)
            .toList();
    NavigableMap<byte[], Row<byte[]>> page = new TreeMap<>(Keys.ORDER);
    boolean isLastPage = false;
    for (RevertedRow row : rows) {
      if (!isLastPage && page.ceilingKey(row.key) == null) {
        page.clear();
        view.forEach(
            Table.RAW.selectPrefix(new byte[0]).atLeast(row.key).limit(SCAN_PAGE_ROWS),
            stored -> page.put(stored.rawKey(), stored));
        isLastPage = page.size() < SCAN_PAGE_ROWS;
      }
      compareRow(row, page.get(row.key));
    }
    detector.applyGap(view.listIndexes());
    revision = view.getRevision();
    historyHash = OptionalLong.empty();
  }

  /** Makes the target of each row whose earlier value the store would have deleted absent. */
  public synchronized void applyExpiries(List<IndexDefinition> indexes, StoreClock clock) {
    for (IndexDefinition index : indexes) {
      if (index.spec().expiring() && index.state() != IndexState.FAILED) {
        ExpiryRule rule = new ExpiryRule(index.spec());
        for (RevertedRow row : rowsByKey.values()) {
          if (row.needsWrite() && row.targetValue != null) {
            rule.findTime(row.key, row.targetValue)
                .filter(time -> !time.isAfter(clock.getTime()))
                .ifPresent(time -> row.endEarlierValue("its value expired at " + time));
          }
        }
      }
    }
    rowsByKey.values().forEach(RevertedRow::checkTargetLease);
  }

  /** Counts the rows that still need a write as reverted. */
  public synchronized RevertResult createResult(long commitRevision) {
    List<SkippedRow> skippedRows =
        sortedRows.values().stream()
            .filter(row -> row.state == RevertedRow.State.SKIPPED || isWithheld(row))
            .map(
                row ->
                    isWithheld(row)
                        ? new SkippedRow(
                            row.key,
                            SkippedRow.Cause.POSSIBLY_REVOKED,
                            requireNonNull(row.revocationMessage))
                        : requireNonNull(row.skip))
            .toList();
    long revertedCount =
        rowsByKey.values().stream()
            .filter(row -> row.state == RevertedRow.State.REVERTED || isRestorable(row))
            .count();
    return new RevertResult(
        Math.max(revision, commitRevision),
        revertedCount,
        rowsByKey.size() - revertedCount - skippedRows.size(),
        skippedRows);
  }

  /** Returns the rows that need a write now, in key order. */
  public synchronized Stream<PendingRow> streamPendingRows(List<IndexDefinition> indexes) {
    List<EntryFinder> finders = indexes.stream().map(EntryFinder::new).toList();
    // An iterator over a stream that sorts would buffer the descriptions of all rows.
    List<RowRestore> restores =
        sortedRows.values().stream().filter(this::isRestorable).map(RowRestore::new).toList();
    return restores.stream().map(restore -> restore.describeRow(finders));
  }

  public synchronized void includePossiblyRevokedRows() {
    includesPossiblyRevoked = true;
  }

  /** Skips all other rows, or throws without a change if a row is not one of this plan. */
  public synchronized void retainRows(Collection<PendingRow> reviewedRows) {
    for (PendingRow reviewed : reviewedRows) {
      RevertedRow row = rowsByKey.get(ByteBuffer.wrap(reviewed.rawKey()));
      if (row == null
          || row.revision != reviewed.revision()
          || !row.hasRestoredValue(reviewed.restoredValue().orElse(null))) {
        throw new IllegalArgumentException(
            "the reviewed row %s of revision %d was edited, or is from another selection"
                .formatted(Keys.toDisplayString(reviewed.rawKey()), reviewed.revision()));
      }
    }
    retainKeys(reviewedRows.stream().map(PendingRow::rawKey).toList());
  }

  /** Skips all other rows, or throws without a change if a key is not one of this plan. */
  public synchronized void retainKeys(Collection<byte[]> keys) {
    Set<RevertedRow> retainedRows = new HashSet<>();
    for (byte[] key : keys) {
      RevertedRow row = rowsByKey.get(ByteBuffer.wrap(key));
      if (row == null) {
        throw new IllegalArgumentException(
            "the selected commits did not change the key " + Keys.toDisplayString(key));
      }
      retainedRows.add(row);
    }
    rowsByKey.values().stream()
        .filter(row -> row.needsWrite() && !retainedRows.contains(row))
        .forEach(row -> row.skipRow(SkippedRow.Cause.EXCLUDED, "not among the reviewed rows"));
  }

  /** Returns the writes that remain, with the newest change first. */
  synchronized List<RowRestore> listRestores() {
    return rowsByKey.values().stream()
        .filter(this::isRestorable)
        .map(RowRestore::new)
        .sorted(
            Comparator.<RowRestore>comparingLong(restore -> -restore.expectedRevision)
                .thenComparing(restore -> restore.row.key, Keys.ORDER))
        .toList();
  }

  /** Returns whether the commits of {@code restores} validate ranges, and so may conflict. */
  synchronized boolean hasWatchedRanges(List<RowRestore> restores) {
    return !includesPossiblyRevoked
        && restores.stream().anyMatch(restore -> !detector.listWatchedRanges(restore).isEmpty());
  }

  /** Returns whether {@link #getRevision} has reached {@code minRevision} within the timeout. */
  synchronized boolean waitForRevision(long minRevision, long timeoutNanos) {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    try {
      while (revision < minRevision && deadlineNanos - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw Failures.fromCode(ErrorCode.CLOSED, "the revert was interrupted");
    }
    return revision >= minRevision;
  }

  /** Adds those of {@code restores} that are still pending, and returns them. */
  synchronized List<RowRestore> addWrites(Transaction transaction, List<RowRestore> restores) {
    List<RowRestore> pending =
        restores.stream()
            .filter(
                restore ->
                    restore.row.state == RevertedRow.State.PENDING && !isWithheld(restore.row))
            .toList();
    pending.forEach(restore -> restore.addTo(transaction));
    WriteValidation validation = (WriteValidation) transaction;
    validation.validateWrittenKeys(revision);
    if (!includesPossiblyRevoked) {
      validation.validateCatalogAndRanges(
          pending.stream().map(detector::listWatchedRanges).flatMap(List::stream).toList());
    }
    return pending;
  }

  synchronized void markReverted(List<RowRestore> restores) {
    restores.forEach(restore -> restore.row.state = RevertedRow.State.REVERTED);
  }

  synchronized void markRejected(List<RowRestore> restores, String message) {
    restores.forEach(restore -> restore.row.skipRow(SkippedRow.Cause.REJECTED, message));
  }

  /** The range may enclose several deletes, or be the job's own last one, so it is no proof. */
  private static String describeAuthor(CommitOrigin origin) {
    return origin.isExpiry() ? ": " + origin.reason() : " by " + origin.identity();
  }

  private void applyEtcdDeletion(ChangeCursor cursor) {
    EtcdDeletion deletion = cursor.copyEtcdDeletion();
    // Nobody can have meant to select another author's delete, which has no revision of its own.
    if (cursor.getRevision() > lastSelectedRevision
        || !deletingAuthors.contains(deletion.author())) {
      String identity = deletion.author().getIdentity();
      detector.applyEtcdDeletion(
          deletion.range(),
          "possibly revoked after revision "
              + (cursor.getRevision() - 1)
              + (identity.isEmpty() ? "" : " by " + identity)
              + ", through an etcd delete");
    }
  }

  private boolean isWithheld(RevertedRow row) {
    return row.revocationMessage != null && !includesPossiblyRevoked && row.needsWrite();
  }

  private boolean isRestorable(RevertedRow row) {
    return row.needsWrite() && !isWithheld(row);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
  private void addKey(ByteBuffer key, boolean isDeleted) {
    if (isDeleted) {
      detector.addDeletedKey(key.array());
    }
    sortedRows.put(key.array(), rowsByKey.computeIfAbsent(key, _ -> new RevertedRow(key.array())));
  }

  private void loadSnapshotRow(RowSlice stored) {
    detector.loadSnapshotRow(stored);
    RevertedRow row =
        rowsByKey.get(ByteBuffer.wrap(stored.buffer(), stored.keyOffset(), stored.keyLength()));
    if (row != null) {
      row.currentValue =
          Arrays.copyOfRange(
              stored.buffer(), stored.valueOffset(), stored.valueOffset() + stored.valueLength());
    }
  }

  private static void compareRow(RevertedRow row, @Nullable Row<byte[]> stored) {
    if (stored == null && row.currentValue == null) {
      row.skipRow(
          SkippedRow.Cause.UNVERIFIABLE,
          "the history since its deletion at revision " + row.revision + " has a gap");
    } else if (stored == null) {
      row.applyOtherChange(
          null,
          null,
          () -> row.targetValue == null,
          () -> "deleted after revision " + row.revision);
    } else if (stored.modRevision() != row.modRevision
        || !Arrays.equals(stored.value(), row.currentValue)) {
      row.applyOtherChange(
          stored.value(), null, () -> true, () -> "changed at revision " + stored.modRevision());
    }
  }
}
