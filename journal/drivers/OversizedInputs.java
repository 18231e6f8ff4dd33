import io.revmirror.client.*;
import io.revmirror.engine.codec.ByteWriter;
import java.io.*;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntFunction;
import java.util.stream.*;

/**
 * Sends expensive schemas, values, updates and frames to a disposable cluster without TLS. For each
 * it prints the result, and the failures and slowest commit of another client meanwhile. Arguments:
 * ENDPOINTS [REGEX_OF_CASES].
 */
public class OversizedInputs {
  static final Table<String> ROWS = Table.ofStrings("large/");
  static final Set<String> otherFailures = ConcurrentHashMap.newKeySet();
  static final LongAccumulator slowestMillis = new LongAccumulator(Math::max, 0);
  static String[] endpoints;
  static String selectedCases;
  static StoreClient client;

  public static void main(String[] arguments) throws Exception {
    endpoints = arguments[0].split(",");
    selectedCases = arguments.length > 1 ? arguments[1] : ".*";
    client = StoreClient.builder().endpoints(arguments[0]).connect();
    StoreClient other = StoreClient.builder().endpoints(arguments[0]).connect();
    other.put(ROWS, "first", "{}");
    Thread.ofPlatform().daemon().start(() -> commitRows(other));
    runSchemaCases();
    runUpdateCases();
    runFrameCases();
    System.exit(0);
  }

  static void runSchemaCases() {
    String numbers = "[" + join(500_000, _ -> "1") + "]";
    String members = "{" + join(90_000, i -> "'" + i + "':1") + "}";
    String longEnum = "{'enum':[" + join(12, i -> "'" + "x".repeat(5000) + i + "'") + "]}";
    runSchema(
        "repetitions",
        "{'allOf':[" + join(2000, _ -> "{'pattern':'.{0,999}.{0,999}'}") + "]}",
        "1");
    runSchema(
        "nested targets",
        "{'allOf':["
            + join(57, i -> "{'$ref':'#" + "/not".repeat(i + 1) + "'}")
            + "],"
            + "'not':{".repeat(58)
            + "'allOf':["
            + join(18_000, _ -> "{}")
            + "]"
            + "}".repeat(59),
        "1");
    runSchema(
        "long base",
        "{'$id':'urn:"
            + "a".repeat(30_000)
            + "','allOf':["
            + join(1500, i -> "{'$anchor':'a" + i + "'}")
            + "]}",
        "1");
    runSchema("long reference", "{'$ref':'#" + "/a".repeat(30_000) + "'}", "1");
    runSchema("deep nesting", "[".repeat(30_000) + "]".repeat(30_000), "1");
    runSchema("large document", "{'title':'" + "a".repeat(1 << 20) + "'}", "1");
    runSchema("cycle", "{'$ref':'#'}", "1");
    runSchema("dynamic cycle", "{'$dynamicAnchor':'a','$dynamicRef':'#a'}", "1");
    runSchema(
        "deep pattern",
        "{'$ref':'#/$defs/0','$defs':{"
            + join(250, i -> "'" + i + "':{'$ref':'#/$defs/" + (i + 1) + "'}")
            + ",'250':{'pattern':'^{1000}^{1000}'}}}",
        "'a'");
    runSchema("backtracking", "{'pattern':'^(a+)+$'}", "'" + "a".repeat(1_000_000) + "!'");
    runSchema(
        "exponential",
        "{'anyOf':[" + join(2, _ -> "{'items':{'$ref':'#'},'minItems':2}") + "]}",
        "[".repeat(63) + "]".repeat(63));
    runSchema(
        "errors of not",
        "{'anyOf':[{'items':{'not':{'title':'" + "x".repeat(60_000) + "'}}}]}",
        numbers);
    runSchema("errors of names", "{'anyOf':[{'propertyNames':" + longEnum + "}]}", members);
    runSchema("errors of enum", "{'anyOf':[{'items':" + longEnum + "}]}", numbers);
    runSchema(
        "annotations",
        "{'items':{'properties':{'a':true},'unevaluatedProperties':false},'unevaluatedItems':false}",
        "[" + join(330_000, _ -> "{}") + "]");
  }

