package io.revmirror.bench.reads;

import static com.googlecode.cqengine.query.QueryFactory.attribute;
import static com.googlecode.cqengine.query.QueryFactory.equal;

import com.googlecode.cqengine.ConcurrentIndexedCollection;
import com.googlecode.cqengine.IndexedCollection;
import com.googlecode.cqengine.attribute.Attribute;
import com.googlecode.cqengine.index.hash.HashIndex;
import com.googlecode.cqengine.index.unique.UniqueIndex;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * CQEngine in its fastest form: on the heap, without transactions, and with hash indexes, which
 * return an entry's rows in no particular order. Such result sets hold no resource to close.
 */
final class CqEngineTarget implements ReadTarget {
  private record StoredDevice(ByteKey key, String ownerName, byte[] value) {}

  private static final Attribute<StoredDevice, ByteKey> KEY =
      attribute(StoredDevice.class, ByteKey.class, "key", StoredDevice::key);
  private static final Attribute<StoredDevice, String> OWNER =
      attribute(StoredDevice.class, String.class, "owner", StoredDevice::ownerName);

  private final IndexedCollection<StoredDevice> devices = new ConcurrentIndexedCollection<>();

  CqEngineTarget(DeviceRows rows) {
    devices.addIndex(UniqueIndex.onAttribute(KEY));
    devices.addIndex(HashIndex.onAttribute(OWNER));
    IntStream.range(0, rows.getRowCount()).parallel().forEach(row -> addRow(rows, row));
  }

  @Override
  public void addOperations(Operations operations) {
    operations.addPointReads(this::getValue);
    operations.addLookup(owner -> devices.retrieve(equal(OWNER, owner)), StoredDevice::value);
  }

  private void addRow(DeviceRows rows, int row) {
    String ownerName = rows.getOwnerName(rows.getOwner(row));
    devices.add(
        new StoredDevice(new ByteKey(rows.createKey(row)), ownerName, rows.createValue(row)));
  }

  private byte @Nullable [] getValue(byte[] key) {
    Iterator<StoredDevice> matches = devices.retrieve(equal(KEY, new ByteKey(key))).iterator();
    return matches.hasNext() ? matches.next().value() : null;
  }
}
