package io.revmirror.server.commit;

import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The rows of every revision as plain maps. Changes are found by comparing whole revisions. */
final class StoreModel {
  /** A row with a multi-valued index on {@code tags} and a unique index on {@code serial}. */
  record Device(
      Set<String> tags, long serial, long createRevision, long modRevision, long version) {
    String formatJson() {
      String quotedTags =
          tags.stream().map(tag -> '"' + tag + '"').collect(Collectors.joining(","));
      return "{\"tags\":[" + quotedTags + "],\"serial\":" + serial + "}";
    }
  }

  /** Something that a transaction reads, as a function of all rows. */
  interface Query extends Function<NavigableMap<String, Device>, Object> {}

  private final List<NavigableMap<String, Device>> revisions = new ArrayList<>();
  private final List<NavigableSet<String>> deletedKeys = new ArrayList<>();

  StoreModel(long initialRevision) {
    while (getRevision() < initialRevision) {
      addRevision(new TreeMap<>(), new TreeSet<>());
    }
  }

  long getRevision() {
    return revisions.size() - 1L;
  }

  NavigableMap<String, Device> copyRows() {
    return new TreeMap<>(revisions.getLast());
  }

  void addRevision(NavigableMap<String, Device> rows, NavigableSet<String> deleted) {
    revisions.add(rows);
    deletedKeys.add(deleted);
  }

  void truncateTo(long revision) {
    revisions.subList((int) revision + 1, revisions.size()).clear();
    deletedKeys.subList((int) revision + 1, deletedKeys.size()).clear();
  }

  /** Returns whether a key of the range was deleted since, whether or not it had a row. */
  boolean hasDeletion(String from, String toExclusive, long readRevision) {
    return deletedKeys.stream()
        .skip(readRevision + 1)
        .anyMatch(keys -> !keys.subSet(from, toExclusive).isEmpty());
  }

  boolean hasChanged(Query query, long readRevision) {
    return revisions.stream().skip(readRevision).map(query).distinct().count() > 1;
  }

  List<StoredRow> listRows(String from, String toExclusive) {
    List<StoredRow> rows = new ArrayList<>();
    revisions
        .getLast()
        .subMap(from, toExclusive)
        .forEach(
            (key, device) ->
                rows.add(
                    new StoredRow(
                        Keys.fromString(key),
                        Keys.fromString(device.formatJson()),
                        device.createRevision(),
                        device.modRevision(),
                        device.version())));
    return rows;
  }

  /** Returns "tag key" for each row and each of its tags in [from, toInclusive]. */
  static Set<String> findTagMembers(Map<String, Device> rows, String from, String toInclusive) {
    Set<String> members = new TreeSet<>();
    rows.forEach(
        (key, device) ->
            new TreeSet<>(device.tags())
                .subSet(from, true, toInclusive, true)
                .forEach(tag -> members.add(tag + " " + key)));
    return members;
  }

  static List<String> findKeysBySerial(Map<String, Device> rows, long serial) {
    return rows.keySet().stream().filter(key -> rows.get(key).serial() == serial).toList();
  }
}
