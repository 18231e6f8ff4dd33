package io.revmirror.cli.command;

import java.util.List;
import sun.misc.Signal;

/** The only use of {@code sun.misc.Signal}, which has no replacement in Java SE (JEP 260). */
final class TerminationSignals {
  private TerminationSignals() {}

  /**
   * Runs {@code handler} on a new thread for each signal that would shut the JVM down. A signal
   * that the parent process ignores stays ignored.
   */
  static void setHandler(Runnable handler) {
    for (String name : List.of("HUP", "INT", "TERM")) {
      try {
        Signal.handle(new Signal(name), _ -> handler.run());
      } catch (IllegalArgumentException _) {
        // With -Xrs, the JVM leaves the signal to the operating system.
      }
    }
  }
}
