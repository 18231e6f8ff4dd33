import io.revmirror.client.*;
import java.io.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/**
 * Writes and reads until told to stop, and records every result. Arguments: NAME mirror|direct
 * ENDPOINTS WRITER_COUNT [CACHE_DIRECTORY]. Each commit inserts one row that nothing changes later,
 * and sets its writer's counter, so that a history is a set of (revision, key) pairs.
 */
public class RecordingClient {
  static final Table<String> ROWS = Table.ofStrings("rows/");
  static final Table<String> COUNTERS = Table.ofStrings("counters/");
  static volatile boolean isWriting = true;
  static PrintWriter record;

  static synchronized void record(Object... fields) {
    StringBuilder line = new StringBuilder().append(System.currentTimeMillis());
    for (Object field : fields) line.append('\t').append(String.valueOf(field).replace('\n', ' '));
    record.println(line);
    record.flush();
  }

  public static void main(String[] arguments) throws Exception {
    String name = arguments[0];
    record = new PrintWriter(name + ".record");
    Client client;
    if (arguments[1].equals("mirror")) {
      MirrorBuilder builder = Mirror.builder().endpoints(arguments[2]).commitTimeout(Duration.ofSeconds(3));
      if (arguments.length > 4) builder.cacheDirectory(Path.of(arguments[4]));
      Mirror mirror = builder.connect();
      mirror.addListener(new ChangeListener() {
        public void onCommit(CommitEvent event) {
          for (RowChange<String> change : event.getChanges(ROWS)) record("event", change.key(), event.getRevision());
        }
        public void onReload(long revision) { record("reload", revision); }
      });
      client = mirror;
    } else {
      client = StoreClient.builder().endpoints(arguments[2]).commitTimeout(Duration.ofSeconds(3)).connect();
    }
    List<Thread> writers = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
      String writer = name + "-" + index;
      boolean isBlind = index % 2 == 1;
      writers.add(Thread.ofPlatform().daemon().start(() -> writeRows(client, writer, isBlind)));
    }
    Thread.ofPlatform().daemon().start(() -> readCounters(client));
    for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
      String[] tokens = input.nextLine().split(" ");
      try {
        switch (tokens[0]) {
          case "stop" -> { isWriting = false; for (Thread writer : writers) writer.join(); }
          case "get" -> client.readFresh(view -> view.get(ROWS, "none"));
          case "put" -> client.put(Table.ofStrings("other/"), name, "1");
          case "dump" -> client.readFresh(view -> view.find(ROWS.selectAll())).value()
              .forEach(row -> record("row", row.key(), row.modRevision()));
          case "resolve" -> {
            for (String id : java.nio.file.Files.readAllLines(Path.of(tokens[1]))) {
              try {
                CommitOutcome outcome = client.resolveCommit(io.revmirror.engine.model.TransactionId.parse(id));
                record("outcome", id, outcome.committed(), outcome.revision());
              } catch (RevmirrorException e) {
                record("outcome", id, e.getCode(), 0);
              }
            }
          }
          default -> throw new IllegalArgumentException(tokens[0]);
        }
        System.out.println("OK");
      } catch (RevmirrorException e) {
        System.out.println(e.getCode() + " " + e.getMessage());
      }
    }
  }

  static void writeRows(Client client, String writer, boolean isBlind) {
    for (long sequence = 1; isWriting; sequence++) {
      String key = writer + "/" + sequence;
      try {
        CommitResult<Void> result = client.write(txn -> {
          if (!isBlind) txn.get(COUNTERS, writer);
          txn.put(ROWS, key, "{\"u\":\"" + key + "\"}");
          txn.put(COUNTERS, writer, key);
          txn.beforeCommit(id -> record("attempt", key, id));
        });
        record("saved", key, result.revision(), result.transactionId());
        sleep(8);
      } catch (RevmirrorException e) {
        record("failed", key, e.getCode(), e.getMessage());
        sleep(200);
      }
    }
  }

  static void readCounters(Client client) {
    Map<String, String> previous = new HashMap<>();
    while (true) {
      try {
        ReadResult<List<Row<String>>> result = client.read(view -> view.find(COUNTERS.selectAll()));
        Map<String, String> current = new HashMap<>();
        for (Row<String> row : result.value()) {
          current.put(row.key(), row.value());
          if (!row.value().equals(previous.get(row.key()))) record("read", row.value(), row.modRevision(), result.revision());
        }
        for (String key : previous.keySet()) if (!current.containsKey(key)) record("read", key + "/0", 0, result.revision());
        previous = current;
        sleep(15);
      } catch (RevmirrorException e) {
        record("refused", e.getCode(), e.getMessage());
        sleep(200);
      }
    }
  }

  static void sleep(long millis) {
    try { Thread.sleep(millis); } catch (InterruptedException e) { throw new IllegalStateException(e); }
  }
}
