package io.revmirror.bench.driver.etcd;

import com.google.protobuf.ByteString;
import io.revmirror.bench.data.RecordType;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The key layout of the etcd peer. */
final class EtcdKeys {
  /** The lowest key; as the end of a range, it means that the range has no end. */
  static final ByteString LOWEST_KEY = ByteString.copyFrom(new byte[1]);

  private static final List<RecordType> TYPES = List.of(RecordType.values());

  private EtcdKeys() {}

  static ByteString createIndexKey(RecordType type, String entryName) {
    return ByteString.copyFromUtf8("indexes/" + type.getIndexedField() + "/" + entryName);
  }

  /** Returns the index key of the entry that a row belongs to, or null if it is in none. */
  static @Nullable ByteString findIndexKey(ByteString key, byte @Nullable [] value) {
    String keyText = key.toStringUtf8();
    for (RecordType type : TYPES) {
      if (value != null && keyText.startsWith(type.getKeyPrefix())) {
        return createIndexKey(type, type.parseEntryName(value));
      }
    }
    return null;
  }

  /**
   * Returns keys that split the key space into small ranges. etcd walks the rest of a range for
   * every page, so ranges that are split in advance load several times faster.
   */
  static List<ByteString> createSplitKeys() {
    return TYPES.stream()
        .flatMap(
            type ->
                IntStream.range(0, 256)
                    .mapToObj(
                        prefix -> type.getKeyPrefix() + HexFormat.of().toHexDigits((byte) prefix)))
        .sorted()
        .map(ByteString::copyFromUtf8)
        .toList();
  }
}
