package io.revmirror.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;

/**
 * The driver of journal/synchronized-stalls.md. From the flight recordings of several processes, it
 * prints the compilation time of each second, and the deoptimizations that discarded the most
 * compiled code. The arguments are the first and the last Unix second, and the recordings.
 */
final class DeoptimizationTable {
  private static final int MAX_ROW_COUNT = 40;

  private record Trap(String site, long second, long discardedMillis) {}

  private final Map<Long, Long> compilationMillisBySecond = new TreeMap<>();
  private final List<Trap> traps = new ArrayList<>();
  private final long firstSecond;
  private final long lastSecond;

  private DeoptimizationTable(long firstSecond, long lastSecond) {
    this.firstSecond = firstSecond;
    this.lastSecond = lastSecond;
  }

  public static void main(String[] arguments) throws IOException {
    var table = new DeoptimizationTable(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]));
    for (int index = 2; index < arguments.length; index++) {
      table.addRecording(RecordingFile.readAllEvents(Path.of(arguments[index])));
    }
    table.printRows();
  }

  private void addRecording(List<RecordedEvent> events) {
    Map<Integer, Long> millisByCompileId = new HashMap<>();
    for (RecordedEvent event : selectEvents(events, "jdk.Compilation")) {
      long millis = event.getDuration().toMillis();
      millisByCompileId.put(event.getInt("compileId"), millis);
      if (isSelected(event.getStartTime())) {
        compilationMillisBySecond.merge(toSecond(event), millis, Long::sum);
      }
    }
    Set<Integer> trappedIds = new HashSet<>();
    for (RecordedEvent event : selectEvents(events, "jdk.Deoptimization").reversed()) {
      int compileId = event.getInt("compileId");
      if (trappedIds.add(compileId) && isSelected(event.getStartTime())) {
        RecordedMethod method = event.getValue("method");
        String site =
            "%s.%s:%d %s"
                .formatted(
                    method.getType().getName().replaceAll(".*[.]", ""),
                    method.getName(),
                    event.getInt("lineNumber"),
                    event.getString("reason"));
        traps.add(new Trap(site, toSecond(event), millisByCompileId.getOrDefault(compileId, 0L)));
      }
    }
  }

  private void printRows() {
    System.out.println("Compilation ms by second: " + compilationMillisBySecond);
    System.out.println("Discarded ms, compiled methods, seconds, site");
    traps.stream().collect(Collectors.groupingBy(Trap::site)).values().stream()
        .sorted(Comparator.comparingLong(DeoptimizationTable::sumDiscardedMillis).reversed())
        .limit(MAX_ROW_COUNT)
        .forEach(
            group -> {
              LongSummaryStatistics seconds =
                  group.stream().mapToLong(Trap::second).summaryStatistics();
              System.out.printf(
                  "%d %d %d-%d %s%n",
                  sumDiscardedMillis(group),
                  group.size(),
                  seconds.getMin(),
                  seconds.getMax(),
                  group.getFirst().site());
            });
  }

  private boolean isSelected(Instant time) {
    return time.getEpochSecond() >= firstSecond && time.getEpochSecond() <= lastSecond;
  }

  private long toSecond(RecordedEvent event) {
    return event.getStartTime().getEpochSecond() - firstSecond;
  }

  private static long sumDiscardedMillis(List<Trap> group) {
    return group.stream().mapToLong(Trap::discardedMillis).sum();
  }

  private static List<RecordedEvent> selectEvents(List<RecordedEvent> events, String typeName) {
    return events.stream()
        .filter(event -> event.getEventType().getName().equals(typeName))
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .toList();
  }
}
