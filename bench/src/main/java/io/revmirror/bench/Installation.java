package io.revmirror.bench;

import io.revmirror.bench.system.ResourceStack;
import io.revmirror.cli.cluster.JavaProcess;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs this harness on the nodes and the client library of another version. The harness may
 * therefore call only what the previous release also has.
 */
final class Installation {
  private static final String ACTIVE_PROPERTY = "revmirror.bench.installation";

  private Installation() {}

  /** Returns whether {@link #runHarness} started this JVM. */
  static boolean isActive() {
    return System.getProperty(ACTIVE_PROPERTY) != null;
  }

  /** Runs {@code arguments} in a JVM with the jars of {@code directory}; returns its exit code. */
  static int runHarness(Path directory, List<String> arguments) throws IOException {
    List<String> jvmOptions =
        new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
    jvmOptions.add("-D" + ACTIVE_PROPERTY + "=" + directory);
    ProcessBuilder builder =
        JavaProcess.createBuilder(jvmOptions, BenchMain.class.getName(), arguments).inheritIO();
    builder.environment().put("CLASSPATH", createClassPath(directory));
    try (ResourceStack resources = new ResourceStack()) {
      Process process = builder.start();
      resources.<AutoCloseable>addResource(
          () -> {
            process.destroy();
            process.waitFor();
          });
      return process.onExit().join().exitValue();
    }
  }

  private static String createClassPath(Path directory) {
    Path libraryDirectory = directory.toAbsolutePath().resolve("lib");
    if (!Files.isDirectory(libraryDirectory) || !Files.exists(directory.resolve("bin/revmirror"))) {
      throw new IllegalArgumentException(
          "--installation "
              + directory
              + " must contain bin/revmirror and lib, as .build/revmirror of a built checkout does");
    }
    Stream<String> harnessEntries =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .filter(entry -> !entry.matches(".*/revmirror-(?!bench-)[^/]*[.]jar"));
    return Stream.concat(Stream.of(libraryDirectory + "/*"), harnessEntries)
        .collect(Collectors.joining(File.pathSeparator));
  }
}
