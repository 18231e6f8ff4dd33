package io.revmirror.bench.degraded;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.bench.coordinator.PhaseResult;
import io.revmirror.bench.fleet.FleetTimeline;
import io.revmirror.bench.report.Report;
import io.revmirror.bench.worker.WorkerResult;
import io.revmirror.bench.worker.WorkerRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The seconds of a phase in which another tool injected faults, kept for a later evaluation.
 *
 * @param terms the leader's term at the start of each second, and at the end
 */
record RecordedTimeline(
    double startUnixSeconds, List<Long> terms, Map<String, FleetTimeline> timelinesByHost) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  static RecordedTimeline fromResult(PhaseResult result, List<Long> terms) {
    Map<String, FleetTimeline> timelinesByHost = new TreeMap<>();
    for (WorkerResult mirror : result.getWorkers(WorkerRole.MIRROR)) {
      timelinesByHost.computeIfAbsent(
          mirror.hostName(),
          host ->
              FleetTimeline.fromResult(
                  result.filterWorkers(worker -> worker.hostName().equals(host))));
    }
    return new RecordedTimeline(
        result.phase().toMeasuredStartUnixSeconds(), terms, timelinesByHost);
  }

  static RecordedTimeline readFrom(Path file) throws IOException {
    return MAPPER.readValue(file.toFile(), RecordedTimeline.class);
  }

  void writeTo(Path file) throws IOException {
    MAPPER.writeValue(file.toFile(), this);
  }

  /** Returns the figures of all hosts for each second. */
  List<Report> reportSeconds() {
    List<Report> reports = new ArrayList<>();
    for (FleetTimeline.Second second : mergeHostsExcept(List.of()).seconds()) {
      Report report = new Report();
      report.putValue("unix_ms", Math.round(1000 * (startUnixSeconds + reports.size())));
      second.addToReport(report, "");
      report.putValue("leader_changes", terms.get(reports.size() + 1) - terms.get(reports.size()));
      reports.add(report);
    }
    return reports;
  }

  /** Compares a fault's interval with the {@code beforeSeconds} that precede it. */
  Report reportInterval(
      double fromUnixSeconds, double toUnixSeconds, int beforeSeconds, List<String> excludedHosts) {
    FleetTimeline timeline = mergeHostsExcept(excludedHosts);
    double faultSeconds = fromUnixSeconds - startUnixSeconds;
    double endSeconds = Math.min(toUnixSeconds - startUnixSeconds, timeline.seconds().size());
    if (!(faultSeconds >= 1 && faultSeconds < endSeconds)) {
      throw new IllegalArgumentException(
          "the interval %.1f to %.1f must start before its end, and between %.1f and %.1f"
              .formatted(
                  fromUnixSeconds,
                  toUnixSeconds,
                  startUnixSeconds + 1,
                  startUnixSeconds + timeline.seconds().size()));
    }
    Report report = new Report();
    timeline.addFaultFigures(
        report,
        Math.max(0, (int) faultSeconds - beforeSeconds),
        (int) faultSeconds,
        faultSeconds,
        endSeconds);
    report.putValue("leader_changes", terms.get((int) endSeconds) - terms.get((int) faultSeconds));
    return report;
  }

  private FleetTimeline mergeHostsExcept(List<String> excludedHosts) {
    Map<String, FleetTimeline> included = new HashMap<>(timelinesByHost);
    excludedHosts.forEach(included::remove);
    if (included.isEmpty() || !timelinesByHost.keySet().containsAll(excludedHosts)) {
      throw new IllegalArgumentException(
          "the excluded hosts "
              + excludedHosts
              + " must be a proper subset of "
              + timelinesByHost.keySet());
    }
    return FleetTimeline.mergeAll(List.copyOf(included.values()));
  }
}
