package io.revmirror.server.validation;

import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.index.IndexDeriver;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one commit does to the index catalog.
 *
 * @param dropped an index to remove with its entries
 * @param stored an index to create, or the new state of an existing one
 * @param prefixEntry a change of the prefix catalog, in a commit that changes no index
 * @param rebuilds changes that each replace an index with a new build, see {@link #ofOversizedRow}
 */
public record CatalogChange(
    @Nullable IndexDefinition dropped,
    @Nullable IndexDefinition stored,
    @Nullable PrefixEntry prefixEntry,
    List<CatalogChange> rebuilds) {
  static final CatalogChange NONE = new CatalogChange(null, null);

  public CatalogChange(@Nullable IndexDefinition dropped, @Nullable IndexDefinition stored) {
    this(dropped, stored, null, List.of());
  }

  /** Like {@link #ofLeaderEntry}, but refuses to grow the catalog beyond its limit. */
  static CatalogChange ofPrefixEntry(PrefixCatalog prefixes, PrefixEntry entry) {
    PrefixCatalog updated = prefixes.withEntry(entry);
    if (updated.countBytes() > Math.max(PrefixCatalog.MAX_BYTES, prefixes.countBytes())) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "all schemas and keyspaces would have %d bytes, limit %d"
              .formatted(updated.countBytes(), PrefixCatalog.MAX_BYTES));
    }
    return ofLeaderEntry(prefixes, entry);
  }

  /** Puts {@code entry} into the prefix catalog. An entry that changes nothing is a no-op. */
  static CatalogChange ofLeaderEntry(PrefixCatalog prefixes, PrefixEntry entry) {
    return prefixes.withEntry(entry).equals(prefixes)
        ? NONE
        : new CatalogChange(null, null, entry, List.of());
  }

  /** Starts a build. It replaces a failed index of that name; an identical index is a no-op. */
  static CatalogChange ofCreate(PendingState pending, IndexSpec spec) {
    IndexCatalog catalog = pending.getCatalog();
    IndexDefinition existing = catalog.findByName(spec.name());
    if (existing != null && existing.state() != IndexState.FAILED) {
      if (existing.spec().equals(spec)) {
        return NONE;
      }
      throw new CommitException(
          ErrorCode.INDEX_EXISTS, "index " + spec.name() + " exists with a different definition");
    }
    if (existing == null && catalog.definitions().size() >= Limits.MAX_INDEX_COUNT) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "cannot create index %s: the limit is %d indexes"
              .formatted(spec.name(), Limits.MAX_INDEX_COUNT));
    }
    if (catalog.nextIndexId() > IndexTrees.MAX_CREATED_INDEX_ID) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "cannot create index %s: the store has used all %d index ids"
              .formatted(spec.name(), IndexTrees.MAX_CREATED_INDEX_ID));
    }
    return new CatalogChange(
        existing, IndexDefinition.ofBuilding(catalog.nextIndexId(), spec, spec.keyPrefix()));
  }

  static CatalogChange ofDrop(IndexCatalog catalog, String name) {
    IndexDefinition existing = catalog.findByName(name);
    if (existing == null) {
      throw new CommitException(
          ErrorCode.INDEX_NOT_FOUND,
          "no index is named " + Keys.toDisplayString(Keys.fromString(name)));
    }
    return new CatalogChange(existing, null);
  }

  /**
   * Rebuilds the indexes with the most entries of {@code row}, until one commit can remove the
   * rest. Only releases up to 0.6.0 stored such a row. The commit that deletes it drops those
   * indexes, so no revision has an index that disagrees with the rows. Unique indexes stay, because
   * they would admit duplicates during a build.
   */
  static CatalogChange ofOversizedRow(IndexDeriver deriver, StoredRow row) {
    Map<IndexDefinition, Long> bytesByIndex = deriver.countEntryBytesByIndex(row);
    long entryBytes = bytesByIndex.values().stream().mapToLong(Long::longValue).sum();
    List<Map.Entry<IndexDefinition, Long>> candidates = new ArrayList<>(bytesByIndex.entrySet());
    candidates.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
    List<CatalogChange> rebuilds = new ArrayList<>();
    for (Map.Entry<IndexDefinition, Long> candidate : candidates) {
      IndexSpec spec = candidate.getKey().spec();
      if (entryBytes > Limits.MAX_DELETION_COMMIT_BYTES && !spec.unique()) {
        int newId = deriver.getCatalog().nextIndexId() + rebuilds.size();
        rebuilds.add(ofRebuild(candidate.getKey(), newId));
        entryBytes -= candidate.getValue();
      }
    }
    return new CatalogChange(null, null, null, List.copyOf(rebuilds));
  }

  private static CatalogChange ofRebuild(IndexDefinition index, int newId) {
    boolean wasReady = index.isReady() || index.upgrade().equals(IndexUpgrade.REBUILDING);
    return new CatalogChange(
        index,
        IndexDefinition.ofBuilding(newId, index.spec(), index.spec().keyPrefix())
            .withUpgrade(wasReady ? IndexUpgrade.REBUILDING : IndexUpgrade.NONE));
  }

  boolean isEmpty() {
    return dropped == null && stored == null && prefixEntry == null && rebuilds.isEmpty();
  }

  boolean storesDefinition() {
    return stored != null
        || (prefixEntry != null && prefixEntry.status() != PrefixEntry.Status.DROPPED);
  }

  /** Returns whether this at most advances the backfill of an index of {@code catalog}. */
  boolean isProgressIn(IndexCatalog catalog) {
    if (dropped != null || stored == null) {
      return prefixEntry != null;
    }
    IndexDefinition previous = catalog.findById(stored.id());
    return previous != null
        && previous.state() == stored.state()
        && previous.getQueryState() == stored.getQueryState();
  }

  IndexCatalog applyTo(IndexCatalog catalog) {
    if (prefixEntry != null) {
      return catalog.withPrefixEntry(prefixEntry);
    }
    IndexCatalog remaining = dropped != null ? catalog.withoutIndex(dropped.id()) : catalog;
    for (CatalogChange rebuild : rebuilds) {
      remaining = rebuild.applyTo(remaining);
    }
    return stored != null ? remaining.withIndex(stored) : remaining;
  }

  void writeTo(ChangeBatchBuilder builder) {
    for (CatalogChange rebuild : rebuilds) {
      rebuild.writeTo(builder);
    }
    if (prefixEntry != null) {
      builder.putPrefixEntry(prefixEntry);
    }
    if (dropped != null) {
      builder.dropIndex(dropped.id());
      dropNullTree(dropped, builder);
    }
    if (stored != null) {
      builder.putIndex(stored);
      if (IndexTrees.hasNullTree(stored)) {
        builder.putIndex(IndexTrees.describeNullTree(stored));
      } else if (stored.state() == IndexState.FAILED) {
        dropNullTree(stored, builder);
      }
    }
  }

  /** Every version ignores the drop of a tree that does not exist. */
  private static void dropNullTree(IndexDefinition index, ChangeBatchBuilder builder) {
    if (index.spec().fields().size() > 1) {
      builder.dropIndex(IndexTrees.getNullTreeId(index.id()));
    }
  }
}
