package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.engine.model.IndexCatalog;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints the mapper calls and the median time of typed reads and puts. It also runs on the jars of
 * 0.5.0. See journal/typed-round-trip.md.
 */
final class CodecCost {
  private static final int ROUND_COUNT = 41;
  private static final long ROUND_NANOS = 20_000_000;
  private static final byte[] KEY = {'k'};
  private static final String ROW =
      "{'owner':'owner-12345','user':'01234567-89ab-cdef-0123-456789abcdef','level':'READ','expiresAt':1904299200,'active':true}";

  enum Level {
    READ,
    WRITE
  }

  record GrantRecord(String owner, UUID user, Level level, long expiresAt, boolean active) {}

  record TaggedRecord(String owner, List<String> tags) {}

  record GrantSet(Set<GrantRecord> grants) {}

  static final class GrantBean {
    public String owner;
    public UUID user;
    public Level level;
    public long expiresAt;
    public boolean active;
  }

  static Object sink;

  private CodecCost() {}

  static void main() throws Exception {
    printCosts(GrantRecord.class, ROW);
    printCosts(TaggedRecord.class, "{'owner':'owner-12345','tags':['red','green','blue']}");
    printCosts(GrantBean.class, ROW);
    printCosts(
        GrantSet.class,
        IntStream.range(0, 1000)
            .mapToObj(index -> ROW.replace("owner-12345", index == 0 ? "owner-12345" : "o" + index))
            .collect(Collectors.joining(",", "{'grants':[", "]}")));
  }

  private static <T> void printCosts(Class<T> type, String singleQuoted) throws Exception {
    String json = singleQuoted.replace('\'', '"');
    JsonBinding<T> binding = new Jackson2Binding<>(type);
    AtomicInteger decodeCount = new AtomicInteger();
    AtomicInteger encodeCount = new AtomicInteger();
    @SuppressWarnings("unchecked") // The proxy forwards to binding.
    JsonBinding<T> countingBinding =
        (JsonBinding<T>)
            Proxy.newProxyInstance(
                CodecCost.class.getClassLoader(),
                new Class<?>[] {JsonBinding.class},
                (_, method, arguments) -> {
                  decodeCount.addAndGet(method.getName().equals("readValue") ? 1 : 0);
                  encodeCount.addAndGet(method.getName().equals("writeValue") ? 1 : 0);
                  return method.invoke(binding, arguments);
                });
    for (String operation : List.of("read", "replace", "merge", "merge-unknown")) {
      Callable<?> counted =
          createOperation(operation, new JsonCodec<>(type, countingBinding), json);
      decodeCount.set(0);
      encodeCount.set(0);
      sink = counted.call();
      long nanos =
          measureMedianNanos(createOperation(operation, new JsonCodec<>(type, binding), json));
      IO.println(
          "%s %s: %d mapper decodes, %d encodes, %d ns"
              .formatted(
                  type.getSimpleName(), operation, decodeCount.get(), encodeCount.get(), nanos));
    }
  }

  private static <T> Callable<?> createOperation(String operation, JsonCodec<T> codec, String json)
      throws IOException {
    byte[] row = codec.encode(codec.decode(json.getBytes(StandardCharsets.UTF_8)));
    byte[] extendedRow = ("{\"x\":1," + json.substring(1)).getBytes(StandardCharsets.UTF_8);
    T value = codec.decode(json.replace("owner-12345", "ann").getBytes(StandardCharsets.UTF_8));
    CatalogSource indexes = () -> IndexCatalog.EMPTY;
    return switch (operation) {
      case "read" -> () -> codec.decodeRow(KEY, row, indexes);
      case "replace" -> () -> codec.encodeRow(KEY, null, value, indexes);
      case "merge" -> () -> codec.encodeRow(KEY, row, value, indexes);
      default -> () -> codec.encodeRow(KEY, extendedRow, value, indexes);
    };
  }

  private static long measureMedianNanos(Callable<?> operation) throws Exception {
    long[] nanos = new long[2 * ROUND_COUNT];
    long callCount = 1;
    for (int round = 0; round < nanos.length; round++) {
      long startNanos = System.nanoTime();
      for (long count = 0; count < callCount; count++) {
        sink = operation.call();
      }
      nanos[round] = (System.nanoTime() - startNanos) / callCount;
      callCount = Math.max(1, ROUND_NANOS / nanos[round]);
    }
    Arrays.sort(nanos, ROUND_COUNT, nanos.length); // The first half warms up.
    return nanos[ROUND_COUNT + ROUND_COUNT / 2];
  }
}
