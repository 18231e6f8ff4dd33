package io.revmirror.systemtests.faults.testbed;

import io.revmirror.cli.cluster.FileTrees;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.cli.cluster.ServerLauncher;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The machine of one store node: its ports, its process, its data directory and its marker. One
 * thread at a time may change it.
 */
public final class ServerProcess {
  private static final String PEER_HOST = "localhost";

  private final ChildProcess process;
  private final Endpoint endpoint;
  private final Path dataDirectory;
  private final Path imageDirectory;
  private final Path markerDirectory;
  private final Path formerMarkerDirectory;
  private final String proxyHost;
  private final Path hostsFile;
  private final List<ServerProcess> members;
  private final @Nullable Path tlsDirectory;
  private volatile int nodeId;

  /** Each start configures the node with the then current content of {@code members}. */
  ServerProcess(
      int nodeId,
      ChildProcess process,
      LocalCluster cluster,
      Path dataDirectory,
      List<ServerProcess> members,
      @Nullable Path tlsDirectory)
      throws IOException {
    this.nodeId = nodeId;
    this.process = process;
    this.members = members;
    this.tlsDirectory = tlsDirectory;
    endpoint = new Endpoint("127.0.0.1", cluster.getLayout().basePort() + nodeId - 1);
    this.dataDirectory = Files.createDirectories(dataDirectory);
    imageDirectory = dataDirectory.resolveSibling("image");
    markerDirectory = cluster.getMarkerDirectory().resolve(process.getName());
    formerMarkerDirectory = markerDirectory.resolveSibling("former-" + process.getName());
    proxyHost = "127.0.2." + nodeId;
    hostsFile =
        Files.writeString(
            dataDirectory.resolveSibling("hosts"), proxyHost + " " + PEER_HOST + "\n");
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

  /** Returns the endpoint that other nodes dial; see {@link ProxiedCluster}. */
  public Endpoint getPeerEndpoint() {
    return new Endpoint(PEER_HOST, endpoint.port());
  }

  /** Returns the address to which this node resolves the host of {@link #getPeerEndpoint}. */
  String getProxyHost() {
    return proxyHost;
  }

  /** Gives the machine a new {@code nodeId} and an empty disk. Its process must have exited. */
  void reinstallAs(int nodeId) throws IOException {
    this.nodeId = nodeId;
    wipeDisk();
    removeMarker();
  }

  /** Formats the empty data directory with the content of {@code backupFile}. */
  void restoreBackup(Path backupFile) throws IOException {
    Programs.runRevmirror(createArguments("restore", backupFile.toString()).toArray(String[]::new));
  }

  /** Starts the node as the distribution does, and returns at once. */
  public void start() throws IOException {
    Files.createDirectories(markerDirectory);
    process.start(
        ServerLauncher.createBuilder(
            List.of("-Djdk.net.hosts.file=" + hostsFile), createArguments("server")));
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

  /** Sets the data directory and the marker of the stopped node aside, and leaves it with none. */
  public void moveToNewHost() throws IOException {
    Files.move(dataDirectory, imageDirectory);
    Files.move(markerDirectory, formerMarkerDirectory);
    Files.createDirectory(dataDirectory);
  }

  public void returnToFormerHost() throws IOException {
    restoreDiskImage();
    removeMarker();
    Files.move(formerMarkerDirectory, markerDirectory);
  }

  public void wipeDisk() throws IOException {
    FileTrees.deleteTree(dataDirectory);
    Files.createDirectory(dataDirectory);
  }

  /** Deletes the memory-backed marker, as a reboot does. */
  public void removeMarker() throws IOException {
    FileTrees.deleteTree(markerDirectory);
  }

  private List<String> createArguments(String... command) {
    List<String> arguments = new ArrayList<>(List.of(command));
    arguments.add("--data-dir=" + dataDirectory);
    arguments.add("--node-id=" + nodeId);
    arguments.add("--marker-dir=" + markerDirectory);
    arguments.add("--members=" + nodeId + "=" + endpoint);
    for (ServerProcess member : members) {
      if (member.nodeId != nodeId) {
        arguments.add("--members=" + member.nodeId + "=" + member.getPeerEndpoint());
      }
    }
    if (tlsDirectory != null) {
      arguments.add("--tls-dir=" + tlsDirectory);
    }
    return arguments;
  }
}
