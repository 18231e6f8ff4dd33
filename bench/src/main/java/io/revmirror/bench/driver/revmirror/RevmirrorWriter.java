package io.revmirror.bench.driver.revmirror;

import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.driver.TargetWriter;
import io.revmirror.client.Query;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.time.Duration;
import java.util.function.BiConsumer;

/** A {@link StoreClient} as a {@link TargetWriter}. */
public final class RevmirrorWriter extends RevmirrorClient<StoreClient> implements TargetWriter {
  private static final Duration INDEX_TIMEOUT = Duration.ofMinutes(1);

  RevmirrorWriter(StoreClient client) {
    super(client);
  }

  @Override
  public long readStoreRevision() {
    return getClient().readFresh(View::getRevision).revision();
  }

  @Override
  public void createIndexes() {
    for (RecordType type : RecordType.values()) {
      IndexField field = new IndexField.Json("/" + type.getIndexedField(), FieldType.STRING);
      getClient().createIndex(IndexSpec.of(type.getIndexName(), type.getKeyPrefix(), field));
      getClient().waitForIndex(type.getIndexName(), INDEX_TIMEOUT);
    }
  }

  @Override
  public void scanRows(byte[] fromKey, byte[] toKey, BiConsumer<byte[], byte[]> visitor) {
    Query<byte[]> range = Table.RAW.selectAll().atLeast(fromKey).lessThan(toKey);
    try (Snapshot snapshot = getClient().pinSnapshot()) {
      snapshot.forEach(range, row -> visitor.accept(row.rawKey(), row.value()));
    }
  }
}
