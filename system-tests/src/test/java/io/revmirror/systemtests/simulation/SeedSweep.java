package io.revmirror.systemtests.simulation;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.launcher.MethodFilter.includeMethodNamePatterns;

import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Runs tests that read the property {@code fleet.seed} with many seeds, and prints one line for
 * each case and seed. The arguments are the class, a pattern of method names, and the first and
 * last seed. See journal/slow-leader.md.
 */
record SeedSweep(long seed) implements TestExecutionListener {
  static void main(String[] arguments) {
    for (long seed = Long.parseLong(arguments[2]); seed <= Long.parseLong(arguments[3]); seed++) {
      System.setProperty("fleet.seed", Long.toString(seed));
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request()
                  .selectors(selectClass(SeedSweep.class.getPackageName() + "." + arguments[0]))
                  .filters(includeMethodNamePatterns(".*#(" + arguments[1] + ")"))
                  .build(),
              new SeedSweep(seed));
    }
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    if (test.isTest()) {
      System.out.println(
          "%s %s seed %d %s"
              .formatted(
                  result.getStatus(),
                  test.getLegacyReportingName().replaceAll("\\(.*\\)", ""),
                  seed,
                  result
                      .getThrowable()
                      .map(Throwable::getMessage)
                      .orElse("")
                      .replaceAll("\\s+", " ")));
    }
  }
}
