package io.revmirror.bench.reads;

import static io.revmirror.bench.reads.DeviceRows.TYPE;
import static io.revmirror.bench.reads.Operations.LOOKUP_LIMIT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.bench.reads.Queries.KeyQuery;
import io.revmirror.bench.reads.Queries.OwnerQuery;
import io.revmirror.client.Index;
import io.revmirror.client.Mirror;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.engine.model.Keys;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Default reads through the public API of a mirror, each in its own view. */
record MirrorTarget(Mirror mirror) implements ReadTarget {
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
    operations.addKeyOperation("get_typed", query -> checkTypedRead(query, rows));
    operations.addOwnerOperation("find_10_typed", this::checkTypedLookup);
    operations.addOwnerOperation("count", this::checkCount);
    operations.addKeyOperation("scan_100", this::checkScan);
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

  private boolean checkTypedRead(KeyQuery query, DeviceRows rows) {
    int prefixLength = TYPE.getKeyPrefix().length();
    String key = new String(query.key(), prefixLength, query.key().length - prefixLength, UTF_8);
    Device device = mirror.read(view -> view.get(TYPED_TABLE, key)).value().orElse(null);
    return device != null && device.owner.equals(rows.getOwnerName(rows.getOwner(query.row())));
  }

  private boolean checkTypedLookup(OwnerQuery query) {
    List<Row<Device>> rows = findRows(TYPED_INDEX.select(query.ownerName()).limit(LOOKUP_LIMIT));
    return rows.size() == Math.min(LOOKUP_LIMIT, query.memberCount())
        && rows.stream().allMatch(row -> row.value().owner.equals(query.ownerName()));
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
