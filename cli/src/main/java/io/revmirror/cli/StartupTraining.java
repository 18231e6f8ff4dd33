package io.revmirror.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.cli.cluster.FileTrees;
import io.revmirror.server.embedded.EmbeddedCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Runs typical commands against a temporary store, so that the JVM can archive the classes that
 * they load. The archive shortens the start of later commands; see journal/command-line.md.
 */
public final class StartupTraining {
  private static final List<String> COMMAND_LINES =
      List.of("status", "put key value", "get key", "scan key");

  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    PrintWriter output = new PrintWriter(Writer.nullWriter());
    PrintWriter errorOutput = new PrintWriter(System.err, true, UTF_8);
    Path directory = Files.createTempDirectory("revmirror-training");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      String options = " --json --endpoints=" + cluster.getEndpoints().getFirst();
      for (String commandLine : COMMAND_LINES) {
        Main.runCommand(output, errorOutput, (commandLine + options).split(" "));
      }
    } finally {
      FileTrees.deleteTree(directory);
    }
  }
}
