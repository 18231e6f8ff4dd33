package io.revmirror.bench.worker;

import io.revmirror.bench.system.TemporaryDirectory;
import io.revmirror.cli.cluster.JavaProcess;
import io.revmirror.protocol.Endpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;

/** The worker JVMs that this process started. Closing ends them and deletes their files. */
public final class WorkerProcesses implements AutoCloseable {
  /** The default initial heap is a 64th of the machine's memory, too much for 60 processes. */
  private static final List<String> JVM_OPTIONS =
      List.of("-Xms256m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");

  private final long launchId = UUID.randomUUID().getLeastSignificantBits();
  private final TemporaryDirectory temporaryDirectory;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final ProcessBuilder builder;

  /** Starts {@code processCount} workers that connect to {@code coordinator}. */
  public WorkerProcesses(Endpoint coordinator, int processCount, WorkerOptions options)
      throws IOException {
    temporaryDirectory = new TemporaryDirectory();
    List<String> jvmOptions = new ArrayList<>(JVM_OPTIONS);
    jvmOptions.add("-Djava.io.tmpdir=" + temporaryDirectory.getPath());
    jvmOptions.addAll(options.jvmOptions);
    if (options.hostName != null) {
      jvmOptions.add("-D" + Worker.HOST_NAME_PROPERTY + "=" + options.hostName);
    }
    List<String> arguments =
        new ArrayList<>(List.of(coordinator.toString(), Long.toString(launchId)));
    if (options.tlsDirectory != null) {
      arguments.add(options.tlsDirectory.toString());
    }
    builder =
        JavaProcess.createBuilder(jvmOptions, WorkerMain.class.getName(), arguments)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    // An application does not have the options with which the product's own launcher tunes Netty.
    builder
        .command()
        .removeIf(
            option ->
                !jvmOptions.contains(option)
                    && (option.startsWith("-Dio.netty.")
                        || option.startsWith("--sun-misc-unsafe")));
    for (int index = 0; index < processCount; index++) {
      startProcess();
    }
  }

  public synchronized void startProcess() throws IOException {
    processes.add(builder.start());
  }

  /** Waits for the exit of a worker whose connection was closed. */
  public void removeProcess(long pid) {
    findProcess(pid).orElseThrow().onExit().join();
    processes.removeIf(process -> process.pid() == pid);
  }

  /** Returns the random number by which these workers identify their parent. */
  public long getLaunchId() {
    return launchId;
  }

  public Optional<ProcessHandle> findProcess(long pid) {
    return processes.stream()
        .filter(process -> process.pid() == pid)
        .map(Process::toHandle)
        .findAny();
  }

  public void requireAllRunning() throws IOException {
    for (Process process : processes) {
      if (!process.isAlive()) {
        throw new IOException(
            "worker process %d exited with code %d".formatted(process.pid(), process.exitValue()));
      }
    }
  }

  /** Waits for all workers and returns the highest exit code. */
  public int waitForExit() throws InterruptedException {
    int exitCode = 0;
    for (Process process : processes) {
      exitCode = Math.max(exitCode, process.waitFor());
    }
    return exitCode;
  }

  @Override
  public void close() throws IOException {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    temporaryDirectory.close();
  }
}
