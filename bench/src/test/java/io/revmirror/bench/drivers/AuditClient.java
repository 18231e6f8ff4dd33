package io.revmirror.bench.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.revmirror.client.ChangeFeed;
import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.ConflictException;
import io.revmirror.client.FeedChange;
import io.revmirror.client.FeedCommit;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.FeedPosition;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.RowChange;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A client of journal/drivers/audit-mirrors-and-feeds. It appends what it sends and receives to
 * DIRECTORY/NAME.record, for {@link AuditChecker}, and prints {@code VIOLATION} for what it can
 * check alone.
 *
 * <pre>
 * ENDPOINTS DIRECTORY NAME feed KEYSPACES [BACKUP_DIRECTORY]
 * ENDPOINTS DIRECTORY NAME mirror KEYSPACES VALUE_THREAD_COUNT BANK_THREAD_COUNT
 * </pre>
 *
 * <p>KEYSPACES is a list with commas, or {@code all}. The row {@code gNN/m/I} holds the vocabulary
 * and seed of {@code gNN/v/I}. It is too short to be compressed.
 */
public final class AuditClient {
  /** The typed form of a JSON value. */
  public record Document(String text, String owner) {}

  private static final int GROUP_COUNT = 24;
  private static final int JSON_GROUP_COUNT = 2;
  private static final int ROWS_PER_GROUP = 4000;
  private static final int ACCOUNT_COUNT = 2000;
  private static final Table<String> ACCOUNTS = Table.ofStrings("bank/accounts/");
  private static final Table<String> USERS = Table.ofStrings("bank/users/");

  // Revisions that all processes share through a mapped file.
  private static final int SAVED_OFFSET = 0;
  private static final int PROPAGATED_OFFSET = 64;
  private static final VarHandle SHARED_LONG =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final Map<String, AtomicLong> counts = new ConcurrentSkipListMap<>();
  private final PrintStream record;
  private final ByteBuffer sharedRevisions;
  private final Mirror mirror;
  private final int[] groups;

