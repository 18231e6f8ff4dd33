package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.engine.model.IndexCatalog;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints the mapper calls and the median time of typed reads and puts. Each argument is the class
 * path of one version of the library, with this class; the versions alternate every 10 ms. See
 * journal/typed-round-trip.md.
 */
final class CodecCost {
  private static final int ROUND_COUNT = 61;
  private static final long ROUND_NANOS = 10_000_000;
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

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record SparseRecord(String owner, long expiresAt, boolean active) {}

  static final class GrantBean {
    public String owner;
    public UUID user;
    public Level level;
    public long expiresAt;
    public boolean active;
  }

  static Object sink;

  private CodecCost() {}

  static void main(String[] classPaths) throws Exception {
    List<List<?>> versions = new ArrayList<>();
    for (String classPath : classPaths) {
      List<URL> urls = new ArrayList<>();
      for (String entry : classPath.split(File.pathSeparator, -1)) {
        urls.add(Path.of(entry).toUri().toURL());
      }
      Method method =
          new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())
              .loadClass(CodecCost.class.getName())
              .getDeclaredMethod("listOperations");
      method.setAccessible(true);
      versions.add((List<?>) method.invoke(null));
    }
    for (int index = 0; index < versions.getFirst().size(); index++) {
      long[][] nanos = new long[versions.size()][2 * ROUND_COUNT];
      for (int round = 0; round < 2 * ROUND_COUNT; round++) {
        for (int version = 0; version < versions.size(); version++) {
          Map.Entry<?, ?> operation = (Map.Entry<?, ?>) versions.get(version).get(index);
          long callCount = round == 0 ? 1 : Math.max(1, ROUND_NANOS / nanos[version][round - 1]);
          nanos[version][round] = measureNanos((Callable<?>) operation.getValue(), callCount);
        }
      }
      for (int version = 0; version < versions.size(); version++) {
        Arrays.sort(nanos[version], ROUND_COUNT, 2 * ROUND_COUNT); // The first half warms up.
        IO.print(
            "%s, %d ns | "
                .formatted(
                    ((Map.Entry<?, ?>) versions.get(version).get(index)).getKey(),
                    nanos[version][ROUND_COUNT * 3 / 2]));
      }
      IO.println();
    }
  }

  /** Returns each operation with its description, in classes that all class loaders share. */
  static List<Map.Entry<String, Callable<?>>> listOperations() throws Exception {
    List<Map.Entry<String, Callable<?>>> operations = new ArrayList<>();
    addOperations(operations, GrantRecord.class, ROW);
    addOperations(
        operations, TaggedRecord.class, "{'owner':'owner-12345','tags':['red','green','blue']}");
    addOperations(operations, GrantBean.class, ROW);
    addOperations(operations, SparseRecord.class, "{'owner':'owner-12345'}");
    addOperations(
        operations,
        GrantSet.class,
        IntStream.range(0, 1000)
            .mapToObj(index -> ROW.replace("owner-12345", index == 0 ? "owner-12345" : "o" + index))
            .collect(Collectors.joining(",", "{'grants':[", "]}")));
    return operations;
  }

  private static <T> void addOperations(
      List<Map.Entry<String, Callable<?>>> operations, Class<T> type, String singleQuoted)
      throws Exception {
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
      String description =
          "%s %s: %d mapper decodes, %d encodes"
              .formatted(type.getSimpleName(), operation, decodeCount.get(), encodeCount.get());
      operations.add(
          Map.entry(description, createOperation(operation, new JsonCodec<>(type, binding), json)));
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
      case "replace" -> () -> codec.encode(value);
      case "merge" -> () -> codec.mergeRow(KEY, row, value, indexes);
      default -> () -> codec.mergeRow(KEY, extendedRow, value, indexes);
    };
  }

  private static long measureNanos(Callable<?> operation, long callCount) throws Exception {
    long startNanos = System.nanoTime();
    for (long count = 0; count < callCount; count++) {
      sink = operation.call();
    }
    return (System.nanoTime() - startNanos) / callCount;
  }
}
