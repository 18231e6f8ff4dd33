package io.revmirror.server.validation;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.IndexUpgrade.Phase;
import io.revmirror.engine.model.IndexViolation;
import io.revmirror.protocol.ErrorCode;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Selects the index for the next {@link BackfillStep} of one leader. */
final class BackfillQueue {
  /** The indexes with a listed violation that a commit may have resolved. */
  private final Set<Integer> recheckIds = new HashSet<>();

  /** The ids marked after the running step took its snapshot, which it has therefore not seen. */
  private final Set<Integer> lateRecheckIds = new HashSet<>();

  private List<IndexDefinition> unfinishedIndexes = List.of();

  BackfillQueue(IndexCatalog catalog) {
    setCatalog(catalog);
    unfinishedIndexes.stream()
        .filter(index -> !index.upgrade().violations().isEmpty())
        .forEach(index -> recheckIds.add(index.id()));
  }

  /** Records {@code commit}, which has resulted in {@code catalog}. */
  void recordCommit(ChangeSet commit, IndexCatalog catalog) {
    if (!commit.catalogChange().isEmpty()) {
      setCatalog(catalog);
      IndexDefinition stored = commit.catalogChange().stored();
      if (stored != null && !lateRecheckIds.contains(stored.id())) {
        recheckIds.remove(stored.id());
      }
      if (commit.rowChanges().isEmpty()) {
        return;
      }
    }
    for (IndexDefinition index : unfinishedIndexes) {
      for (IndexViolation violation : index.upgrade().violations()) {
        if (mayResolve(commit, violation)) {
          recheckIds.add(index.id());
          lateRecheckIds.add(index.id());
        }
      }
    }
  }

  /** Returns a copy for a step on another thread. */
  BackfillQueue createSnapshot() {
    lateRecheckIds.clear();
    BackfillQueue snapshot = new BackfillQueue(IndexCatalog.EMPTY);
    snapshot.recheckIds.addAll(recheckIds);
    snapshot.unfinishedIndexes = unfinishedIndexes;
    return snapshot;
  }

  /**
   * Throws a {@link CommitException} if {@code commit} puts a row under a unique index whose repair
   * has yet to reach some rows, any of which could be its duplicate.
   */
  void requireRepairedUniqueIndexes(ChangeSet commit) {
    for (IndexDefinition index : unfinishedIndexes) {
      if (index.spec().unique()
          && index.isReady()
          && index.upgrade().isRepairPending()
          && commit.rowChanges().stream()
              .anyMatch(change -> change.row() != null && index.spec().coversKey(change.key()))) {
        throw new CommitException(ErrorCode.INDEX_NOT_READY, index.describeUnavailability());
      }
    }
  }

  boolean needsRecheck(IndexDefinition index) {
    return recheckIds.contains(index.id());
  }

  /**
   * Starts every upgrade first, because new writes follow the current rules only from then on.
   * Builds come next, because applications wait for them. Only they need {@code allowsGrowth}.
   */
  @Nullable IndexDefinition findNextIndex(boolean allowsGrowth) {
    IndexDefinition next = null;
    for (IndexDefinition index : unfinishedIndexes) {
      if (!index.isReady() && !allowsGrowth) {
        continue;
      }
      if (index.upgrade().phase() == Phase.PENDING) {
        return index;
      }
      if ((hasWork(index) || canAddEmptyJoins(index))
          && (next == null || (next.isReady() && !index.isReady()))) {
        next = index;
      }
    }
    return next;
  }

  static boolean canAddEmptyJoins(IndexDefinition index) {
    return index.isReady()
        && index.upgrade().phase() == Phase.COMPLETE
        && index.upgrade().omitsEmptyJoins();
  }

  private boolean hasWork(IndexDefinition index) {
    IndexUpgrade upgrade = index.upgrade();
    return !index.isReady()
        || switch (upgrade.phase()) {
          case PENDING, REPAIRING -> true;
          case CHECKING ->
              upgrade.violations().size() < IndexUpgrade.MAX_VIOLATION_COUNT || needsRecheck(index);
          case COMPLETE -> needsRecheck(index);
        };
  }

  private void setCatalog(IndexCatalog catalog) {
    unfinishedIndexes = catalog.definitions().stream().filter(BackfillQueue::isUnfinished).toList();
  }

  private static boolean isUnfinished(IndexDefinition index) {
    return switch (index.state()) {
      case BUILDING -> true;
      case READY ->
          index.upgrade().phase() != Phase.COMPLETE
              || !index.upgrade().violations().isEmpty()
              || index.upgrade().omitsEmptyJoins();
      case FAILED -> false;
    };
  }

  private static boolean mayResolve(ChangeSet commit, IndexViolation violation) {
    return commit.rowChanges().stream().anyMatch(row -> Arrays.equals(row.key(), violation.key()))
        || commit.entryChanges().stream()
            .anyMatch(entry -> Arrays.equals(entry.indexKey(), violation.indexKey()));
  }
}
