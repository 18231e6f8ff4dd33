package io.revmirror.server.retrylock;

import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.admin.HotEntryStatus;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.validation.PendingState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/** Counts recent conflicts by row or index entry, in bounded memory, for operators. */
public final class HotEntries {
  private static final int MAX_TRACKED_COUNT = 1024;
  private static final int MAX_LISTED_COUNT = 10;
  private static final long HALF_LIFE_MILLIS = 30_000;

  private final Map<SpaceKey, Long> conflictCounts = new HashMap<>();
  private final PendingState pending;
  private long lastDecayMillis;

  public HotEntries(PendingState pending) {
    this.pending = pending;
  }

  public void recordConflict(RecentChange change) {
    int space = ReadRange.getIndexId(change.space());
    IndexDefinition index = pending.getCatalog().findById(space);
    byte[] key =
        index == null
            ? change.position()
            : Arrays.copyOf(
                change.position(),
                IndexKeyBuilder.getIndexKeyLength(index.spec(), change.position()));
    conflictCounts.merge(new SpaceKey(space, key), 1L, Long::sum);
    if (conflictCounts.size() > MAX_TRACKED_COUNT) {
      // Misra-Gries: an entry with more than 1 / MAX_TRACKED_COUNT of all conflicts survives.
      reduceCounts(count -> count - 1);
    }
  }

  /** Halves every count once for each half-life. */
  public void decayCounts(long clockMillis) {
    if (clockMillis - lastDecayMillis >= HALF_LIFE_MILLIS) {
      lastDecayMillis = clockMillis;
      reduceCounts(count -> count / 2);
    }
  }

  public List<HotEntryStatus> listHottest() {
    return conflictCounts.entrySet().stream()
        .sorted(
            Map.Entry.<SpaceKey, Long>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry.comparingByKey()))
        .flatMap(counted -> describeEntry(counted.getKey(), counted.getValue()).stream())
        .limit(MAX_LISTED_COUNT)
        .toList();
  }

  private void reduceCounts(LongUnaryOperator reduction) {
    conflictCounts.replaceAll((_, count) -> reduction.applyAsLong(count));
    conflictCounts.values().removeIf(count -> count == 0);
  }

  /** Returns nothing for an entry of a dropped index. */
  private Optional<HotEntryStatus> describeEntry(SpaceKey entry, long conflictCount) {
    if (entry.space() == Keys.ROW_SPACE) {
      return Optional.of(
          new HotEntryStatus("", Keys.toDisplayString(entry.key().bytes()), conflictCount));
    }
    return Optional.ofNullable(pending.getCatalog().findById(entry.space()))
        .map(IndexDefinition::spec)
        .map(
            spec ->
                new HotEntryStatus(
                    spec.name(),
                    IndexKeyBuilder.decodeValues(spec, entry.key().bytes()).toString(),
                    conflictCount));
  }
}
