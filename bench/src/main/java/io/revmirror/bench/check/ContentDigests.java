package io.revmirror.bench.check;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.Mixer;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.driver.IndexedClient;
import io.revmirror.bench.driver.TargetClient;
import io.revmirror.bench.driver.TargetView;
import io.revmirror.bench.system.Tasks;
import io.revmirror.engine.model.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Digests that cover every row and index entry of the data set, by a description of what each
 * covers. They let a copy in another process be compared with the model.
 */
public record ContentDigests(Map<String, Long> rowDigests, Map<String, Long> indexDigests) {
  private static final int ENTRIES_PER_DIGEST = 1_000;

  /** Each entry of a store costs a round trip. */
  private static final int THREAD_COUNT = 32;

  private record EntryRange(TableLayout table, int firstEntryId, int endEntryId) {
    void addDigest(ContentDigests content, IntToLongFunction digestEntry) {
      long digest =
          IntStream.range(firstEntryId, endEntryId)
              .mapToLong(digestEntry)
              .reduce(0, Mixer::deriveSeed);
      content.indexDigests.put(
          "entries %d to %d of %s"
              .formatted(firstEntryId, endEntryId - 1, table.getType().getIndexName()),
          digest);
    }
  }

  private ContentDigests() {
    this(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
  }

  /**
   * Reads all rows of {@code client} and, if it has indexes, each entry. Nothing may be writing.
   */
  public static ContentDigests readClient(Dataset dataset, TargetClient client)
      throws InterruptedException {
    ContentDigests content = new ContentDigests();
    List<Tasks.Task> tasks = new ArrayList<>();
    dataset
        .getTables()
        .forEach(table -> tasks.add(() -> content.readRows(table.getType(), client)));
    if (client instanceof IndexedClient indexed) {
      splitEntries(dataset)
          .forEach(
              range ->
                  tasks.add(() -> indexed.readSnapshot(view -> content.readEntries(range, view))));
    }
    Tasks.runForEach(tasks, THREAD_COUNT, Tasks.Task::run);
    return content;
  }

  static ContentDigests readModel(Dataset dataset, StoreModel model) {
    ContentDigests content = new ContentDigests();
    for (TableLayout table : dataset.getTables()) {
      long digest = 0;
      long rowCount = 0;
      for (int rowId = table.getFirstRowId(); rowId < table.getEndRowId(); rowId++) {
        long valueHash = model.getExpectedResult(Operation.ofGet(rowId, null));
        if (valueHash != Digests.ABSENT) {
          digest += Digests.appendRow(Digests.ABSENT, table.createKey(rowId), valueHash);
          rowCount++;
        }
      }
      content.rowDigests.put(describeRows(table.getType()), digest);
      content.indexDigests.put(describeMemberCount(table.getType()), rowCount);
    }
    splitEntries(dataset).parallelStream()
        .forEach(
            range ->
                range.addDigest(
                    content,
                    entryId ->
                        model.getExpectedResult(Operation.ofFind(entryId, Integer.MAX_VALUE, 0))));
    return content;
  }

  /** Reports each digest of {@code expected} that the copy {@code copyName} does not have. */
  public static void compareDigests(
      String copyName,
      Map<String, Long> expected,
      Map<String, Long> actual,
      Violations violations) {
    expected.forEach(
        (description, digest) -> {
          if (!digest.equals(actual.get(description))) {
            violations.addViolation(copyName + " differs from the model in " + description);
          }
        });
  }

  private void readRows(RecordType type, TargetClient client) {
    byte[] prefix = Keys.fromString(type.getKeyPrefix());
    long[] digest = {0};
    client.scanRows(
        prefix,
        requireNonNull(Keys.getPrefixEnd(prefix)),
        (key, value) -> digest[0] += Digests.appendRow(Digests.ABSENT, key, value));
    rowDigests.put(describeRows(type), digest[0]);
  }

  private void readEntries(EntryRange range, TargetView view) {
    range.addDigest(
        this,
        entryId -> Digests.digestEntry(view, range.table(), entryId, Integer.MAX_VALUE, _ -> {}));
    // The count reveals a member of an entry that the data set does not have.
    RecordType type = range.table().getType();
    if (range.endEntryId() == range.table().getEndEntryId()) {
      indexDigests.put(describeMemberCount(type), view.countIndexEntries(type));
    }
  }

  private static List<EntryRange> splitEntries(Dataset dataset) {
    List<EntryRange> ranges = new ArrayList<>();
    for (TableLayout table : dataset.getTables()) {
      for (int entryId = table.getLargestEntryId();
          entryId < table.getEndEntryId();
          entryId += ENTRIES_PER_DIGEST) {
        ranges.add(
            new EntryRange(
                table, entryId, Math.min(entryId + ENTRIES_PER_DIGEST, table.getEndEntryId())));
      }
    }
    return ranges;
  }

  private static String describeRows(RecordType type) {
    return "the rows of " + type.getKeyPrefix();
  }

  private static String describeMemberCount(RecordType type) {
    return "the member count of " + type.getIndexName();
  }
}
