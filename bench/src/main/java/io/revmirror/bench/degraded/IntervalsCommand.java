package io.revmirror.bench.degraded;

import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.report.OutputOptions;
import io.revmirror.bench.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Evaluates a {@link RecordedTimeline} once the times of its faults are known. */
@Command(
    name = "intervals",
    description = "Evaluate faults in the --timeline file of `degraded --faults external`.")
public final class IntervalsCommand implements Callable<Integer> {
  private static final Pattern INTERVAL = Pattern.compile("([^=]+)=([0-9.]+),([0-9.]+)(?:,(.+))?");

  @Parameters(index = "0", paramLabel = "FILE", description = "The timeline.")
  private Path timelineFile = Path.of("");

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "NAME=FROM,TO[,HOST...]",
      description =
          "A fault's start and end in Unix seconds, and the hosts whose mirrors it degraded.")
  private List<String> intervals = new ArrayList<>();

  @Option(
      names = "--before-seconds",
      paramLabel = "S",
      description = "The healthy time before each fault that it is compared with.")
  private int beforeSeconds = 10;

  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    ScenarioOptions.requireAtLeast("--before-seconds", beforeSeconds, 1);
    RecordedTimeline timeline = RecordedTimeline.readFrom(timelineFile);
    Report report = new Report();
    report.putValue(
        "intervals",
        intervals.stream().map(interval -> reportInterval(timeline, interval)).toList());
    output.printReport(report);
    return 0;
  }

  private Report reportInterval(RecordedTimeline timeline, String interval) {
    Matcher matcher = INTERVAL.matcher(interval);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "the interval '" + interval + "' is not NAME=FROM,TO[,HOST...]");
    }
    List<String> hosts =
        matcher.group(4) == null ? List.of() : List.of(matcher.group(4).split(",", -1));
    Report report = new Report();
    report.putValue("fault", matcher.group(1));
    report.putAll(
        timeline.reportInterval(
            Double.parseDouble(matcher.group(2)),
            Double.parseDouble(matcher.group(3)),
            beforeSeconds,
            hosts));
    return report;
  }
}
