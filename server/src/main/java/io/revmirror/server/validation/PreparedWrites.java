package io.revmirror.server.validation;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.server.state.PositionHashes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effect of a request's writes at a committed revision, computed off the core loop.
 *
 * <p>Safety: that effect depends only on the rows at {@code keys} and on the catalog. It is
 * therefore also the effect on the pending state if none of those rows has changed since {@code
 * baseRevision}, nor the prefix catalog, and the indexes {@linkplain #isValidFor are equivalent}.
 *
 * @param keys the key of every write, including those that changed nothing
 * @param keyHashes the {@link PositionHashes} of {@code keys}
 * @param readHashes the {@link ReadHashes} of the request, if it has them
 * @param costNanos the {@linkplain CostMeter cost} of the request
 */
public record PreparedWrites(
    long baseRevision,
    IndexCatalog catalog,
    List<byte[]> keys,
    int[] keyHashes,
    int @Nullable [] readHashes,
    ChangeSet changes,
    long costNanos) {
  /** Stands for the writes of a request that must be evaluated on a worker. */
  static final PreparedWrites EXPENSIVE =
      new PreparedWrites(
          0, IndexCatalog.EMPTY, List.of(), new int[0], null, ChangeSet.EMPTY, Long.MAX_VALUE);

  /** Loads what accepting these writes reads into the cache, and returns a meaningless sum. */
  public int prefetchArrays() {
    return keyHashes.length
        + (readHashes == null ? 0 : readHashes[readHashes.length - 1])
        + changes.prefetchArrays();
  }

  /** An index id fixes the specification, so only a state, a phase or a cursor can differ. */
  boolean isValidFor(IndexCatalog laterCatalog) {
    List<IndexDefinition> definitions = laterCatalog.definitions();
    if (definitions.size() != catalog.definitions().size()) {
      return false;
    }
    for (int position = 0; position < definitions.size(); position++) {
      IndexDefinition earlier = catalog.definitions().get(position);
      IndexDefinition later = definitions.get(position);
      if (later.id() != earlier.id()
          || later.state() != earlier.state()
          || later.upgrade().phase() != earlier.upgrade().phase()
          || later.upgrade().omitsEmptyJoins() != earlier.upgrade().omitsEmptyJoins()) {
        return false;
      }
      KeyRange backfilled = new KeyRange(earlier.backfillCursor(), later.backfillCursor());
      if (!backfilled.isEmpty() && keys.stream().anyMatch(backfilled::contains)) {
        return false;
      }
    }
    return true;
  }
}
