package io.revmirror.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The expected content of one revision, in plain maps. */
public final class ModelState {
  final NavigableMap<byte[], StoredRow> rows = new TreeMap<>(Keys.ORDER);

  /** For each index id, the row key at each position. */
  final Map<Integer, NavigableMap<byte[], byte[]>> indexes = new TreeMap<>();

  long revision = 1;

  private record Member(String position, StoredRow row) {
    Member(byte[] position, StoredRow row) {
      this(HexFormat.of().formatHex(position), row);
    }
  }

  public ModelState copyState() {
    ModelState copy = new ModelState();
    copy.rows.putAll(rows);
    indexes.forEach((indexId, members) -> copy.indexes.put(indexId, new TreeMap<>(members)));
    copy.revision = revision;
    return copy;
  }

  /** Checks everything that {@code view} holds. */
  public void assertMatches(EngineView view) {
    assertThat(view.getRevision()).isEqualTo(revision);
    assertContentMatches(view);
  }

  /** Checks all rows and index entries of {@code view}. */
  public void assertContentMatches(EngineView view) {
    assertThat(view.getRowCount()).isEqualTo(rows.size());
    assertThat(view.getDataBytes())
        .isEqualTo(
            rows.values().stream().mapToLong(row -> row.key().length + row.value().length).sum());
    assertThat(rows.keySet().stream().map(view::getRow).toList())
        .isEqualTo(List.copyOf(rows.values()));
    assertRowRange(view, KeyRange.ALL, false, Long.MAX_VALUE);
    assertIndexRange(view, KeyRange.ALL, true, Long.MAX_VALUE);
    assertThat(view.recomputeDigest()).isEqualTo(view.getDigest());
  }

  void assertRowRange(RowReader reader, KeyRange range, boolean reverse, long limit) {
    NavigableMap<byte[], StoredRow> expected = selectRange(rows, range, reverse);
    List<StoredRow> actual = new ArrayList<>();
    reader.scanRows(range, reverse, limit, actual::add);
    assertThat(actual).isEqualTo(expected.values().stream().limit(limit).toList());
    assertThat(reader.countRows(range)).isEqualTo(expected.size());
  }

  void assertIndexRange(EngineView view, KeyRange range, boolean reverse, long limit) {
    indexes.forEach(
        (indexId, members) -> {
          NavigableMap<byte[], byte[]> expected = selectRange(members, range, reverse);
          List<Member> actual = new ArrayList<>();
          view.scanIndex(
              indexId,
              range,
              reverse,
              limit,
              (indexKey, row) -> actual.add(new Member(Keys.concat(indexKey, row.key()), row)));
          assertThat(actual)
              .isEqualTo(
                  expected.entrySet().stream()
                      .limit(limit)
                      .map(entry -> new Member(entry.getKey(), rows.get(entry.getValue())))
                      .toList());
          assertThat(view.countIndex(indexId, range)).isEqualTo(expected.size());
        });
  }

  private static <V> NavigableMap<byte[], V> selectRange(
      NavigableMap<byte[], V> map, KeyRange range, boolean reverse) {
    NavigableMap<byte[], V> selected = map.tailMap(range.from(), true);
    if (range.toExclusive() != null) {
      selected = selected.headMap(range.isEmpty() ? range.from() : range.toExclusive(), false);
    }
    return reverse ? selected.descendingMap() : selected;
  }
}
