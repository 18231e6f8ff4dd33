package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.engine.model.IndexCatalog;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Times decoding without and with the check of spellings. See journal/typed-spellings.md. */
final class SpellingCost {
  private static final int ROUND_COUNT = 41;
  private static final int DECODE_COUNT = 100_000;
  private static final String ROW =
      "{'owner':'owner-12345','user':'01234567-89ab-cdef-0123-456789abcdef','level':'READ','expiresAt':1904299200,'active':true}";

  record GrantRecord(
      String owner, UUID user, JsonCodecTest.Level level, long expiresAt, boolean active) {}

  static final class GrantBean {
    public String owner;
    public UUID user;
    public JsonCodecTest.Level level;
    public long expiresAt;
    public boolean active;
  }

  static Object sink;

  private SpellingCost() {}

  static void main() throws IOException {
    for (Class<?> type : List.of(GrantRecord.class, GrantBean.class)) {
      printMedians(type);
    }
  }

  private static <T> void printMedians(Class<T> type) throws IOException {
    JsonCodec<T> codec = new JsonCodec<>(type, new Jackson2Binding<>(type));
    byte[] json = TestCodecs.toJson(ROW);
    long[][] nanos = new long[2][ROUND_COUNT];
    for (int slot = 0; slot < 2 * ROUND_COUNT; slot++) {
      long startNanos = System.nanoTime();
      for (int count = 0; count < DECODE_COUNT; count++) {
        sink =
            slot % 2 == 0
                ? codec.decode(json)
                : codec.decodeRow(json, json, () -> IndexCatalog.EMPTY);
      }
      nanos[slot % 2][slot / 2] = (System.nanoTime() - startNanos) / DECODE_COUNT;
    }
    Arrays.stream(nanos).forEach(Arrays::sort);
    IO.println(
        "%s: %d ns, checked %d ns"
            .formatted(type.getSimpleName(), nanos[0][ROUND_COUNT / 2], nanos[1][ROUND_COUNT / 2]));
  }
}
