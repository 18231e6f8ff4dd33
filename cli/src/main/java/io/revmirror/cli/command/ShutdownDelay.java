package io.revmirror.cli.command;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.protocol.ErrorCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;

/**
 * Decides when and with which code the process exits after a signal. A command that has commits in
 * flight is interrupted, and prints their outcomes. Any other fails with {@code CLOSED}: at once,
 * or after a grace period if it has begun to print its result or has created its file.
 *
 * <p>The static methods have no effect on a thread without {@link #installHandler}.
 */
public final class ShutdownDelay {
  private static final int OUTPUT_TIMEOUT_SECONDS = 3;
  private static final int COMPLETION_TIMEOUT_SECONDS = 20;
  private static final int SHUTDOWN_HOOK_TIMEOUT_SECONDS = 20;
  private static final ThreadLocal<ShutdownDelay> CURRENT =
      ThreadLocal.withInitial(ShutdownDelay::new);

  private final Thread commandThread = Thread.currentThread();
  private final CompletableFuture<Boolean> signal = new CompletableFuture<>();

  // Guarded by this. The handler exits within the lock, so that no output or commit starts then.
  private final List<Runnable> cleanupActions = new ArrayList<>();
  private boolean isJson;
  private boolean hasOutput;
  private boolean isCompleting;
  private boolean isReadOnly;
  private @Nullable PrintWriter delayNoticeOutput;
  private @Nullable IntSupplier stopAction;

  /** An operation that creates files or processes. */
  @FunctionalInterface
  public interface AtomicStep<T> {
    T run() throws IOException;
  }

  private ShutdownDelay() {}

  /** Handles signals for the commands of this thread, which must print to the returned writer. */
  public static Writer installHandler(Writer output, boolean isJson) {
    setJsonOutput(isJson);
    ShutdownDelay delay = CURRENT.get();
    TerminationSignals.setHandler(delay::handleSignal);
    blockDuringJvmShutdown();
    return new Writer() {
      @Override
      public void write(char[] characters, int offset, int length) throws IOException {
        synchronized (delay) {
          delay.hasOutput = true;
        }
        output.write(characters, offset, length);
      }

      @Override
      public void flush() throws IOException {
        output.flush();
      }

      @Override
      public void close() throws IOException {
        output.close();
      }
    };
  }

  /** A signal before {@link #installHandler} starts the JVM's shutdown, which cannot be delayed. */
  private static void blockDuringJvmShutdown() {
    try {
      Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
    } catch (IllegalStateException _) {
      System.exit(ExitCode.SOFTWARE); // Blocks, because a shutdown is in progress.
    }
  }

  /**
   * Runs {@code step} completely before the cleanup actions of a signal, or not at all. The exit
   * waits for it, so it must be short.
   */
  public static <T> T runAtomically(AtomicStep<T> step) throws IOException {
    synchronized (CURRENT.get()) {
      return step.run();
    }
  }

  /** Runs {@code action} before a signal ends the process. The command may still be running. */
  public static void addCleanupAction(Runnable action) {
    ShutdownDelay delay = CURRENT.get();
    synchronized (delay) {
      delay.cleanupActions.add(action);
    }
  }

  static void removeCleanupAction(Runnable action) {
    ShutdownDelay delay = CURRENT.get();
    synchronized (delay) {
      delay.cleanupActions.remove(action);
    }
  }

  /** Delays any shutdown until the command on this thread has ended. A signal interrupts it. */
  public static void beginDelay(PrintWriter errorOutput) {
    blockDuringJvmShutdown();
    ShutdownDelay delay = CURRENT.get();
    synchronized (delay) {
      requireNoSignal();
      delay.delayNoticeOutput = errorOutput;
    }
  }

  /**
   * Precedes the last, irreversible step of a command. It fails after a signal, and a later signal
   * gives the command a grace period to print its result.
   */
  static void beginCompletion() {
    ShutdownDelay delay = CURRENT.get();
    synchronized (delay) {
      requireNoSignal();
      delay.isCompleting = true;
    }
  }

  /** From now on, a signal runs {@code stopAction} and exits with the code that it returns. */
  public static void setStopAction(IntSupplier stopAction) {
    ShutdownDelay delay = CURRENT.get();
    synchronized (delay) {
      delay.stopAction = stopAction;
      if (delay.signal.isDone()) {
        delay.exitProcess(stopAction.getAsInt());
      }
    }
  }

