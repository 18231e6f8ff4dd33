package io.revmirror.bench.reads;

import static io.revmirror.bench.reads.DeviceRows.TYPE;
import static io.revmirror.bench.reads.Operations.LOOKUP_LIMIT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.bench.reads.Queries.KeyQuery;
import io.revmirror.bench.reads.Queries.OwnerQuery;
import io.revmirror.client.Client;
import io.revmirror.client.Index;
import io.revmirror.client.Mirror;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.engine.model.Keys;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The public API of a mirror or a store client. Writes leave every value as it was. */
record ClientTarget(Client client) implements ReadTarget {
  private static final int SCAN_LIMIT = 100;
  private static final Table<byte[]> RAW_TABLE = Table.ofBytes(TYPE.getKeyPrefix());
  private static final Table<Device> TYPED_TABLE = Table.ofJson(TYPE.getKeyPrefix(), Device.class);
  private static final Index<byte[]> RAW_INDEX = RAW_TABLE.getIndex(TYPE.getIndexName());
  private static final Index<Device> TYPED_INDEX = TYPED_TABLE.getIndex(TYPE.getIndexName());

  record Device(
      String owner, String serial, String model, String state, int odometer, long updated) {}

  @Override
  public void addOperations(Operations operations) {
    DeviceRows rows = operations.getRows();
    operations.addPointReads(this::getValue);
    operations.addLookup(
        owner -> findRows(RAW_INDEX.select(owner).limit(LOOKUP_LIMIT)), Row::value);
    if (rows.hasJsonValues() && rows.hasTextKeys()) {
      operations.addKeyOperation("get_typed", query -> checkTypedRead(query, rows));
    }
    operations.addOwnerOperation("find_10_typed", this::checkTypedLookup);
    operations.addOwnerOperation("count", this::checkCount);
    operations.addKeyOperation("scan_100", this::checkScan);
    operations.addKeyOperation("get_pinned", this::checkPinnedRead);
    operations.addKeyOperation(
        "get_fresh", query -> client.readFresh(view -> checkValue(view, query)).value());
    operations.addKeyOperation("transact", query -> checkTransaction(query, rows));
    operations.addKeyOperation("delete_and_put", query -> checkDeleteAndPut(query, rows));
  }

  @Override
  public long getOffHeapBytes() {
    return client instanceof Mirror mirror ? mirror.getStatistics().memoryBytes() : 0;
  }

  @Override
  public void close() {
    client.close();
  }

  private byte @Nullable [] getValue(byte[] key) {
    return client.read(view -> view.get(key)).value().orElse(null);
  }

  private <T> List<Row<T>> findRows(Query<T> query) {
    return client.read(view -> view.find(query)).value();
  }

  private boolean checkTypedRead(KeyQuery query, DeviceRows rows) {
    int prefixLength = TYPE.getKeyPrefix().length();
    String key = new String(query.key(), prefixLength, query.key().length - prefixLength, UTF_8);
    Device device = client.read(view -> view.get(TYPED_TABLE, key)).value().orElse(null);
    return device != null && device.owner.equals(rows.getOwnerName(rows.getOwner(query.row())));
  }

  private boolean checkTypedLookup(OwnerQuery query) {
    List<Row<Device>> rows = findRows(TYPED_INDEX.select(query.ownerName()).limit(LOOKUP_LIMIT));
    return rows.size() == Math.min(LOOKUP_LIMIT, query.memberCount())
        && rows.stream().allMatch(row -> row.value().owner.equals(query.ownerName()));
  }

  private boolean checkCount(OwnerQuery query) {
    return client.read(view -> view.count(RAW_INDEX, query.ownerName())).value()
        == query.memberCount();
  }

  private boolean checkScan(KeyQuery query) {
    Query<byte[]> range = Table.RAW.selectAll().atLeast(query.key()).limit(SCAN_LIMIT);
    List<Row<byte[]>> rows = findRows(range);
    return !rows.isEmpty()
        && Queries.hashBytes(rows.getFirst().value()) == query.valueHash()
        && IntStream.range(1, rows.size())
            .allMatch(
                index ->
                    Keys.ORDER.compare(rows.get(index - 1).rawKey(), rows.get(index).rawKey()) < 0);
  }

  private boolean checkPinnedRead(KeyQuery query) {
    try (Snapshot snapshot = client.pinSnapshot()) {
      return checkValue(snapshot, query);
    }
  }

  private boolean checkTransaction(KeyQuery query, DeviceRows rows) {
    return client
        .transact(
            transaction -> {
              boolean isRight = checkValue(transaction, query);
              transaction.put(query.key(), rows.createValue(query.row()));
              return isRight;
            })
        .value();
  }

  private boolean checkDeleteAndPut(KeyQuery query, DeviceRows rows) {
    client.delete(query.key());
    boolean wasDeleted = getValue(query.key()) == null;
    client.put(query.key(), rows.createValue(query.row()));
    return wasDeleted;
  }

  private static boolean checkValue(View view, KeyQuery query) {
    return Queries.hashBytes(view.get(query.key()).orElse(null)) == query.valueHash();
  }
}
