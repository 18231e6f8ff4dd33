package io.revmirror.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The event loop and lifecycle of one client.
 *
 * <p>Connections, commits and the replica belong to the loop. Application threads enter it through
 * {@link #callOnLoop}, which shares a lock with closing: an accepted task runs before the close
 * handlers, and those complete every pending future, so no caller waits on a stopped loop.
 *
 * <p>The application's executor may reject, drop or delay tasks, or block in {@code execute}.
 * Callbacks then do not run, but futures still complete, on threads of this client.
 */
public final class ClientContext {
  /** The period of the tick that drives reconnection, probes and deadlines. */
  public static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  private static final long NO_TIMEOUT_NANOS = Long.MAX_VALUE / 2;
  private static final long NOTIFICATION_TIMEOUT_NANOS = SECONDS.toNanos(60);
  private static final long CLEANUP_TIMEOUT_SECONDS = 1;

  /** Dependent stages of the application run on these threads, and may block. */
  private static final int COMPLETION_THREAD_COUNT = 32;

  private static final int JOB_THREAD_COUNT = 8;

  private final ClientConfig config;
  private final Environment environment;
  private final boolean ownsEnvironment;
  private final EventLoop loop;
  private final WorkerPool completionPool;
  private final Executor completionExecutor;
  private final TaskSubmitter submitter = new TaskSubmitter();
  private final WorkerPool jobPool;
  private final LoopStarvation starvation;
  private final PendingCalls pendingCalls = new PendingCalls();
  private final List<Runnable> tickHandlers = new ArrayList<>();
  private final List<Runnable> closeHandlers = new ArrayList<>();
  private final CompletableFuture<@Nullable Void> closeFuture = new CompletableFuture<>();
  private CompletableFuture<?> cleanupFuture = CompletableFuture.allOf();
  private @Nullable BurstExecutor executorToStart;
  private volatile boolean isClosed;
  private volatile boolean hasLostCall;
  private volatile boolean isRestarting;

  public ClientContext(ClientConfig config, Environment environment, boolean ownsEnvironment) {
    this.config = config;
    this.environment = environment;
    this.ownsEnvironment = ownsEnvironment;
    this.starvation = new LoopStarvation(environment.nanoTime());
    this.loop = environment.createEventLoop("revmirror-client");
    this.completionPool =
        environment.createWorkerPool("revmirror-completion", COMPLETION_THREAD_COUNT);
    // A supplied environment, such as the simulator, provides every thread.
    this.completionExecutor =
        ownsEnvironment
            ? new CompletionExecutor(completionPool, COMPLETION_THREAD_COUNT)
            : completionPool;
    this.jobPool = environment.createWorkerPool("revmirror-job", JOB_THREAD_COUNT);
    // A class whose initializer runs out of memory stays unusable, so these are initialized now.
    var _ = Failures.createClosedFailure();
  }

  /** Registers the handlers of one component, before {@link #start}. */
  public void addComponent(Runnable tickHandler, Runnable closeHandler) {
    tickHandlers.add(tickHandler);
    closeHandlers.addFirst(closeHandler);
  }

  public void start() {
    loop.execute(this::runTick);
  }

  public ClientConfig getConfig() {
    return config;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public boolean ownsEnvironment() {
    return ownsEnvironment;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /**
   * Throws unless the caller runs on the loop. Loop-confined classes call it at their entry points.
   */
  public void checkLoopThread() {
    loop.checkThread();
  }

  public long getNanoTime() {
    return environment.nanoTime();
  }

  public boolean hasPassed(long deadlineNanos) {
    return getNanoTime() - deadlineNanos >= 0;
  }

  /** See {@link LoopStarvation}. Thread-safe. */
  public boolean isLoopStarved() {
    return starvation.isStarved(getNanoTime());
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Returns whether an {@link OutOfMemoryError} may have left the loop's state inconsistent. */
  public boolean hasFailed() {
    return ownsEnvironment && (hasLostCall || environment.hasRunOutOfMemory());
  }

  /** Returns whether this context closes in order to be replaced. */
  public boolean isRestarting() {
    return isRestarting;
  }

  public RevmirrorException createClosedFailure() {
    return isRestarting
        ? Failures.fromCode(
            ErrorCode.UNAVAILABLE, "the client is restarting after an OutOfMemoryError")
        : Failures.createClosedFailure();
  }

  /** Calls {@code abort} if {@code future} outlasts {@code deadlineNanos} or this context. */
  public void enforceDeadline(
      CompletableFuture<?> future, long deadlineNanos, Consumer<RevmirrorException> abort) {
    if (!isClosed) {
      pendingCalls.addCall(future, deadlineNanos, abort);
    }
    if (isClosed && !future.isDone()) {
      abort.accept(createClosedFailure());
    }
  }

  /**
   * Runs a notification on the application's executor, but never on the loop. It is discarded if
   * the executor has not accepted it within {@link #NOTIFICATION_TIMEOUT_NANOS}.
   */
  public void dispatchTask(Runnable task, Consumer<RevmirrorException> onRejected) {
    long deadlineNanos = getNanoTime() + NOTIFICATION_TIMEOUT_NANOS;
    dispatchTask(config.executor(), task, () -> hasPassed(deadlineNanos), onRejected);
  }

  /**
   * Runs {@code task} on {@code executor}, but never on the loop. Does not block. Once {@code
   * isObsolete}, {@code onRejected} may run instead of {@code task}, or concurrently with it.
   */
  public void dispatchTask(
      Executor executor,
      Runnable task,
      BooleanSupplier isObsolete,
      Consumer<RevmirrorException> onRejected) {
    if (ownsEnvironment
        && !(executor instanceof UnboundedExecutor || executor instanceof WorkerPool)) {
      submitter.submitAction(
          () -> submitTask(executor, task, onRejected),
          isObsolete,
          reason -> reportRejection(onRejected, reason));
    } else if (executor instanceof BurstExecutor burstExecutor
        && !isClosed
        && loop.isInEventLoop()) {
      submitAfterTurn(burstExecutor, task);
    } else {
      submitTask(executor, task, onRejected);
    }
  }

  /**
   * Starts one thread for all tasks of this turn of the loop, such as the completions of a batch. A
   * thread that started at once would end each time that it has caught up with the loop.
   */
  private void submitAfterTurn(BurstExecutor executor, Runnable task) {
    executor.addTask(task);
    if (!executor.equals(executorToStart)) {
      executorToStart = executor;
      loop.execute(
          () -> {
            executorToStart = null;
            executor.startSpareThread();
          });
    }
  }

  private void submitTask(
      Executor executor, Runnable task, Consumer<RevmirrorException> onRejected) {
    try {
      executor.execute(
          () -> {
            if (loop.isInEventLoop() || submitter.isCurrentThread()) {
              completionExecutor.execute(task);
            } else {
              task.run();
            }
          });
    } catch (RuntimeException e) {
      reportRejection(onRejected, e.toString());
    }
  }

  private void reportRejection(Consumer<RevmirrorException> onRejected, String reason) {
    completionExecutor.execute(
        () ->
            onRejected.accept(
                Failures.fromCode(
                    ErrorCode.UNAVAILABLE, "the executor rejected a task: " + reason)));
  }

  /**
   * Returns the executor for the steps of bulk jobs. Their callers wait for those steps, perhaps on
   * every thread of the application's executor, unless it is unbounded like the default.
   */
  public Executor getJobExecutor() {
    return config.executor() instanceof UnboundedExecutor ? config.executor() : jobPool;
  }

  /** Returns a future that completes on {@link #getJobExecutor} after {@code delayNanos}. */
  public CompletableFuture<?> startDelay(long delayNanos) {
    return continueOnExecutor(
        getJobExecutor(),
        this.<Boolean>callOnLoop(timer -> loop.schedule(delayNanos, () -> timer.complete(true))),
        delayNanos + config.commitTimeoutNanos(),
        Function.identity());
  }

  /**
   * Passes a future to {@code operation} on the loop, and returns one that completes with it, or
   * fails if the client is closed. They must be distinct: any thread that joins a future may run
   * its callbacks, and those of {@code operation} belong to the loop.
   */
  public <T extends @Nullable Object> CompletableFuture<T> callOnLoop(
      Consumer<CompletableFuture<T>> operation) {
    return callOnLoop(loop, operation);
  }

  /** Enters the loop through {@code loopQueue}, whose owner must drain it in a close handler. */
  public synchronized <T extends @Nullable Object> CompletableFuture<T> callOnLoop(
      Executor loopQueue, Consumer<CompletableFuture<T>> operation) {
    if (isClosed) {
      return CompletableFuture.failedFuture(createClosedFailure());
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      pendingCalls.addCall(result, getNanoTime() + NO_TIMEOUT_NANOS, result::completeExceptionally);
      loopQueue.execute(
          () -> {
            CompletableFuture<T> confined = new CompletableFuture<>();
            Futures.forwardOutcome(confined, result);
            operation.accept(confined);
          });
    } catch (OutOfMemoryError e) {
      hasLostCall = true;
      throw e;
    }
    return result;
  }

  /**
   * Like {@code thenApplyAsync}, except that a failure also leaves the event loop, and that the
   * result fails unless {@code continuation} starts within {@code timeoutNanos}.
   */
  public <T extends @Nullable Object, R extends @Nullable Object>
      CompletableFuture<R> continueOnExecutor(
          CompletableFuture<T> future, long timeoutNanos, Function<T, R> continuation) {
    return continueOnExecutor(config.executor(), future, timeoutNanos, continuation);
  }

  /** Runs {@code continuation} on {@code executor} instead of the application's. */
  public <T extends @Nullable Object, R extends @Nullable Object>
      CompletableFuture<R> continueOnExecutor(
          Executor executor,
          CompletableFuture<T> future,
          long timeoutNanos,
          Function<T, R> continuation) {
    CompletableFuture<R> result = new CompletableFuture<>();
    AtomicBoolean isClaimed = new AtomicBoolean();
    Consumer<RevmirrorException> abort =
        cause ->
            runExclusively(
                isClaimed,
                () ->
                    result.completeExceptionally(
                        new CompletionException(
                            future.isCompletedExceptionally() ? future.exceptionNow() : cause)));
    Runnable step =
        () -> runExclusively(isClaimed, () -> applyContinuation(future, continuation, result));
    enforceDeadline(result, getNanoTime() + timeoutNanos, abort);
    Futures.addCallback(future, (_, _) -> dispatchTask(executor, step, result::isDone, abort));
    return result;
  }

  /** The claim is released, so that a later abort completes a future if {@code action} throws. */
  private static void runExclusively(AtomicBoolean isClaimed, Runnable action) {
    if (isClaimed.compareAndSet(false, true)) {
      try {
        action.run();
      } finally {
        isClaimed.set(false);
      }
    }
  }

  private static <T extends @Nullable Object, R extends @Nullable Object> void applyContinuation(
      CompletableFuture<T> future, Function<T, R> continuation, CompletableFuture<R> result) {
    if (!result.isDone()) {
      try {
        result.complete(continuation.apply(future.join()));
      } catch (Throwable e) {
        result.completeExceptionally(new CompletionException(Futures.unwrapFailure(e)));
      }
    }
  }

  public void close() {
    beginClose().join();
    closeEnvironment();
  }

  /** Stops a context that {@linkplain #hasFailed has failed}. Repeat the call if it throws. */
  public void closeAfterFailure() {
    synchronized (this) {
      isRestarting = isRestarting || !isClosed;
    }
    try {
      beginClose().get(CLEANUP_TIMEOUT_SECONDS, SECONDS);
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      // The cleanup may wait for a lost task. What it would free is left to the garbage collector.
    }
    closeEnvironment();
    pendingCalls.abortAllCalls(this::createClosedFailure, Runnable::run);
    closeFuture.complete(null);
  }

  /** Keeps the loop running until {@code cleanup} has ended. Called by a close handler. */
  public void deferCloseUntil(CompletableFuture<?> cleanup) {
    cleanupFuture = CompletableFuture.allOf(cleanupFuture, cleanup);
  }

  /** Closes the components. The future completes on the loop, before the threads have ended. */
  public synchronized CompletableFuture<@Nullable Void> beginClose() {
    if (!isClosed) {
      isClosed = true;
      loop.execute(this::closeComponents);
    }
    return closeFuture;
  }

  private void closeComponents() {
    try {
      closeHandlers.forEach(Runnable::run);
    } finally {
      pendingCalls.abortAllCalls(this::createClosedFailure, completionExecutor);
      if (ownsEnvironment) {
        // close() waits only for the pool, so it repeats the aborts that virtual threads claim.
        pendingCalls.abortAllCalls(this::createClosedFailure, completionPool);
      }
      Futures.addCallback(
          cleanupFuture,
          (_, _) -> {
            loop.close();
            // An owned environment closes this pool after the submitter, which still adds tasks.
            if (!ownsEnvironment) {
              completionPool.close();
            }
            jobPool.close();
            closeFuture.complete(null);
          });
    }
  }

  private void closeEnvironment() {
    if (ownsEnvironment) {
      submitter.close();
      environment.close();
    }
  }

  private void runTick() {
    if (!isClosed) {
      loop.schedule(TICK_NANOS, this::runTick);
      starvation.recordTick(getNanoTime());
      pendingCalls.abortOverdueCalls(getNanoTime(), completionExecutor);
      submitter.discardObsoleteSubmissions();
      tickHandlers.forEach(Runnable::run);
    }
  }
}
