package io.revmirror.cli.cluster;

import io.revmirror.cli.command.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The background process of one node, with {@code data}, {@code pid} and {@code server.log}. */
final class NodeProcess {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(15);

  /** The JVM's default for {@code MaxRAMPercentage}, which the nodes of one machine share. */
  private static final double TOTAL_HEAP_PERCENTAGE = 25;

  private final Path directory;
  private final int nodeCount;
  private final List<String> addedJvmOptions = new ArrayList<>();

  /** Set if this JVM started the process, whose command line is unreadable during its exec. */
  private volatile @Nullable Process child;

  NodeProcess(Path directory, int nodeCount) {
    this.nodeCount = nodeCount;
    this.directory = directory;
  }

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  Path getLogFile() {
    return directory.resolve("server.log");
  }

  void addJvmOptions(List<String> options) {
    addedJvmOptions.addAll(options);
  }

  /** If {@code isDetached}, signals to the caller's terminal or process group miss the node. */
  Process start(List<String> serverOptions, boolean isDetached) throws IOException {
    Files.createDirectories(directory);
    List<String> arguments =
        new ArrayList<>(List.of("server", "--data-dir", getDataDirectory().toString()));
    arguments.addAll(serverOptions);
    ProcessBuilder builder = ServerLauncher.createBuilder(getJvmOptions(), arguments);
    if (isDetached) {
      builder.command().addFirst("setsid");
    }
    Process process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .start();
    child = process;
    process.getOutputStream().close();
    Files.writeString(directory.resolve("pid"), process.pid() + "\n");
    return process;
  }

  /** Returns the node's process. A stale pid that now belongs to another program does not count. */
  Optional<ProcessHandle> findProcess() {
    Process process = child;
    if (process != null && process.isAlive()) {
      return Optional.of(process.toHandle());
    }
    try {
      long pid = Long.parseLong(Files.readString(directory.resolve("pid")).strip());
      String expectedArguments = " server --data-dir " + getDataDirectory() + " ";
      return ProcessHandle.of(pid)
          .filter(handle -> handle.info().commandLine().orElse("").contains(expectedArguments));
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void requestStop() {
    findProcess().ifPresent(ProcessHandle::destroy);
  }

  /** Kills the process if it does not exit in time, which happens when it is paused. */
  void waitForStop() {
    if (!Polling.waitUntil(EXIT_TIMEOUT, () -> findProcess().isEmpty())) {
      kill();
    }
  }

  void kill() {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    Polling.requireWithin(
        EXIT_TIMEOUT, "the process of " + directory + " to exit", () -> findProcess().isEmpty());
  }

  String readLastLogLine() {
    try (Stream<String> lines = Files.lines(getLogFile())) {
      return lines.reduce("", (_, line) -> line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> getJvmOptions() {
    List<String> options = new ArrayList<>();
    options.add("-XX:MaxRAMPercentage=" + TOTAL_HEAP_PERCENTAGE / nodeCount);
    Stream.of(System.getenv().getOrDefault("REVMIRROR_SERVER_JAVA_OPTIONS", "").split("\\s+"))
        .filter(option -> option.startsWith("-"))
        .forEach(options::add);
    options.addAll(addedJvmOptions);
    return options;
  }
}