  /** Fails with {@code CLOSED} after a signal. A command that streams calls it between rows. */
  public static void requireNoSignal() {
    if (CURRENT.get().signal.isDone()) {
      throw new CommandException(ErrorCode.CLOSED, CURRENT.get().describeInterruption());
    }
  }

  /** Waits for {@code future}, or fails with {@code CLOSED} after a signal. */
  public static void joinUntilSignal(CompletableFuture<?> future) {
    CompletableFuture.anyOf(future, CURRENT.get().signal).join();
    requireNoSignal();
  }

  /**
   * Ends a line of a shell, and the process if a signal has arrived. Only lines print to a shell's
   * standard output, so its own failure goes to standard error.
   */
  public static void endDelay() {
    ShutdownDelay delay = CURRENT.get();
    synchronized (delay) {
      delay.isJson = false;
      delay.delayNoticeOutput = null;
      delay.isCompleting = false;
      delay.isReadOnly = false;
      markOutputComplete();
    }
  }

  /** Until the next output, a signal has no grace period. Ends the process if one has arrived. */
  public static void markOutputComplete() {
    ShutdownDelay delay = CURRENT.get();
    synchronized (delay) {
      delay.hasOutput = false;
      if (delay.signal.isDone()) {
        delay.exitWithFailure();
      }
    }
  }

  /** Declares that the command does not change the store, so a signal leaves no write pending. */
  public static void markReadOnly() {
    ShutdownDelay delay = CURRENT.get();
    synchronized (delay) {
      delay.isReadOnly = true;
    }
  }

  private synchronized String describeInterruption() {
    return "the command was interrupted"
        + (isReadOnly ? "" : "; a change that it had begun may still take effect");
  }

  static void setJsonOutput(boolean isJson) {
    ShutdownDelay delay = CURRENT.get();
    synchronized (delay) {
      delay.isJson = isJson;
    }
  }

  /** After the first signal, this thread or the command's exits. Later signals have no effect. */
  private void handleSignal() {
    CompletableFuture<Boolean> gracePeriodEnd = new CompletableFuture<>();
    synchronized (this) {
      if (!signal.complete(true)) {
        return;
      }
      PrintWriter noticeOutput = delayNoticeOutput;
      if (stopAction != null) {
        exitProcess(stopAction.getAsInt());
      } else if (noticeOutput != null) {
        commandThread.interrupt();
        printWithTimeout(
            () -> noticeOutput.println("stopping once the commits in flight have ended"));
      } else if (isCompleting || hasOutput) {
        int timeoutSeconds = isCompleting ? COMPLETION_TIMEOUT_SECONDS : OUTPUT_TIMEOUT_SECONDS;
        gracePeriodEnd = gracePeriodEnd.completeOnTimeout(true, timeoutSeconds, SECONDS);
      } else {
        exitWithFailure();
      }
    }
    gracePeriodEnd.join();
    exitWithFailure();
  }

  private synchronized void exitProcess(int exitCode) {
    try {
      cleanupActions.forEach(Runnable::run);
    } catch (RuntimeException e) {
      printWithTimeout(() -> System.err.println(CommandError.fromException(e).toText()));
    } finally {
      exitJvm(exitCode);
    }
  }

  /**
   * A shutdown hook that blocks, as on a stalled disk or a full pipe, must not prevent the exit.
   */
  private static void exitJvm(int exitCode) {
    try {
      CompletableFuture.delayedExecutor(SHUTDOWN_HOOK_TIMEOUT_SECONDS, SECONDS, Runnable::run)
          .execute(() -> Runtime.getRuntime().halt(exitCode));
    } finally {
      System.exit(exitCode);
    }
  }

  private synchronized void exitWithFailure() {
    CommandError error = new CommandError(ErrorCode.CLOSED, describeInterruption(), null);
    if (isJson && !hasOutput) {
      String line = Json.toLine(error);
      printWithTimeout(() -> System.out.println(line));
    } else {
      String line = error.toText();
      printWithTimeout(() -> System.err.println(line));
    }
    exitProcess(ExitCode.SOFTWARE);
  }

  /** A pipe that nobody reads must not keep the process running. */
  public static void printWithTimeout(Runnable print) {
    CompletableFuture.runAsync(print, Thread.ofPlatform()::start)
        .completeOnTimeout(null, OUTPUT_TIMEOUT_SECONDS, SECONDS)
        .join();
  }
}
