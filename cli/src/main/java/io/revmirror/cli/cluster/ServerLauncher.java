package io.revmirror.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Builds the command line of a node that has the JVM options and the AOT cache of a user's. */
public final class ServerLauncher {
  private ServerLauncher() {}

  /**
   * Returns a builder for the {@code revmirror} command with {@code arguments}, which begin with
   * {@code server}. It runs the launcher script of this installation. A unit test has none, so
   * there it runs a JVM with this class path.
   */
  public static ProcessBuilder createBuilder(List<String> jvmOptions, List<String> arguments)
      throws IOException {
    Optional<Path> script = findScript();
    if (script.isEmpty()) {
      return JavaProcess.createBuilder(
          Stream.concat(readDefaultJvmOptions().stream(), jvmOptions.stream()).toList(),
          "io.revmirror.cli.Main",
          arguments);
    }
    List<String> command = new ArrayList<>(List.of(script.get().toString()));
    jvmOptions.forEach(option -> command.add("-J" + option));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().remove("REVMIRROR_JAVA_OPTIONS");
    return builder;
  }

  /** The jars of an installation are in a directory beside {@code bin}. */
  private static Optional<Path> findScript() {
    String location =
        ServerLauncher.class.getProtectionDomain().getCodeSource().getLocation().toExternalForm();
    return Optional.of(Path.of(URI.create(location).resolve("../bin/revmirror")))
        .filter(Files::isExecutable);
  }

  private static List<String> readDefaultJvmOptions() throws IOException {
    try (InputStream input =
        requireNonNull(ServerLauncher.class.getResourceAsStream("server-jvm.options"))) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }
}
