package io.revmirror.bench.driver.revmirror;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.driver.TargetView;
import io.revmirror.client.Index;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.client.internal.transaction.ReadRevisionSource;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A raw {@link View} as a {@link TargetView}. */
class RevmirrorView implements TargetView {
  private static final Map<RecordType, Index<byte[]>> INDEXES = new EnumMap<>(RecordType.class);

  static {
    for (RecordType type : RecordType.values()) {
      INDEXES.put(type, Table.ofBytes(type.getKeyPrefix()).getIndex(type.getIndexName()));
    }
  }

  private final View view;

  RevmirrorView(View view) {
    this.view = view;
  }

  @Override
  public long getRevision() {
    return ReadRevisionSource.getReadRevision(view);
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    return view.get(key).orElse(null);
  }

  @Override
  public void findRows(
      RecordType type, String entryName, int limit, BiConsumer<byte[], byte[]> visitor) {
    Query<byte[]> entry = selectEntry(type, entryName);
    for (Row<byte[]> row : view.find(limit == Integer.MAX_VALUE ? entry : entry.limit(limit))) {
      visitor.accept(row.rawKey(), row.value());
    }
  }

  @Override
  public long countRows(RecordType type, String entryName) {
    return view.count(selectEntry(type, entryName));
  }

  /** Returns the query for the members of one entry. */
  public Query<byte[]> selectEntry(RecordType type, String entryName) {
    return requireNonNull(INDEXES.get(type)).select(entryName);
  }

  @Override
  public long countIndexEntries(RecordType type) {
    return view.count(requireNonNull(INDEXES.get(type)));
  }
}