  static void runUpdateCases() {
    String wideRow = toJson("{'a':[" + join(500_000, _ -> "1") + "]}");
    String deepPointer = "/a".repeat(500_000);
    runCase("put wide row", () -> client.put(ROWS, "wide", wideRow));
    runCase(
        "many additions",
        () ->
            client.write(
                txn ->
                    IntStream.range(0, 20_000).forEach(_ -> txn.addToSet(ROWS, "wide", "/a", 1))));
    runCase(
        "many removals",
        () ->
            client.write(
                txn ->
                    IntStream.range(0, 20_000)
                        .forEach(_ -> txn.removeFromSet(ROWS, "wide", "/a", 2))));
    runCase(
        "many patches",
        () ->
            client.write(
                txn -> IntStream.range(0, 20_000).forEach(_ -> txn.patch(ROWS, "wide", "{}"))));
    runCase(
        "many guards",
        () ->
            client.write(
                txn -> {
                  IntStream.range(0, 20_000)
                      .forEach(i -> txn.requireValue(ROWS, "wide", "/a/" + i, 1));
                  txn.put(ROWS, "other", "1");
                }));
    runCase(
        "wide patch",
        () -> client.write(txn -> txn.patch(ROWS, "wide", wideRow.replace('a', 'b'))));
    runCase(
        "patch above the value limit",
        () ->
            client.write(
                txn ->
                    txn.patch(ROWS, "wide", toJson("{'b':[" + join(1_000_000, _ -> "1") + "]}"))));
    runCase(
        "deep patch",
        () ->
            client.write(
                txn ->
                    txn.patch(
                        ROWS,
                        "deep",
                        toJson("{'a':".repeat(100_000) + "1" + "}".repeat(100_000)))));
    runCase(
        "truncated patch",
        () -> client.write(txn -> txn.patch(ROWS, "wide", wideRow.substring(0, 9999))));
    runCase(
        "huge exponent",
        () -> client.write(txn -> txn.patch(ROWS, "number", toJson("{'a':1e2147483648}"))));
    runCase(
        "long number",
        () ->
            client.write(
                txn -> txn.patch(ROWS, "number", toJson("{'a':" + "9".repeat(900_000) + "}"))));
    runCase("deep pointer", () -> client.write(txn -> txn.addToSet(ROWS, "deep", deepPointer, 1)));
    runCase(
        "colliding names",
        () ->
            client.write(
                txn ->
                    txn.patch(
                        ROWS,
                        "names",
                        toJson(
                            "{"
                                + join(
                                    1 << 14,
                                    i ->
                                        "'"
                                            + Integer.toBinaryString(i | 1 << 14)
                                                .replace("0", "Aa")
                                                .replace("1", "BB")
                                            + "':1")
                                + "}"))));
  }

  static void runFrameCases() {
    // CommitRequest, MultiGetRequest, PreviousRowsRequest, Subscribe and ManifestRequest: the type
    // id, a request id, the fields before a list, and then its length and elements.
    Map<String, byte[]> headers =
        new TreeMap<>(
            Map.of(
                "read keys", new byte[] {32, 1, 0, 0, 0, 0, 0, 0, 0, 1, 1, 0, 0, 1},
                "writes", new byte[] {32, 1, 0, 0, 0, 0, 0, 0, 0, 1, 1, 0, 0, 1, 0, 0, 0},
                "keys", new byte[] {66, 1, 0},
                "changes", new byte[] {(byte) 190, 1, 0},
                "scope", new byte[] {80, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0},
                "manifest scope", new byte[] {100, 1, 0, 0}));
    headers.forEach(
        (name, header) -> {
          for (int count : new int[] {1_199_999, Integer.MAX_VALUE}) {
            byte[] elements = new byte[8_000_000];
            Arrays.fill(elements, (byte) 1);
            byte[] body =
                new ByteWriter()
                    .writeRaw(header)
                    .writeVarInt(count)
                    .writeRaw(elements)
                    .toByteArray();
            runCase("frame of " + count + " " + name, () -> sendFrames(4, body.length, body));
          }
        });
    runCase("frame of 2 GiB", () -> sendFrames(4, Integer.MAX_VALUE, new byte[1 << 20]));
    runCase("frames that stay incomplete", () -> sendFrames(64, 8 << 20, new byte[(8 << 20) - 1]));
  }

  /** Sends one frame on each of {@code connectionCount} concurrent connections to each node. */
  static void sendFrames(int connectionCount, int declaredBytes, byte[] body) {
    try (var executor = java.util.concurrent.Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < connectionCount * endpoints.length; index++) {
        String[] address = endpoints[index % endpoints.length].split(":");
        executor.submit(
            () -> {
              try (Socket socket = new Socket(address[0], Integer.parseInt(address[1]))) {
                socket.setSoTimeout(3000);
                socket
                    .getOutputStream()
                    .write(new byte[] {0, 0, 0, 7, 10, 1, 5, 0, 0, 0, 0}); // Hello
                socket.getInputStream().read();
                socket
                    .getOutputStream()
                    .write(ByteBuffer.allocate(4).putInt(declaredBytes).array());
                socket.getOutputStream().write(body);
                Thread.sleep(2000);
                return null;
              }
            });
      }
    }
  }

  static void runSchema(String name, String schema, String value) {
    String prefix = "schema/" + UUID.randomUUID() + "/";
    runCase(
        name,
        () -> {
          client.setSchema(prefix, toJson(schema));
          client.put(Table.ofStrings(prefix), "row", toJson(value));
        });
  }

  static void runCase(String name, Runnable action) {
    if (!name.matches(selectedCases)) return;
    long startNanos = System.nanoTime();
    String result = "done";
    try {
      action.run();
    } catch (RuntimeException e) {
      result =
          (e instanceof RevmirrorException known ? known.getCode() : e.getClass())
              + " "
              + e.getMessage();
    }
    System.out.printf(
        "%s: %d ms; other client %d ms %s; %s%n",
        name,
        (System.nanoTime() - startNanos) / 1_000_000,
        slowestMillis.getThenReset(),
        otherFailures,
        result.replaceAll("(?s)^(.{30}).+(.{80})$", "$1...$2"));
    otherFailures.clear();
  }

  static void commitRows(StoreClient other) {
    while (true) {
      long startNanos = System.nanoTime();
      try {
        other.put(Table.ofStrings("healthy/"), "row", "{}");
      } catch (RevmirrorException e) {
        otherFailures.add(e.getCode().name());
      }
      slowestMillis.accumulate((System.nanoTime() - startNanos) / 1_000_000);
      java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
    }
  }

  static String join(int count, IntFunction<String> element) {
    return IntStream.range(0, count).mapToObj(element).collect(Collectors.joining(","));
  }

  static String toJson(String text) {
    return text.replace('\'', '"');
  }
}
