package io.revmirror.bench.driver.etcd;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.KeyValue;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.driver.TargetView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keys of an etcd store on the heap, with the rows indexed. Values are overwritten in place, so
 * that updates cause no full garbage collections. Not thread-safe.
 */
final class EtcdCopy implements TargetView {
  private static final int VALUE_SLACK_BYTES = 16;
  private static final Comparator<StoredKey> KEY_ORDER =
      Comparator.comparing(stored -> stored.key, ByteString.unsignedLexicographicalComparator());

  private static final class StoredKey {
    final ByteString key;
    byte[] buffer = {};
    int valueLength;
    long modRevision;

    StoredKey(ByteString key) {
      this.key = key;
    }

    byte[] copyValue() {
      return Arrays.copyOf(buffer, valueLength);
    }
  }

  private final Map<ByteString, StoredKey> storedKeys = new HashMap<>();
  private final Map<ByteString, List<StoredKey>> membersByIndexKey = new HashMap<>();
  private long revision;

  void putKey(KeyValue keyValue) {
    StoredKey stored = storedKeys.computeIfAbsent(keyValue.getKey(), StoredKey::new);
    ByteString oldIndexKey =
        stored.modRevision == 0 ? null : EtcdKeys.findIndexKey(stored.key, stored.buffer);
    stored.modRevision = keyValue.getModRevision();
    stored.valueLength = keyValue.getValue().size();
    if (stored.buffer.length < stored.valueLength) {
      stored.buffer = new byte[stored.valueLength + VALUE_SLACK_BYTES];
    }
    keyValue.getValue().copyTo(stored.buffer, 0);
    ByteString newIndexKey = EtcdKeys.findIndexKey(stored.key, stored.buffer);
    if (!Objects.equals(oldIndexKey, newIndexKey)) {
      toggleMember(oldIndexKey, stored);
      toggleMember(newIndexKey, stored);
    }
  }

  void deleteKey(ByteString key) {
    StoredKey stored = requireNonNull(storedKeys.remove(key));
    toggleMember(EtcdKeys.findIndexKey(key, stored.buffer), stored);
  }

  private void toggleMember(@Nullable ByteString indexKey, StoredKey stored) {
    if (indexKey == null) {
      return;
    }
    List<StoredKey> members = membersByIndexKey.computeIfAbsent(indexKey, _ -> new ArrayList<>());
    int index = Collections.binarySearch(members, stored, KEY_ORDER);
    if (index >= 0) {
      members.remove(index);
    } else {
      members.add(-index - 1, stored);
    }
  }

  /** Returns the mod revision of {@code key}; 0 if it is absent, as etcd's comparisons expect. */
  long getModRevision(ByteString key) {
    StoredKey stored = storedKeys.get(key);
    return stored == null ? 0 : stored.modRevision;
  }

  void setRevision(long revision) {
    this.revision = revision;
  }

  @Override
  public long getRevision() {
    return revision;
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    StoredKey stored = storedKeys.get(ByteString.copyFrom(key));
    return stored == null ? null : stored.copyValue();
  }

  @Override
  public void findRows(
      RecordType type, String entryName, int limit, BiConsumer<byte[], byte[]> visitor) {
    List<StoredKey> members = getMembers(type, entryName);
    for (StoredKey member : members.subList(0, Math.min(limit, members.size()))) {
      visitor.accept(member.key.toByteArray(), member.copyValue());
    }
  }

  @Override
  public long countRows(RecordType type, String entryName) {
    return getMembers(type, entryName).size();
  }

  private List<StoredKey> getMembers(RecordType type, String entryName) {
    return membersByIndexKey.getOrDefault(EtcdKeys.createIndexKey(type, entryName), List.of());
  }

  @Override
  public long countIndexEntries(RecordType type) {
    ByteString prefix = EtcdKeys.createIndexKey(type, "");
    return membersByIndexKey.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix))
        .mapToLong(entry -> entry.getValue().size())
        .sum();
  }

  void scanRows(byte[] fromKey, byte[] toKey, BiConsumer<byte[], byte[]> visitor) {
    for (StoredKey stored : storedKeys.values()) {
      byte[] key = stored.key.toByteArray();
      if (Arrays.compareUnsigned(key, fromKey) >= 0 && Arrays.compareUnsigned(key, toKey) < 0) {
        visitor.accept(key, stored.copyValue());
      }
    }
  }
}
