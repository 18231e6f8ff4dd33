package io.revmirror.bench.plot;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Plots one latency field of {@code fleet} results against the offered rate. */
@Command(
    name = "plot",
    description = "Plot latency against load from the JSON results of fleet runs.")
public final class PlotCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "LABEL=FILE[,FILE...]",
      description = "One curve. Runs at an equal rate are shown as their median.")
  private Map<String, String> filesByLabel = new LinkedHashMap<>();

  @Option(names = "--field", description = "The latency field of the results.")
  private String fieldName = "p99_ms";

  @Option(names = "--title", description = "The title of the plot.")
  private String title = "Transaction p99 against load";

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The SVG file to write.")
  private @Nullable Path outputFile;

  @Override
  public Integer call() throws IOException {
    List<Curve> curves = new ArrayList<>();
    for (Map.Entry<String, String> entry : filesByLabel.entrySet()) {
      List<Path> files = Arrays.stream(entry.getValue().split(",")).map(Path::of).toList();
      curves.add(Curve.readCurve(entry.getKey(), files, fieldName));
    }
    Files.writeString(requireNonNull(outputFile), new LatencyPlot(curves).renderSvg(title));
    return 0;
  }
}
