package io.revmirror.systemtests.simulation.model;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The items at one revision. Immutable. */
public final class ModelState {
  static final ModelState EMPTY = new ModelState(new TreeMap<>());

  private record ModelRow(Item item, RowImage image) {}

  private record Position(int rank, String key) {}

  private final NavigableMap<String, ModelRow> rows;

  private ModelState(NavigableMap<String, ModelRow> rows) {
    this.rows = rows;
  }

  /** Returns the result that {@code query} must have. */
  public Object evaluateQuery(ItemQuery query) {
    List<RowImage> matches = findRows(query);
    return query instanceof ItemQuery.Count ? Long.valueOf(matches.size()) : matches;
  }

  /** Returns a value that changes exactly when {@code query} must conflict. */
  public Object getDependencies(ItemQuery query) {
    return query instanceof ItemQuery.Count count
        ? findPositions(count.index(), count.value())
        : findRows(query);
  }

  /** Returns the row at {@code key}, or null. */
  public RowImage findRow(String key) {
    return rows.containsKey(key) ? rows.get(key).image() : null;
  }

  /** Returns the rows that differ from those of {@code previous}, with a deleted one empty. */
  public Map<String, Optional<RowImage>> findChanges(ModelState previous) {
    Map<String, Optional<RowImage>> changes = new TreeMap<>();
    Stream.concat(rows.keySet().stream(), previous.rows.keySet().stream())
        .filter(key -> !Objects.equals(findRow(key), previous.findRow(key)))
        .forEach(key -> changes.put(key, Optional.ofNullable(findRow(key))));
    return changes;
  }

  /** Returns the next state. No two of {@code writes} change the same key. */
  ModelState applyWrites(List<ItemWrite> writes, long revision) {
    NavigableMap<String, ModelRow> next = new TreeMap<>(rows);
    for (ItemWrite write : writes) {
      switch (write) {
        case ItemWrite.Put(String key, Item item) -> next.put(key, createRow(key, item, revision));
        case ItemWrite.Delete(String key) -> next.remove(key);
        case ItemWrite.Increment(String key, long delta) -> {
          Item item = getItem(key);
          next.put(key, createRow(key, item.addToCounter(delta), revision));
        }
        case ItemWrite.CounterPatch(String key, long counter) -> {
          Item item = getItem(key);
          next.put(key, createRow(key, item.addToCounter(counter - item.counter()), revision));
        }
        case ItemWrite.TagUpdate(String key, Item.Tag tag, boolean isAddition) ->
            next.put(key, createRow(key, getItem(key).updateTags(tag, isAddition), revision));
        case ItemWrite.RevisionGuard _, ItemWrite.QuotaGuard _ -> {}
      }
    }
    return new ModelState(next);
  }

  private Item getItem(String key) {
    return rows.containsKey(key) ? rows.get(key).item() : Item.EMPTY;
  }

  private ModelRow createRow(String key, Item item, long revision) {
    RowImage old = findRow(key);
    return new ModelRow(
        item,
        old == null
            ? new RowImage(key, item.toJson(), revision, revision, 1)
            : new RowImage(key, item.toJson(), old.createRevision(), revision, old.version() + 1));
  }

  private List<RowImage> findRows(ItemQuery query) {
    return switch (query) {
      case ItemQuery.Get get -> Stream.ofNullable(findRow(get.key())).toList();
      case ItemQuery.Scan scan ->
          filterRows(
              row -> row.image().key().startsWith(scan.keyPrefix()), scan.reverse(), scan.limit());
      case ItemQuery.Find find -> {
        List<Position> positions = findPositions(find.index(), find.value());
        yield (find.reverse() ? positions.reversed() : positions)
            .stream().limit(find.limit()).map(position -> findRow(position.key())).toList();
      }
      case ItemQuery.Count count ->
          findRows(new ItemQuery.Find(count.index(), count.value(), false, Integer.MAX_VALUE));
    };
  }

  private List<Position> findPositions(ItemIndex index, String value) {
    return rows.values().stream()
        .flatMap(
            row ->
                index
                    .getRanks(row.item(), value)
                    .map(rank -> new Position(rank, row.image().key())))
        .sorted(Comparator.comparingInt(Position::rank).thenComparing(Position::key))
        .toList();
  }

  private List<RowImage> filterRows(Predicate<ModelRow> filter, boolean reverse, int limit) {
    return (reverse ? rows.descendingMap() : rows)
        .values().stream().filter(filter).limit(limit).map(ModelRow::image).toList();
  }
}
