package io.revmirror.systemtests.faults.testbed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.revmirror.systemtests.faults.history.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the failures that nodes and clients logged, which no call need have returned. */
final class LogErrors {
  /** Netty logs the exception of an event loop's task as a warning. */
  private static final Pattern ERROR_LINE = Pattern.compile("] ERROR |A task raised an exception");

  private LogErrors() {}

  /** Returns a defect for the first error in each log file of {@code directory}. */
  static List<Event.Defect> findDefects(Path directory) throws IOException {
    List<Event.Defect> defects = new ArrayList<>();
    try (var logFiles = Files.newDirectoryStream(directory, "*.log")) {
      for (Path logFile : logFiles) {
        // SIGKILL can truncate a UTF-8 sequence.
        try (Stream<String> lines = Files.lines(logFile, ISO_8859_1)) {
          lines
              .filter(ERROR_LINE.asPredicate())
              .findFirst()
              .ifPresent(
                  line -> defects.add(new Event.Defect(logFile.getFileName().toString(), line)));
        }
      }
    }
    return defects;
  }
}
