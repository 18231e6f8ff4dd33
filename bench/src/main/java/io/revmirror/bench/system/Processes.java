package io.revmirror.bench.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Measures and ends processes of this machine. Memory figures need Linux's {@code /proc}. */
public final class Processes {
  /** The current and the highest resident memory of a process. */
  public record ResidentMemory(long currentBytes, long peakBytes) {}

  private Processes() {}

  /** Returns the user and system time of {@code process}, or 0 if it has ended. */
  public static long getCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  public static ResidentMemory readResidentMemory(ProcessHandle process) throws IOException {
    List<String> status =
        Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status"));
    return new ResidentMemory(parseBytes(status, "VmRSS:"), parseBytes(status, "VmHWM:"));
  }

  private static long parseBytes(List<String> status, String fieldName) {
    return status.stream()
        .filter(line -> line.startsWith(fieldName))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  /** Stops {@code process} from running, with its connections left open. */
  public static void pauseProcess(ProcessHandle process) throws IOException, InterruptedException {
    sendSignal(process, "STOP");
  }

  public static void resumeProcess(ProcessHandle process) throws IOException, InterruptedException {
    sendSignal(process, "CONT");
  }

  private static void sendSignal(ProcessHandle process, String signalName)
      throws IOException, InterruptedException {
    if (new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + process.pid())
            .start()
            .waitFor()
        != 0) {
      throw new IOException(
          "could not send SIG%s to process %d".formatted(signalName, process.pid()));
    }
  }

  /** Sends SIGKILL to {@code process} and waits for its exit. */
  public static void killProcess(ProcessHandle process) {
    process.destroyForcibly();
    process.onExit().join();
  }
}
