package io.revmirror.bench.reads;

import static io.revmirror.bench.reads.DeviceRows.TYPE;
import static io.revmirror.bench.reads.Operations.LOOKUP_LIMIT;

import io.revmirror.bench.reads.Queries.KeyQuery;
import io.revmirror.bench.reads.Queries.OwnerQuery;
import io.revmirror.client.Index;
import io.revmirror.client.Mirror;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.engine.model.Keys;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Default reads through the public API of a mirror, each in its own view. */
record MirrorTarget(Mirror mirror) implements ReadTarget {
  private static final int SCAN_LIMIT = 100;
  private static final int LARGE_LOOKUP_LIMIT = 10_000;
  private static final Table<byte[]> RAW_TABLE = Table.ofBytes(TYPE.getKeyPrefix());
  private static final Table<Device> TYPED_TABLE = Table.ofJson(TYPE.getKeyPrefix(), Device.class);
  private static final Index<byte[]> RAW_INDEX = RAW_TABLE.getIndex(TYPE.getIndexName());
  private static final Index<Device> TYPED_INDEX = TYPED_TABLE.getIndex(TYPE.getIndexName());

  record Device(
      String owner, String serial, String model, String state, int odometer, long updated) {}

  @Override
  public void addOperations(Operations operations) {

    operations.addPointReads(this::getValue);
    operations.addLookup(
        owner -> findRows(RAW_INDEX.select(owner).limit(LOOKUP_LIMIT)), Row::value);
    operations.addTypedOperation(
        "get_typed", query -> mirror.read(view -> checkTypedRead(view, query)).value());
    operations.addOwnerOperation(
        "find_10_typed", query -> mirror.read(view -> checkTypedLookup(view, query)).value());
    operations.addPermissionCheck(
        "permission_check",
        (keys, owner) -> mirror.read(view -> checkPermission(view, keys, owner)).value());
    operations.addMultiGet(keys -> mirror.read(view -> view.getAll(keys)).value());
    operations.addPermissionCheck(
        "permission_check_prefetched",
        (keys, owner) -> mirror.read(view -> checkPrefetchedPermission(view, keys, owner)).value());
    operations.addOwnerOperation("count", this::checkCount);
    operations.addKeyOperation("scan_100", this::checkScan);
    operations.addOwnerOperation(
        "transaction_find_10000",
        query -> mirror.transact(txn -> checkLargeLookup(txn, query)).value());
  }

  @Override
  public long getOffHeapBytes() {
    return mirror.getStatistics().memoryBytes();
  }

  @Override
  public void close() {
    mirror.close();
  }

  private byte @Nullable [] getValue(byte[] key) {
    return mirror.read(view -> view.get(key)).value().orElse(null);
  }

  private <T> List<Row<T>> findRows(Query<T> query) {
    return mirror.read(view -> view.find(query)).value();
  }

  private static boolean checkPrefetchedPermission(
      View view, List<Queries.TypedQuery> keys, OwnerQuery owner) {
    byte[][] rawKeys = new byte[keys.size()][];
    for (int index = 0; index < rawKeys.length; index++) {
      rawKeys[index] = TYPED_TABLE.toRawKey(keys.get(index).key());
    }
    view.prefetch(rawKeys);
    return checkPermission(view, keys, owner);
  }

  private static boolean checkPermission(
      View view, List<Queries.TypedQuery> keys, OwnerQuery owner) {
    for (Queries.TypedQuery key : keys) {
      if (!checkTypedRead(view, key)) {
        return false;
      }
    }
    return checkTypedLookup(view, owner);
  }

  private static boolean checkTypedRead(View view, Queries.TypedQuery query) {
    Device device = view.get(TYPED_TABLE, query.key()).orElse(null);
    return device != null && device.owner.equals(query.ownerName());
  }

  private static boolean checkTypedLookup(View view, OwnerQuery query) {
    List<Row<Device>> rows = view.find(TYPED_INDEX.select(query.ownerName()).limit(LOOKUP_LIMIT));
    for (Row<Device> row : rows) {
      if (!row.value().owner.equals(query.ownerName())) {
        return false;
      }
    }
    return rows.size() == Math.min(LOOKUP_LIMIT, query.memberCount());
  }

  private static boolean checkLargeLookup(View view, OwnerQuery owner) {
    Query<byte[]> query = RAW_INDEX.select().atLeast(owner.ownerName()).limit(LARGE_LOOKUP_LIMIT);
    List<Row<byte[]>> rows = view.find(query);
    return rows.size() == view.count(query)
        && Operations.checkLookup(
            owner, rows.stream().limit(owner.memberCount()).iterator(), Row::value);
  }

  private boolean checkCount(OwnerQuery query) {
    return mirror.read(view -> view.count(RAW_INDEX, query.ownerName())).value()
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
}
