package io.revmirror.systemtests.faults.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.cli.cluster.JavaProcess;
import io.revmirror.systemtests.faults.worker.WorkerCommand;
import io.revmirror.systemtests.faults.worker.WorkerConfig;
import io.revmirror.systemtests.faults.worker.WorkerMain;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Controls one mirror or direct-writer process. Used by one thread at a time. */
public final class WorkerProcess {
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xmx1g",
          "-Xmn128m",
          "-XX:+UseSerialGC",
          "-XX:ActiveProcessorCount=3",
          "-XX:-UsePerfData",
          "-Dorg.slf4j.simpleLogger.log.io.etcd=error");

  private final WorkerConfig config;
  private final ChildProcess process;
  private final List<String> jvmOptions = new ArrayList<>(JVM_OPTIONS);
  private int startCount;

  WorkerProcess(WorkerConfig config, RunSettings settings, boolean usesOptimizingCompiler)
      throws IOException {
    if (!usesOptimizingCompiler) {
      jvmOptions.add("-XX:TieredStopAtLevel=1");
    }
    this.config = config;
    process = new ChildProcess(config.name(), settings);
  }

  public String getName() {
    return config.name();
  }

  /** Returns the name under which the current process records its events. */
  public String getHistoryName() {
    return config.name() + "." + startCount;
  }

  public ChildProcess getProcess() {
    return process;
  }

  public boolean isMirror() {
    return config.role() == WorkerConfig.Role.MIRROR
        || config.role() == WorkerConfig.Role.CACHING_MIRROR;
  }

  /** Starts the process and its load, without waiting for its client to become ready. */
  public void start() throws IOException {
    startCount++;
    process.start(
        JavaProcess.createBuilder(
            jvmOptions,
            WorkerMain.class.getName(),
            List.of(new ObjectMapper().writeValueAsString(config), getHistoryName())));
    executeCommand(WorkerCommand.START_LOAD);
  }

  /** Makes the worker close its client under load, and waits for its exit. */
  public void shutDown() throws IOException {
    Process running = process.getRunningProcess();
    running.getOutputStream().close();
    Progress.waitUntil(getName() + " to close its client", () -> !running.isAlive());
    if (running.exitValue() != 0) {
      throw new IllegalStateException(
          getHistoryName() + " exited with status " + running.exitValue());
    }
  }

  /** Sends {@code command}, and waits until the worker has executed it. */
  public void executeCommand(WorkerCommand command) {
    try {
      process.getRunningProcess().outputWriter(UTF_8).append(command.name()).append('\n').flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Progress.waitUntil(
        getHistoryName() + " to execute " + command,
        () -> {
          BufferedReader output = process.getRunningProcess().inputReader(UTF_8);
          return output.ready() && command.name().equals(output.readLine());
        });
  }
}
