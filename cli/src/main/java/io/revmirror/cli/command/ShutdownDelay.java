package io.revmirror.cli.command;

import java.io.PrintWriter;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a command learn and print the outcomes of its commits after SIGINT or SIGTERM. The signal
 * interrupts the command's thread, and the JVM exits once {@link CommandRunner} has reported.
 */
public final class ShutdownDelay {
  private static final ThreadLocal<ShutdownDelay> CURRENT = new ThreadLocal<>();

  private final CompletableFuture<?> commandEnd = new CompletableFuture<>();
  private final Thread hook;

  private ShutdownDelay(PrintWriter errorOutput) {
    Thread commandThread = Thread.currentThread();
    hook =
        new Thread(
            () -> {
              errorOutput.println("stopping once the commits in flight have ended");
              commandThread.interrupt();
              commandEnd.join();
            });
  }

  /** Delays any shutdown until the command on this thread has ended. Call it once per command. */
  public static void beginDelay(PrintWriter errorOutput) {
    ShutdownDelay delay = new ShutdownDelay(errorOutput);
    CURRENT.set(delay);
    changeHooks(() -> Runtime.getRuntime().addShutdownHook(delay.hook));
  }

  static void endDelay() {
    ShutdownDelay delay = CURRENT.get();
    if (delay != null) {
      CURRENT.remove();
      delay.commandEnd.complete(null);
      changeHooks(() -> Runtime.getRuntime().removeShutdownHook(delay.hook));
    }
  }

  /** Does not return during a shutdown, so that no further commit starts. */
  private static void changeHooks(Runnable change) {
    try {
      change.run();
    } catch (IllegalStateException _) {
      System.exit(1); // This blocks; the exit code is that of the signal.
    }
  }
}