  private AuditClient(PrintStream record, ByteBuffer sharedRevisions, Mirror mirror) {
    this.record = record;
    this.sharedRevisions = sharedRevisions;
    this.mirror = mirror;
    groups = IntStream.range(0, GROUP_COUNT).filter(group -> hasPrefix(getPrefix(group))).toArray();
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[1]);
    Path recordFile = directory.resolve(arguments[2] + ".record");
    PrintStream record =
        new PrintStream(new FileOutputStream(recordFile.toFile(), true), false, UTF_8);
    record.println(); // Ends a line that a kill has cut off.
    String[] keyspaces = arguments[4].equals("all") ? new String[0] : arguments[4].split(",", -1);
    if (arguments[3].equals("feed")) {
      FeedOptions options =
          FeedOptions.DEFAULT.withBackupDirectory(
              arguments.length > 5 ? Path.of(arguments[5]) : null);
      options = keyspaces.length == 0 ? options : options.withKeyspaces(keyspaces);
      recordFeed(arguments[0], options, recordFile, record);
      return;
    }
    MirrorBuilder builder =
        Mirror.builder()
            .endpoints(arguments[0])
            .cacheDirectory(directory.resolve(arguments[2] + ".cache"));
    Mirror mirror = (keyspaces.length == 0 ? builder : builder.keyspaces(keyspaces)).connect();
    try (FileChannel file = FileChannel.open(directory.resolve("shared"), CREATE, READ, WRITE)) {
      new AuditClient(record, file.map(FileChannel.MapMode.READ_WRITE, 0, 128), mirror)
          .runMirror(Integer.parseInt(arguments[5]), Integer.parseInt(arguments[6]));
    }
  }

  private static void recordFeed(
      String endpoints, FeedOptions options, Path recordFile, PrintStream record)
      throws IOException, InterruptedException {
    FeedOptions start;
    try (Stream<String> lines = Files.lines(recordFile)) {
      start =
          lines
              .filter(line -> line.endsWith(";"))
              .reduce((_, line) -> line)
              .map(line -> options.withStartAfter(FeedPosition.parse(line.split(" ", 4)[2])))
              .orElse(options.withStartAfter(1));
    }
    try (StoreClient client = StoreClient.builder().endpoints(endpoints).connect();
        ChangeFeed feed = client.subscribe(start)) {
      while (true) {
        try {
          Optional<FeedCommit> commit = feed.pollCommit(Duration.ofMillis(20));
          FeedPosition position = feed.getPosition();
          StringBuilder line = new StringBuilder("F " + position.revision() + " " + position);
          for (FeedChange<byte[]> change :
              commit.map(found -> found.getChanges(Table.RAW)).orElse(List.of())) {
            appendRow(line, change.getKey(), change.getRow());
            line.append(',').append(describeRow(change.getPreviousRow()));
          }
          writeLine(record, line);
        } catch (UnavailableException e) {
          System.out.println(e);
        }
        if (ThreadLocalRandom.current().nextInt(20_000) == 0) {
          System.out.println(feed.getStatistics());
        }
      }
    }
  }

  private void runMirror(int valueThreadCount, int bankThreadCount) throws InterruptedException {
    var _ = mirror.addListener(new RecordingListener());
    startLoops(1, "read", 2, () -> checkRead(PROPAGATED_OFFSET, false));
    startLoops(1, "fresh read", 150, () -> checkRead(SAVED_OFFSET, true));
    startLoops(2, "snapshot", 3000, this::checkSnapshot);
    startLoops(valueThreadCount, "values", 5, () -> commit(this::writeValues));
    startLoops(bankThreadCount, "bank", 0, () -> commit(this::writeBank));
    startLoops(Math.min(1, valueThreadCount), "barrier", 100, this::commitWithBarrier);
    startLoops(Math.min(1, valueThreadCount), "prefix deletion", 9000, this::deleteExpiringRows);
    while (true) {
      Thread.sleep(5000);
      System.out.println(Instant.now() + " " + counts);
    }
  }

  private void startLoops(int threadCount, String name, int pauseMillis, Runnable step) {
    Runnable loop =
        () -> {
          while (true) {
            try {
              step.run();
              incrementCount(name);
            } catch (RevmirrorException e) {
              incrementCount(e.getCode().name());
              sleepMillis(e.isRetryable() ? 50 : 1);
            } catch (RuntimeException | Error e) {
              System.out.println("VIOLATION in " + name + ": " + e);
              e.printStackTrace(System.out);
              sleepMillis(1000);
            }
            sleepMillis(pauseMillis);
          }
        };
    for (int index = 0; index < threadCount; index++) {
      (threadCount > 2 ? Thread.ofVirtual() : Thread.ofPlatform()).start(loop);
    }
  }

  /** A record has {@code key,row} for each read, and {@code key=checksum} for each write. */
  private long commit(BiConsumer<Transaction, StringBuilder> body) {
    StringBuilder line = new StringBuilder();
    long revision;
    try {
      revision =
          mirror
              .write(
                  transaction -> {
                    line.setLength(0);
                    body.accept(transaction, line);
                  })
              .revision();
    } catch (ConflictException | OutcomeUnknownException e) {
      incrementCount(e.getCode().name());
      return 0;
    }
    raiseSharedRevision(SAVED_OFFSET, revision);
    writeLine(record, line.insert(0, "W " + revision));
    requireAtLeast(mirror.read(View::getRevision).value(), revision, "a read after its own commit");
    return revision;
  }

  private void commitWithBarrier() {
    long revision = commit(this::writeValues);
    if (revision > 0) {
      mirror.waitForPropagation(revision);
      raiseSharedRevision(PROPAGATED_OFFSET, revision);
    }
  }

  private void deleteExpiringRows() {
    var _ = mirror.deletePrefix("bank/leases/1".getBytes(UTF_8));
  }

  /**
   * Each group changes its vocabulary every 12 s. In one period of eight, most rows are deleted.
   */
  private void writeValues(Transaction transaction, StringBuilder line) {
    long seconds = Instant.now().getEpochSecond();
    int group = groups[nextInt(groups.length)];
    int vocabulary = (int) ((seconds + group) / 12 % 400) * GROUP_COUNT + group;
    int firstIndex = nextInt(nextInt(2) == 0 ? 200 : ROWS_PER_GROUP);
    for (int index = firstIndex; index < firstIndex + 8; index++) {
      int seed = nextInt(100_000_000);
      boolean isDeletion = nextInt(100) < (seconds / 12 % 8 == 0 ? 95 : 3);
      byte[] value = AuditValues.createValue(group < JSON_GROUP_COUNT, vocabulary, seed);
      byte[] parameters = (vocabulary + ":" + seed).getBytes(UTF_8);
      writeRow(transaction, line, getPrefix(group) + "v/" + index, isDeletion ? null : value);
      writeRow(transaction, line, getPrefix(group) + "m/" + index, isDeletion ? null : parameters);
    }
  }

  private void writeBank(Transaction transaction, StringBuilder line) {
    int choice = nextInt(20);
    if (choice == 0) {
      String value = "{\"end\":\"" + Instant.now().plusMillis(nextInt(3000)) + "\"}";
      writeRow(transaction, line, "bank/leases/" + nextInt(500), value.getBytes(UTF_8));
    } else if (choice < 3) {
      String value = "{\"email\":\"user" + nextInt(100) + "@example.com\"}";
      writeRow(transaction, line, "bank/users/" + nextInt(60), value.getBytes(UTF_8));
    } else {
      int source = nextInt(nextInt(8) == 0 ? 8 : ACCOUNT_COUNT);
      int target = (source + 1 + nextInt(20)) % ACCOUNT_COUNT;
      long _ = readBalance(transaction, line, nextInt(nextInt(16) == 0 ? 8 : ACCOUNT_COUNT));
      long sourceBalance = readBalance(transaction, line, source);
      long targetBalance = readBalance(transaction, line, target);
      writeBalance(transaction, line, source, sourceBalance - choice);
      writeBalance(transaction, line, target, targetBalance + choice);
    }
  }

  private static long readBalance(View view, StringBuilder line, int account) {
    String key = Integer.toString(account);
    if (nextInt(2) == 0) {
      Optional<String> value = view.getAll(ACCOUNTS, List.of("absent", key)).getLast();
      line.append(" bank/accounts/").append(key).append(',');
      line.append(value.map(found -> getChecksum(found.getBytes(UTF_8))).orElse("-"));
      return value.map(AuditClient::parseBalance).orElse(0L);
    }
    Optional<Row<byte[]>> row = view.getRow(ACCOUNTS.toRawKey(key));
    appendRow(line, "bank/accounts/" + account, row);
    return row.map(found -> parseBalance(new String(found.value(), UTF_8))).orElse(0L);
  }

  private static void writeBalance(
      Transaction transaction, StringBuilder line, int account, long balance) {
    byte[] value = ("the balance of this account is " + balance).getBytes(UTF_8);
    writeRow(transaction, line, "bank/accounts/" + account, value);
  }

  private static long parseBalance(String value) {
    return Long.parseLong(value.substring(value.lastIndexOf(' ') + 1));
  }

  private static void writeRow(
      Transaction transaction, StringBuilder line, String key, byte[] value) {
    if (value == null) {
      transaction.delete(key.getBytes(UTF_8));
    } else {
      transaction.put(key.getBytes(UTF_8), value);
    }
    line.append(' ').append(key).append('=').append(value == null ? "-" : getChecksum(value));
  }

  private void checkRead(int floorOffset, boolean isFresh) {
    long minRevision = (long) SHARED_LONG.getVolatile(sharedRevisions, floorOffset);
    Function<View, Long> reader =
        view -> {
          checkRows(view);
          return view.getRevision();
        };
    long revision = (isFresh ? mirror.readFresh(reader) : mirror.read(reader)).value();
    requireAtLeast(revision, minRevision, isFresh ? "a fresh read" : "a read after a barrier");
  }

  private void checkRows(View view) {
    String prefix = getPrefix(groups[nextInt(groups.length)]);
    StringBuilder line = new StringBuilder("R " + view.getRevision());
    for (int count = 0; count < 2; count++) {
      String key = prefix + "v/" + nextInt(count == 0 ? 200 : ROWS_PER_GROUP);
      Optional<Row<byte[]>> row = view.getRow(key.getBytes(UTF_8));
      checkValue(view, key, row.map(Row::value).orElse(null));
      checkValue(view, key, view.getAll(List.of(key.getBytes(UTF_8))).getFirst().orElse(null));
      appendRow(line, key, row);
    }
    if (hasPrefix("bank/")) {
      long _ = readBalance(view, line, nextInt(20));
    }
    writeLine(record, line);
  }

  /** Holds a snapshot for up to 15 s before it scans a group, an index and the bank. */
  private void checkSnapshot() {
    try (Snapshot view = mirror.pinSnapshot()) {
      sleepMillis(nextInt(3) == 0 ? nextInt(15_000) : 0);
      checkRows(view);
      Table<byte[]> values = Table.ofBytes(getPrefix(groups[nextInt(groups.length)]) + "v/");
      view.forEach(
          nextInt(2) == 0 ? values.selectAll() : values.selectAll().reverse(),
          row -> checkValue(view, new String(row.rawKey(), UTF_8), row.value()));
      List<String> keys = IntStream.range(0, 300).mapToObj(Integer::toString).toList();
      List<Optional<byte[]>> found = view.getAll(values, keys);
      for (int index = 0; index < keys.size(); index++) {
        String key = new String(values.toRawKey(keys.get(index)), UTF_8);
        checkValue(view, key, found.get(index).orElse(null));
      }
      if (hasPrefix("g00/")) {
        checkIndex(view);
      }
      if (hasPrefix("bank/")) {
        List<Row<String>> accounts = view.find(ACCOUNTS.selectAll());
        require(accounts.stream().mapToLong(row -> parseBalance(row.value())).sum() == 0, "sum");
        List<String> users = view.find(USERS.selectAll()).stream().map(Row::value).toList();
        require(users.stream().distinct().count() == users.size(), "unique index");
      }
    }
  }

  private void checkIndex(View view) {
    Table<Document> documents = Table.ofJson("g00/v/", Document.class);
    long rowCount = 0;
    for (int seed = 0; seed < AuditValues.OWNER_COUNT; seed++) {
      String owner = AuditValues.getOwner(seed);
      for (Row<Document> row : view.find(documents.getIndex("by_owner"), owner)) {
        String json = "{\"text\":\"" + row.value().text() + "\",\"owner\":\"" + owner + "\"}";
        checkValue(view, "g00/v/" + row.key(), json.getBytes(UTF_8));
        rowCount++;
      }
    }
    require(rowCount == view.count(documents.selectAll()), "row count of by_owner");
  }

  private void checkValue(View view, String key, byte[] value) {
    boolean isJson = Integer.parseInt(key.substring(1, 3)) < JSON_GROUP_COUNT;
    byte[] expected =
        view.get(key.replace("/v/", "/m/").getBytes(UTF_8))
            .map(bytes -> new String(bytes, UTF_8).split(":", -1))
            .map(
                parts ->
                    AuditValues.createValue(
                        isJson, Integer.parseInt(parts[0]), Integer.parseInt(parts[1])))
            .orElse(null);
    require(Arrays.equals(expected, value), "value of " + key + " at " + view.getRevision());
    incrementCount("checked values");
  }

  private boolean hasPrefix(String prefix) {
    return mirror.getKeyspaces().isEmpty() || mirror.getKeyspaces().contains(prefix);
  }

  private void raiseSharedRevision(int offset, long revision) {
    long current;
    do {
      current = (long) SHARED_LONG.getVolatile(sharedRevisions, offset);
    } while (current < revision
        && !SHARED_LONG.compareAndSet(sharedRevisions, offset, current, revision));
  }

  private void incrementCount(String name) {
    counts.computeIfAbsent(name, _ -> new AtomicLong()).incrementAndGet();
  }

  private static void appendRow(StringBuilder line, String key, Optional<Row<byte[]>> row) {
    line.append(' ').append(key).append(',').append(describeRow(row));
  }

  private static String describeRow(Optional<Row<byte[]>> row) {
    if (row.isEmpty()) {
      return "-";
    }
    Row<byte[]> found = row.get();
    return getChecksum(found.value())
        + (":" + found.createRevision() + ":" + found.modRevision() + ":" + found.version());
  }

  private static String getChecksum(byte[] value) {
    CRC32C checksum = new CRC32C();
    checksum.update(value);
    return Long.toHexString(checksum.getValue());
  }

  private static void writeLine(PrintStream record, StringBuilder line) {
    record.writeBytes(line.append(" ;\n").toString().getBytes(UTF_8));
  }

  private static void requireAtLeast(long revision, long minRevision, String operation) {
    require(revision >= minRevision, operation + " at " + revision + ", below " + minRevision);
  }

  private static void require(boolean condition, String subject) {
    if (!condition) {
      throw new AssertionError(subject);
    }
  }

  private static String getPrefix(int group) {
    return (group < 10 ? "g0" : "g") + group + "/";
  }

  private static int nextInt(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  private static void sleepMillis(int millis) {
    LockSupport.parkNanos(millis * 1_000_000L);
  }

  private final class RecordingListener implements ChangeListener {
    @Override
    public void onCommit(CommitEvent event) {
      StringBuilder line = new StringBuilder("L " + event.getRevision());
      List<String> keyspaces = mirror.getKeyspaces();
      for (String prefix : keyspaces.isEmpty() ? List.of("") : keyspaces) {
        for (RowChange<byte[]> change : event.getChanges(Table.ofBytes(prefix))) {
          appendRow(line, prefix + change.key(), change.row());
        }
      }
      writeLine(record, line);
    }

    @Override
    public void onReload(long revision) {
      writeLine(record, new StringBuilder("S " + revision));
    }
  }
}
