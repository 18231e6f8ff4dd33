package io.revmirror.cli.demo;

import io.revmirror.cli.cluster.JavaProcess;
import io.revmirror.cli.cluster.LocalCluster;
import io.revmirror.cli.command.Json;
import io.revmirror.cli.command.ShutdownDelay;
import io.revmirror.cli.demo.DemoMirror.Observation;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The processes and files of the demo, which are removed on close and on an interrupt. */
final class DemoFleet implements AutoCloseable {
  private final LocalCluster cluster;
  private final List<Process> mirrors = new CopyOnWriteArrayList<>();

  private DemoFleet(int nodeCount) throws IOException {
    cluster = LocalCluster.create(Files.createTempDirectory("revmirror-demo"), nodeCount);
    ShutdownDelay.addCleanupAction(this::close);
  }

  static DemoFleet create(int nodeCount) throws IOException {
    return ShutdownDelay.runAtomically(() -> new DemoFleet(nodeCount));
  }

  LocalCluster getCluster() {
    return cluster;
  }

  void startMirrors(int mirrorCount) throws IOException {
    List<String> endpoints = cluster.getEndpoints().stream().map(Endpoint::toString).toList();
    ProcessBuilder builder =
        JavaProcess.createBuilder(
            List.of("-XX:+UseSerialGC"), DemoMirror.class.getName(), endpoints);
    for (int index = 0; index < mirrorCount; index++) {
      ShutdownDelay.runAtomically(
          () -> mirrors.add(builder.redirectError(Redirect.INHERIT).start()));
    }
    for (Process mirror : mirrors) {
      readLine(mirror);
    }
  }

  /** Returns what each mirror shows once it has received {@code revision}. */
  List<Observation> observeRevision(long revision) throws IOException {
    List<Observation> observations = new ArrayList<>();
    for (Process mirror : mirrors) {
      mirror.outputWriter().append(revision + "\n").flush();
      observations.add(Json.MAPPER.readValue(readLine(mirror), Observation.class));
    }
    return observations;
  }

  private static String readLine(Process mirror) throws IOException {
    String line = mirror.inputReader().readLine();
    if (line == null) {
      throw new IOException("mirror process " + mirror.pid() + " exited");
    }
    return line;
  }

  @Override
  public synchronized void close() {
    mirrors.forEach(Process::destroyForcibly);
    cluster.destroy();
  }
}
