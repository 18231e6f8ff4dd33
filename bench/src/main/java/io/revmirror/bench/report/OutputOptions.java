package io.revmirror.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select how and where a {@link Report} is written. */
public final class OutputOptions {
  @Option(names = "--json", description = "Print the result as one line of JSON.")
  private boolean json;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Also write the JSON result to FILE.")
  private @Nullable Path outputFile;

  public void printReport(Report report) throws IOException {
    System.out.print(json ? report.formatJson() + "\n" : report.formatText());
    if (outputFile != null) {
      Files.writeString(outputFile, report.formatJson() + "\n");
    }
  }
}
