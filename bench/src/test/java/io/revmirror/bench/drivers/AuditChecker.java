package io.revmirror.bench.drivers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Checks the records of {@link AuditClient} against each other, without product code. The first
 * record is that of a feed of all keys, from which it builds the history.
 *
 * <pre>DIRECTORY NAME=KEYSPACES...</pre>
 */
public final class AuditChecker {
  private static final int MAX_PRINTED_COUNT = 20;
  private static final String ABSENT = "-";

  private final Map<String, TreeMap<Long, String>> rowsByKey = new HashMap<>();
  private final TreeMap<Long, List<String>> keysByRevision = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private long lastRevision;
  private long violationCount;

  private String recordName = "";
  private List<String> prefixes = List.of("");
  private long streamRevision;

  private AuditChecker() {}

  public static void main(String[] arguments) throws IOException {
    AuditChecker checker = new AuditChecker();
    for (int index = 1; index < arguments.length; index++) {
      String[] parts = arguments[index].split("=", -1);
      Path file = Path.of(arguments[0], parts[0] + ".record");
      if (index == 1) {
        forEachLine(file, checker::addCommit);
      }
      checker.recordName = parts[0];
      checker.prefixes = List.of(parts[1].equals("all") ? new String[] {""} : parts[1].split(","));
      checker.streamRevision = 0;
      forEachLine(file, checker::checkLine);
    }
    System.out.printf(
        "%d commits up to revision %d; lines %s; %d violations%n",
        checker.keysByRevision.size(),
        checker.lastRevision,
        checker.counts,
        checker.violationCount);
    System.exit(checker.violationCount == 0 ? 0 : 1);
  }

  private static void forEachLine(Path file, Consumer<List<String>> action) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      lines
          .filter(line -> line.endsWith(" ;"))
          .map(line -> Arrays.asList(line.substring(0, line.length() - 2).split(" ", -1)))
          .forEach(action);
    }
  }

  private void addCommit(List<String> fields) {
    lastRevision = Long.parseLong(fields.get(1));
    List<String> changes = fields.subList(3, fields.size());
    for (String change : changes) {
      String[] parts = change.split(",", -1);
      rowsByKey.computeIfAbsent(parts[0], _ -> new TreeMap<>()).put(lastRevision, parts[1]);
    }
    if (!changes.isEmpty()) {
      keysByRevision.put(lastRevision, listKeys(changes));
    }
  }

  private void checkLine(List<String> fields) {
    String type = fields.getFirst();
    long revision = Long.parseLong(fields.get(1));
    if (revision > lastRevision) {
      counts.merge("after the history", 1L, Long::sum);
      return;
    }
    counts.merge(type, 1L, Long::sum);
    List<String> entries = fields.subList(type.equals("F") ? 3 : 2, fields.size());
    switch (type) {
      case "S" -> streamRevision = revision;
      case "F", "L" -> checkStreamedCommit(revision, entries);
      default -> {}
    }
    for (String entry : entries) {
      String[] parts = entry.split("[,=]", -1);
      if (entry.contains("=")) {
        String checksum = getChecksum(getRow(parts[0], revision));
        requireEqual(checksum, parts[1], revision, "saved " + parts[0]);
      } else {
        long readRevision = type.equals("W") ? revision - 1 : revision;
        String row = getRow(parts[0], readRevision);
        String expected = parts[1].contains(":") ? row : getChecksum(row);
        requireEqual(expected, parts[1], revision, type + " " + parts[0]);
        if (parts.length > 2) {
          requireEqual(getRow(parts[0], revision - 1), parts[2], revision, "previous " + parts[0]);
        }
      }
    }
  }

  /** The keys since the stream's last line must be exactly those of {@code changes}. */
  private void checkStreamedCommit(long revision, List<String> changes) {
    List<String> expectedKeys =
        keysByRevision
            .subMap(Math.min(streamRevision, revision), false, revision, true)
            .values()
            .stream()
            .flatMap(List::stream)
            .filter(key -> prefixes.stream().anyMatch(key::startsWith))
            .toList();
    requireEqual(expectedKeys, listKeys(changes), revision, "keys after " + streamRevision);
    streamRevision = revision;
  }

  private static List<String> listKeys(List<String> changes) {
    return changes.stream().map(change -> change.split(",", -1)[0].intern()).sorted().toList();
  }

  private static String getChecksum(String row) {
    return row.split(":", -1)[0];
  }

  private String getRow(String key, long revision) {
    TreeMap<Long, String> rows = rowsByKey.get(key);
    Map.Entry<Long, String> row = rows == null ? null : rows.floorEntry(revision);
    return row == null ? ABSENT : row.getValue();
  }

  private void requireEqual(Object expected, Object actual, long revision, String subject) {
    if (!expected.equals(actual) && ++violationCount <= MAX_PRINTED_COUNT) {
      System.out.printf(
          "VIOLATION %s at %d, %s: expected %.300s, found %.300s%n",
          recordName, revision, subject, expected, actual);
    }
  }
}
