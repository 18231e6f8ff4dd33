import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.ReadResult;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * The application of {@code rolling-upgrade}, compiled against either release. It commits until
 * the stop file exists, at least once, and then compares an index with the rows. Meanwhile other
 * threads transfer amounts between accounts, and read their sum. Each result is a line of JSON.
 *
 * <p>Arguments: {@code NAME STOP_FILE store|mirror [CACHE_DIRECTORY]}.
 */
final class UpgradeApplication {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Table<String> ROWS = Table.ofStrings("rows/");
  private static final Table<String> COUNTERS = Table.ofStrings("counters/");

  private static final Table<String> ACCOUNTS = Table.ofStrings("accounts/");
  private static final int ACCOUNT_COUNT = 200;
  private static final int TRANSFER_THREAD_COUNT = 4;
  private static final Map<String, Object> COUNTS = new ConcurrentHashMap<>();
  private static final AtomicLong SEEN_REVISION = new AtomicLong();
  private static volatile boolean isStopped;

  public static void main(String[] arguments) throws InterruptedException {
    String name = arguments[0];
    try (Client client = connectClient(arguments)) {
      List<Thread> threads = new ArrayList<>();
      threads.add(startLoad("read", () -> checkBalances(client)));
      for (int index = 0; index < TRANSFER_THREAD_COUNT; index++) {
        threads.add(startLoad("transfer", () -> transferAmount(client)));
      }
      for (int index = 0; index == 0 || !Files.exists(Path.of(arguments[1])); index++) {
        commitRow(client, name + "-" + index);
        Thread.sleep(20);
      }
      isStopped = true;
      for (Thread thread : threads) {
        thread.join();
      }
      printJson(Map.of("load", COUNTS));
      compareIndexWithRows(client);
      printGrants(client);
      if (client instanceof Mirror mirror) {
        printJson(
            Map.of(
                "digest_mismatch_count", mirror.getStatistics().digestMismatchCount(),
                "snapshot_bytes", mirror.getStatistics().snapshotBytes()));
      }
    }
  }

  private static Client connectClient(String[] arguments) {
    String endpoints = System.getenv("REVMIRROR_ENDPOINTS");
    String tlsDirectory = System.getenv("REVMIRROR_TLS_DIR");
    TlsConfig tls = tlsDirectory == null ? null : TlsConfig.ofDirectory(Path.of(tlsDirectory));
    if (arguments[2].equals("store")) {
      return StoreClient.builder().endpoints(endpoints).tls(tls).connect();
    }
    MirrorBuilder builder =
        Mirror.builder().endpoints(endpoints).tls(tls).peerListenAddress("127.0.0.1:0");
    if (arguments.length > 3) {
      builder.cacheDirectory(Path.of(arguments[3]));
    }
    return builder.connect();
  }

  /** Repeats {@code operation}, and counts its results and error codes. */
  private static Thread startLoad(String name, Supplier<String> operation) {
    return Thread.ofPlatform()
        .start(
            () -> {
              while (!isStopped) {
                String result;
                try {
                  result = operation.get();
                } catch (RevmirrorException e) {
                  result = e.getCode().name();
                  System.err.println(Instant.now() + " " + name + ": " + e);
                }
                COUNTS.merge(name + " " + result, 1, (count, _) -> (int) count + 1);
                LockSupport.parkNanos(2_000_000);
              }
            });
  }

  private static String transferAmount(Client client) {
    int sourceIndex = ThreadLocalRandom.current().nextInt(ACCOUNT_COUNT);
    CommitResult<?> commit =
        client.write(
            transaction -> {
              addAmount(transaction, sourceIndex, -1);
              addAmount(transaction, (sourceIndex + 1) % ACCOUNT_COUNT, 1);
            });
    SEEN_REVISION.accumulateAndGet(commit.revision(), Math::max);
    return "ok";
  }

  private static void addAmount(Transaction transaction, int accountIndex, long amount) {
    String key = Integer.toString(accountIndex);
    long balance = Long.parseLong(transaction.get(ACCOUNTS, key).orElse("0"));
    transaction.put(ACCOUNTS, key, Long.toString(balance + amount));
  }

  /** A read has no part of a transfer, and every revision that this process has seen. */
  private static String checkBalances(Client client) {
    long minRevision = SEEN_REVISION.get();
    ReadResult<List<Row<String>>> read = client.read(view -> view.find(ACCOUNTS.selectAll()));
    SEEN_REVISION.accumulateAndGet(read.revision(), Math::max);
    long sum = read.value().stream().mapToLong(row -> Long.parseLong(row.value())).sum();
    return sum == 0 && read.revision() >= minRevision ? "ok" : "WRONG";
  }

  private static void commitRow(Client client, String key) {
    try {
      CommitResult<String> result = client.transact(transaction -> insertRow(transaction, key));
      printJson(
          Map.of("key", "rows/" + key, "value", result.value(), "mod_revision", result.revision()));
    } catch (RevmirrorException e) {
      printJson(Map.of("error", e.getCode(), "message", e.getMessage()));
    }
  }

  /** Takes the next number of a shared counter, so that a lost update leaves a duplicate. */
  private static String insertRow(Transaction transaction, String key) {
    long sequence = Long.parseLong(transaction.get(COUNTERS, "sequence").orElse("0"));
    String value =
        "{\"owner\":\"acme\",\"sequence\":%d,\"emails\":[{\"address\":\"%s\"}]%s}"
            .formatted(sequence, key, sequence % 2 == 0 ? ",\"year\":2024" : "");
    transaction.put(COUNTERS, "sequence", Long.toString(sequence + 1));
    transaction.put(ROWS, key, value);
    transaction.requireCountAtLeast(ROWS.getIndex("by_owner").select("acme"), 1);
    return value;
  }

  private static void compareIndexWithRows(Client client) {
    client.readFresh(view -> view.getRevision());
    try (Snapshot snapshot = client.pinSnapshot()) {
      Set<String> allKeys = new HashSet<>();
      snapshot.forEach(ROWS.selectAll(), row -> allKeys.add(row.key()));
      Set<String> indexedKeys = new HashSet<>();
      snapshot.forEach(ROWS.getIndex("by_owner").select("acme"), row -> indexedKeys.add(row.key()));
      printJson(Map.of("indexes_all_rows", indexedKeys.equals(allKeys)));
    }
  }

  /** The script writes these rows with features that the previous release lacks. */
  private static void printGrants(Client client) {
    Map<String, String> valuesByKey = new HashMap<>();
    client
        .readFresh(view -> view.find(Table.ofStrings("grants/").selectAll()))
        .value()
        .forEach(row -> valuesByKey.put(row.key(), row.value()));
    printJson(Map.of("grants", valuesByKey));
  }

  private static void printJson(Map<String, Object> members) {
    System.out.println(MAPPER.valueToTree(members).toString());
  }
}
