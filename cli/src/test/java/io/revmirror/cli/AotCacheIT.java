package io.revmirror.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.cli.cluster.ClusterLayout;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.cli.command.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code archive-classes} in a copy of the unpacked release archive. */
class AotCacheIT {
  @TempDir Path directory;

  @Test
  @Timeout(900)
  void nodeUsesOnlyTheCacheOfItsOwnJars() throws Exception {
    Path installation = directory.resolve("installation with spaces");
    runProgram("cp", "-R", System.getProperty("release.directory"), installation.toString());
    String script = installation.resolve("bin/revmirror").toString();

    runProgram(script, "-J-Drevmirror.training.shortened=true", "archive-classes");
    assertThat(readStartupLog(script, "trained")).contains("The AOT cache is in use");

    try (Stream<Path> files = Files.list(installation.resolve("lib"))) {
      Path jar = files.filter(file -> file.toString().contains("jspecify")).findAny().orElseThrow();
      Files.write(jar, new byte[1], StandardOpenOption.APPEND);
    }
    assertThat(readStartupLog(script, "changed")).contains("No AOT cache matches");
  }

  private String readStartupLog(String script, String clusterName) throws Exception {
    Path clusterDirectory = directory.resolve(clusterName);
    Path logFile = clusterDirectory.resolve("node-1/server.log");
    String portOption = "--base-port=" + ClusterLayout.findFreeBasePort();
    try {
      runProgram(script, "cluster", "start", "--nodes=1", portOption, "--dir=" + clusterDirectory);
      Polling.requireWithin(
          Duration.ofMinutes(2),
          "a log line on the AOT cache",
          () -> readFile(logFile).contains("AOT cache"));
      return readFile(logFile);
    } finally {
      LocalCluster.open(clusterDirectory).destroy();
    }
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void runProgram(String... command) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(List.of(command)).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
