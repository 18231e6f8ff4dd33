import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.client.*;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

/** Runs one operation every 20 ms, and counts the results. Arguments: mirror|direct ENDPOINTS TLS_DIRECTORY|- [PEER_PORT]. */
public class AccessClient {
  static final Table<String> ROWS = Table.ofStrings("");
  static final Map<String, Integer> counts = new ConcurrentSkipListMap<>();
  static volatile List<String> operations = List.of();
  static volatile String prefix = "";

  static void runOperation(Client client, String operation, String key) {
    String result = "ok";
    long startNanos = System.nanoTime();
    try {
      switch (operation) {
        case "read" -> client.read(view -> view.get(ROWS, "secret"));
        case "put" -> client.put(ROWS, key, "x");
        case "update" -> client.write(txn -> txn.put(ROWS, key, txn.get(ROWS, key).orElse("") + txn.get(ROWS, key + "-other").orElse("x")));
        case "bulk" -> { try (BulkWriter writer = client.openBulkWriter()) { writer.put(ROWS, key, "x"); } }
        case "delete_prefix" -> client.deletePrefix(ROWS.toRawKey(key + "/"), _ -> {});
        default -> throw new IllegalArgumentException(operation);
      }
    } catch (RevmirrorException e) {
      result = e.getCode().name();
      System.err.println(operation + " " + e.getMessage());
    } catch (RuntimeException e) {
      result = e.toString();
    }
    counts.merge(operation + " " + result, 1, Integer::sum);
    counts.merge(operation + " max_ms", (int) ((System.nanoTime() - startNanos) / 1_000_000), Math::max);
  }

  public static void main(String[] arguments) throws Exception {
    var mirror = Mirror.builder().endpoints(arguments[1]);
    var direct = StoreClient.builder().endpoints(arguments[1]);
    if (!arguments[2].equals("-")) { mirror.tls(TlsConfig.ofDirectory(Path.of(arguments[2]))); direct.tls(TlsConfig.ofDirectory(Path.of(arguments[2]))); }
    if (arguments.length > 3) mirror.peerListenAddress("127.0.0.1:" + arguments[3]);
    Client client = arguments[0].equals("mirror") ? mirror.connect() : direct.connect();
    Thread.ofPlatform().daemon().start(() -> {
      for (long index = 0; ; index++, java.util.concurrent.locks.LockSupport.parkNanos(20_000_000)) {
        for (String operation : operations) {
          String key = prefix + arguments[0] + "-" + operation + "/" + index;
          Thread.startVirtualThread(() -> runOperation(client, operation, key));
        }
      }
    });
    for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
      String[] tokens = input.nextLine().split(" ");
      if (tokens[0].equals("run")) { prefix = tokens[1]; operations = List.of(tokens).subList(2, tokens.length); }
      if (tokens[0].equals("load")) {
        try (BulkWriter writer = client.openBulkWriter()) {
          for (int index = 0; index < 3000; index++) { byte[] value = new byte[4000]; new Random().nextBytes(value); writer.put(ROWS.toRawKey("bulk/" + index), value); }
        }
      }
      System.out.println(new ObjectMapper().writeValueAsString(counts));
      if (tokens[0].equals("reset")) counts.clear();
    }
  }
}
