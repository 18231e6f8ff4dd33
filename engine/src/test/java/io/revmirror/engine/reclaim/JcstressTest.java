package io.revmirror.engine.reclaim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs {@link PinStress} and {@link ReclamationStress} briefly, in one JVM configuration. For all
 * configurations, pass for example {@code -Djcstress.options="-c 4 -f 1 -fsm 1 -iters 1 -time 300"
 * -Djcstress.timeoutMinutes=30}.
 */
class JcstressTest {
  private static final String QUICK_OPTIONS =
      "-c 2 -f 1 -fsm 1 -pth false -iters 1 -time 500 -sc false -af NONE -jvmArgs -ea";

  /**
   * A sample of a real engine takes about 100 microseconds, so the default strides are too long.
   */
  private static final String COMMON_OPTIONS =
      "-v -strideSize 64 -strideCount 4 -jvmArgsPrepend --enable-native-access=ALL-UNNAMED";

  @Test
  void noForbiddenOutcomeOccurs(@TempDir Path directory) throws Exception {
    assumeTrue(Runtime.getRuntime().availableProcessors() >= 2, "each actor needs a processor");
    String options = COMMON_OPTIONS + " " + System.getProperty("jcstress.options", QUICK_OPTIONS);
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "org.openjdk.jcstress.Main"));
    command.addAll(List.of(options.split(" ")));
    Path outputFile = directory.resolve("output.txt");

    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    if (!process.waitFor(Duration.ofMinutes(Long.getLong("jcstress.timeoutMinutes", 3)))) {
      List<ProcessHandle> forks = process.descendants().toList();
      process.destroyForcibly();
      forks.forEach(ProcessHandle::destroyForcibly);
    }

    String output = Files.readString(outputFile);
    String results = output.substring(Math.max(0, output.indexOf("RUN RESULTS")));
    System.out.println(results);
    assertThat(process.waitFor()).isZero();
    for (Class<?> suite : List.of(PinStress.class, ReclamationStress.class)) {
      for (Class<?> test : suite.getClasses()) {
        assertThat(results).contains("[OK] " + test.getCanonicalName());
      }
    }
  }

  @ParameterizedTest(name = "history of {0} revisions")
  @ValueSource(ints = {0, 20})
  void cyclesOfTheStressedEngineCompactItsMemory(int historyRevisions) {
    CyclingEngine engine = new CyclingEngine(historyRevisions, Long.MAX_VALUE);
    long peakBytes = 0;
    for (int count = 0; count < 300; count++) {
      engine.publishNextCommit();
      peakBytes = Math.max(peakBytes, engine.getReservedBytes());
    }

    assertThat(engine.getReservedBytes()).isLessThan(peakBytes * 2 / 3);
  }
}
