package io.revmirror.systemtests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.cli.cluster.JavaProcess;
import io.revmirror.client.Mirror;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The warm-up runs once for each JVM and is disabled in tests, so this one starts a JVM. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LibraryWarmUpTest {
  @Test
  void warmUpIsInvisibleToTheApplicationAndEndsWithItsMirror(@TempDir Path directory)
      throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      ProcessBuilder builder =
          JavaProcess.createBuilder(
              List.of("-Xmx256m"),
              Application.class.getName(),
              List.of(cluster.getEndpoints().getFirst().toString()));
      builder.environment().remove("JAVA_TOOL_OPTIONS");
      Process process = builder.redirectErrorStream(true).start();
      try {
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).lines())
            .contains(
                "commits 1, conflicts 0, further revisions 0",
                "running after close: false",
                "all threads have ended");
      } finally {
        process.destroyForcibly();
      }
    }
  }

  static final class Application {
    private Application() {}

    static void main(String[] arguments) throws InterruptedException {
      try (Mirror mirror = Mirror.builder().endpoints(arguments[0]).connect()) {
        long revision = mirror.put(Table.ofStrings("rows/"), "key", "value").revision();
        waitForFirstRound();
        System.out.printf(
            "commits %d, conflicts %d, further revisions %d%n",
            mirror.getCommitStatistics().commitCount(),
            mirror.getCommitStatistics().conflictCount(),
            mirror.readFresh(View::getRevision).value() - revision);
      }
      System.out.println("running after close: " + hasRunningWarmUp());
      while (hasThread("revmirror-")) {
        Thread.sleep(10);
      }
      System.out.println("all threads have ended");
    }

    private static void waitForFirstRound() throws InterruptedException {
      while (!hasFrame("runRound")) {
        Thread.sleep(1);
      }
    }

    private static boolean hasRunningWarmUp() {
      return hasFrame("runRounds");
    }

    private static boolean hasFrame(String methodName) {
      return Thread.getAllStackTraces().values().stream()
          .flatMap(Arrays::stream)
          .anyMatch(
              frame ->
                  frame.getMethodName().equals(methodName)
                      && frame.getClassName().contains("WarmUp"));
    }

    private static boolean hasThread(String namePrefix) {
      return Thread.getAllStackTraces().keySet().stream()
          .anyMatch(thread -> thread.getName().startsWith(namePrefix));
    }
  }
}
