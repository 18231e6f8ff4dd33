package io.revmirror.systemtests.faults.testbed;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A child JVM that can be restarted, paused and given another wall-clock time. */
public final class ChildProcess {
  private final String name;
  private final Path logFile;
  private final Path clockFile;
  private final @Nullable Path faketimeLibrary;
  private volatile @Nullable Process process;

  ChildProcess(String name, RunSettings settings) throws IOException {
    this.name = name;
    logFile = settings.directory().resolve(name + ".log");
    clockFile = settings.directory().resolve(name + ".clock");
    faketimeLibrary = settings.faketimeLibrary();
    setClockOffset(Duration.ZERO);
  }

  public String getName() {
    return name;
  }

  /** Sends SIGSTOP, and waits until every thread has stopped. */
  public void pause() throws IOException {
    String pid = Long.toString(getRunningProcess().pid());
    Programs.runProgram("kill", "-STOP", pid);
    Progress.waitUntil(
        name + " to stop",
        () ->
            Programs.runProgram("ps", "-L", "-o", "state=", "-p", pid)
                .lines()
                .allMatch("T"::equals));
  }

  public void resume() throws IOException {
    Programs.runProgram("kill", "-CONT", Long.toString(getRunningProcess().pid()));
  }

  /** Sends SIGKILL and waits for the exit. Fails if the process has exited by itself. */
  public void kill() {
    getRunningProcess();
    destroy();
  }

  /** Sends SIGTERM and waits for the exit. */
  public void terminate() {
    Process running = getRunningProcess();
    running.toHandle().destroy();
    Progress.waitUntil(name + " to exit after SIGTERM", () -> !running.isAlive());
  }

  /** Steps the wall clock of this process only, within a second. Monotonic clocks are unchanged. */
  public void setClockOffset(Duration offset) throws IOException {
    Path temporaryFile = clockFile.resolveSibling(name + ".clock.new");
    Files.writeString(temporaryFile, "%+d%n".formatted(offset.toSeconds()));
    Files.move(temporaryFile, clockFile, StandardCopyOption.ATOMIC_MOVE);
  }

  void start(ProcessBuilder builder) throws IOException {
    if (faketimeLibrary != null) {
      builder
          .environment()
          .putAll(
              Map.of(
                  "LD_PRELOAD", faketimeLibrary.toString(),
                  "FAKETIME_TIMESTAMP_FILE", clockFile.toString(),
                  "FAKETIME_CACHE_DURATION", "1",
                  "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                  "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                  "FAKETIME_DISABLE_SHM", "1"));
    }
    process = builder.redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile())).start();
  }

  Process getRunningProcess() {
    Process current = requireNonNull(process);
    if (!current.isAlive()) {
      throw new IllegalStateException(
          "%s exited with status %d; see %s".formatted(name, current.exitValue(), logFile));
    }
    return current;
  }

  /** Kills the process if it is running. */
  void destroy() {
    Process current = process;
    if (current != null) {
      current.destroyForcibly().onExit().join();
    }
  }
}
