package io.revmirror.testkit;

import io.revmirror.protocol.snapshot.ChunkReply;
import io.revmirror.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The log and the counters of the run on the current thread, with simulated times. */
public final class SimulationLog implements AutoCloseable {
  private static final ThreadLocal<SimulationLog> CURRENT = new InheritableThreadLocal<>();

  /** How much a run prints. */
  public enum Verbosity {
    NONE,
    EVENTS,
    FRAMES
  }

  /** An exception that product code logged instead of throwing. */
  public record LoggedException(String host, String message, Throwable exception) {}

  private final Scheduler scheduler;
  private final Verbosity verbosity;
  private final List<LoggedException> exceptions = new ArrayList<>();
  private final SortedMap<String, Long> counters = new TreeMap<>();
  private String host = "";

  private SimulationLog(Scheduler scheduler, Verbosity verbosity) {
    this.scheduler = scheduler;
    this.verbosity = verbosity;
  }

  public static SimulationLog open(Scheduler scheduler, Verbosity verbosity) {
    CURRENT.set(new SimulationLog(scheduler, verbosity));
    return getCurrent();
  }

  /** Returns the log of the current run, or null outside a run. */
  public static SimulationLog getCurrent() {
    return CURRENT.get();
  }

  static Optional<SimulationLog> findCurrent() {
    return Optional.ofNullable(getCurrent());
  }

  /** Prints an event of the simulation itself, and counts it under {@code name}. */
  public static void recordEvent(String name, Object detail) {
    SimulationLog log = getCurrent();
    log.counters.merge(name, 1L, Long::sum);
    if (log.isPrinting()) {
      log.printLine("*", name + ": " + detail);
    }
  }

  public List<LoggedException> getExceptions() {
    return exceptions;
  }

  public SortedMap<String, Long> getCounters() {
    return counters;
  }

  @Override
  public void close() {
    CURRENT.remove();
  }

  void setHost(String currentHost) {
    host = currentHost;
  }

  void addMessage(String message, Throwable exception) {
    if (exception != null) {
      exceptions.add(new LoggedException(host, message, exception));
    }
    if (isPrinting()) {
      printLine(host, exception == null ? message : message + ": " + exception);
    }
  }

  void traceFrame(String sourceHost, Frame frame) {
    if (frame.message() instanceof ChunkReply) {
      recordEvent(("chunk from " + sourceHost + " to " + host).replaceAll("\\d", ""), host);
    }
    if (verbosity == Verbosity.FRAMES) {
      printLine(host, "from " + sourceHost + " #" + frame.requestId() + " " + frame.message());
    }
  }

  private boolean isPrinting() {
    return verbosity != Verbosity.NONE;
  }

  private void printLine(String source, String text) {
    System.out.printf("%10.6f %-7s %s%n", scheduler.getNowNanos() / 1e9, source, text);
  }
}
