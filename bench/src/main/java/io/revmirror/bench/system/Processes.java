package io.revmirror.bench.system;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Measures and ends processes of this machine. It needs Linux. */
public final class Processes {
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  @SuppressWarnings("restricted")
  private static final MethodHandle KILL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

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
  public static void pauseProcess(ProcessHandle process) throws IOException {
    sendSignal(process, SIGSTOP);
  }

  public static void resumeProcess(ProcessHandle process) throws IOException {
    sendSignal(process, SIGCONT);
  }

  /** Suspends {@code processes} at the start of each {@code period} until {@code deadlineNanos}. */
  public static void suspendPeriodically(
      List<ProcessHandle> processes, Duration suspension, Duration period, long deadlineNanos)
      throws IOException, InterruptedException {
    for (long startNanos = System.nanoTime();
        startNanos - deadlineNanos < 0;
        startNanos += period.toNanos()) {
      Timing.sleepUntil(startNanos);
      for (ProcessHandle process : processes) {
        pauseProcess(process);
      }
      Timing.sleepUntil(startNanos + suspension.toNanos());
      for (ProcessHandle process : processes) {
        resumeProcess(process);
      }
    }
  }

  /** Calls kill(2), because starting a program for each signal takes milliseconds. */
  private static void sendSignal(ProcessHandle process, int signal) throws IOException {
    int result;
    try {
      result = (int) KILL.invokeExact(Math.toIntExact(process.pid()), signal);
    } catch (Throwable failure) {
      throw new IOException("the call of kill failed", failure);
    }
    if (result != 0) {
      throw new IOException(
          "could not send signal %d to process %d".formatted(signal, process.pid()));
    }
  }

  /** Sends SIGKILL to {@code process} and waits for its exit. */
  public static void killProcess(ProcessHandle process) {
    process.destroyForcibly();
    process.onExit().join();
  }
}
