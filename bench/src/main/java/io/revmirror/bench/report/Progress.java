package io.revmirror.bench.report;

import java.lang.management.ManagementFactory;
import java.util.Locale;

/** Progress messages. They go to standard error, because standard output holds the result. */
public final class Progress {
  private Progress() {}

  public static void printLine(String message) {
    System.err.printf(
        Locale.ROOT,
        "[%6.1f s] %s%n",
        ManagementFactory.getRuntimeMXBean().getUptime() / 1000.0,
        message);
  }
}
