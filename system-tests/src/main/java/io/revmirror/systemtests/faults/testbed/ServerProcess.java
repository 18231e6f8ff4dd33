package io.revmirror.systemtests.faults.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.revmirror.cli.cluster.FileTrees;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One store node: its process, its data directory and its marker. Used by one thread at a time. */
public final class ServerProcess {
  private final int nodeId;
  private final ChildProcess process;
  private final Path dataDirectory;
  private final Path imageDirectory;
  private final Path markerDirectory;
  private final List<String> arguments;

  ServerProcess(
      int nodeId, ChildProcess process, LocalCluster cluster, Map<Integer, Endpoint> members) {
    this.nodeId = nodeId;
    this.process = process;
    dataDirectory = cluster.getDataDirectory(nodeId);
    imageDirectory = dataDirectory.resolveSibling("image");
    markerDirectory = cluster.getMarkerDirectory().resolve(process.getName());
    arguments =
        new ArrayList<>(
            List.of(
                "server",
                "--data-dir=" + dataDirectory,
                "--node-id=" + nodeId,
                "--marker-dir=" + markerDirectory));
    members.forEach((id, endpoint) -> arguments.add("--members=" + id + "=" + endpoint));
  }

  public int getNodeId() {
    return nodeId;
  }

  public String getName() {
    return process.getName();
  }

  public ChildProcess getProcess() {
    return process;
  }

  /** Starts the node with the JVM options of the distribution, and returns at once. */
  public void start() throws IOException {
    Files.createDirectories(markerDirectory);
    try (var input = requireNonNull(LocalCluster.class.getResourceAsStream("server-jvm.options"))) {
      List<String> options =
          new String(input.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> line.startsWith("-"))
              .toList();
      process.start(options, "io.revmirror.cli.Main", arguments);
    }
  }

  /** Copies the data directory of the running node, which is paused meanwhile. */
  public void saveDiskImage() throws IOException {
    process.pause();
    Programs.runProgram(
        "cp", "-a", "--sparse=always", dataDirectory.toString(), imageDirectory.toString());
    process.resume();
  }

  public long countLogSegments() {
    try (Stream<Path> files = Files.list(dataDirectory)) {
      return files.filter(file -> file.getFileName().toString().matches("log-\\d+")).count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void restoreDiskImage() throws IOException {
    FileTrees.deleteTree(dataDirectory);
    Files.move(imageDirectory, dataDirectory);
  }

  public void wipeDisk() throws IOException {
    FileTrees.deleteTree(dataDirectory);
    Files.createDirectory(dataDirectory);
  }

  /** Deletes the memory-backed marker, as a reboot does. */
  public void removeMarker() throws IOException {
    FileTrees.deleteTree(markerDirectory);
  }
}
