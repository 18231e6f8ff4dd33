package io.revmirror.cli.command;

import java.io.PrintWriter;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a command learn and print the outcomes of its commits after SIGINT or SIGTERM. The signal
 * interrupts the command's thread, and the JVM exits once {@link CommandRunner} has reported.
 */
public final class ShutdownDelay {
  private static final ThreadLocal<ShutdownDelay> CURRENT = new ThreadLocal<>();

  private final CompletableFuture<Integer> commandEnd = new CompletableFuture<>();
  private final Thread hook;

  private ShutdownDelay(PrintWriter errorOutput, boolean isSignalExpected) {
    Thread commandThread = Thread.currentThread();
    hook =
        new Thread(
            () -> {
              errorOutput.println("stopping once the commits in flight have ended");
              commandThread.interrupt();
              int exitCode = commandEnd.join();
              if (isSignalExpected) {
                Runtime.getRuntime().halt(exitCode);
              }
            });
  }

  /** Delays any shutdown until the command on this thread has ended. Call it once per command. */
  public static void beginDelay(PrintWriter errorOutput) {
    registerDelay(new ShutdownDelay(errorOutput, false));
  }

  /**
   * Like {@link #beginDelay}, for a command that a signal ends normally. The process exits with the
   * command's code.
   */
  public static void beginServiceDelay(PrintWriter errorOutput) {
    registerDelay(new ShutdownDelay(errorOutput, true));
  }

  private static void registerDelay(ShutdownDelay delay) {
    CURRENT.set(delay);
    changeHooks(() -> Runtime.getRuntime().addShutdownHook(delay.hook));
  }

  static void endDelay(int exitCode) {
    ShutdownDelay delay = CURRENT.get();
    if (delay != null) {
      CURRENT.remove();
      delay.commandEnd.complete(exitCode);
      changeHooks(() -> Runtime.getRuntime().removeShutdownHook(delay.hook));
    }
  }

  /** Does not return during a shutdown, so that no further commit starts. */
  private static void changeHooks(Runnable change) {
    try {
      change.run();
    } catch (IllegalStateException _) {
      System.exit(1); // This blocks; the signal or the hook sets the exit code.
    }
  }
}
