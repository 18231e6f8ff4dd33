package io.revmirror.testkit;

import io.revmirror.engine.disk.Disk;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Network;
import io.revmirror.protocol.runtime.WorkerPool;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** The environment of one process. Once it has terminated, none of its code runs again. */
public final class SimulatedProcess implements Environment {
  private static final int PROCESSOR_COUNT = 8;

  final Machine machine;
  final Scheduler scheduler;
  final ProcessSockets sockets = new ProcessSockets(this);
  UnaryOperator<Message> sendInterceptor = UnaryOperator.identity();
  boolean allowsDirectCalls;
  private final Map<String, SimulatedWorkerPool> poolsByName = new HashMap<>();
  private boolean alive = true;
  private long pausedUntilNanos;
  private long workersStalledUntilNanos;
  private Runnable afterEachTask = () -> {};

  SimulatedProcess(Machine machine) {
    this.machine = machine;
    this.scheduler = machine.scheduler;
  }

  public boolean isAlive() {
    return alive;
  }

  public String getHost() {
    return machine.getHost();
  }

  /** Stops every thread while the clock advances, as SIGSTOP or a machine suspend does. */
  public void pauseFor(long durationNanos) {
    pausedUntilNanos = Math.max(pausedUntilNanos, scheduler.getNowNanos() + durationNanos);
  }

  /** Stops the worker threads, as a disk that does not answer does. */
  public void stallWorkersFor(long durationNanos) {
    workersStalledUntilNanos =
        Math.max(workersStalledUntilNanos, scheduler.getNowNanos() + durationNanos);
  }

  /** Stops every thread permanently. The connections stay open. */
  public void pauseForever() {
    pauseFor(Long.MAX_VALUE / 4);
  }

  /** Sets whether the newest worker pool named {@code poolName} starts no further task. */
  public void setPoolPaused(String poolName, boolean isPaused) {
    poolsByName.get(poolName).setPaused(isPaused);
  }

  /** Replaces each message that this process sends with the result of {@code interceptor}. */
  public void setSendInterceptor(UnaryOperator<Message> interceptor) {
    sendInterceptor = interceptor;
  }

  /** Lets the test call loop-confined code of this process between two events. */
  public void allowDirectCalls() {
    allowsDirectCalls = true;
  }

  public void setAfterEachTask(Runnable action) {
    afterEachTask = action;
  }

  @Override
  public long nanoTime() {
    return machine.getUptimeNanos();
  }

  @Override
  public long currentTimeMillis() {
    return machine.getWallClockMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return scheduler.getRandom();
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return new SimulatedEventLoop(this);
  }

  @Override
  public int getProcessorCount() {
    return PROCESSOR_COUNT;
  }

  @Override
  public WorkerPool createWorkerPool(String name, int threadCount) {
    SimulatedWorkerPool pool = new SimulatedWorkerPool(this, threadCount);
    poolsByName.put(name, pool);
    return pool;
  }

  @Override
  public Network getNetwork() {
    return sockets;
  }

  @Override
  public Disk getDisk() {
    return machine.getDisk();
  }

  @Override
  public void close() {
    terminate();
  }

  void terminate() {
    alive = false;
    sockets.closeConnections(connection -> true);
  }

  long getRemainingPauseNanos() {
    return pausedUntilNanos - scheduler.getNowNanos();
  }

  long getRemainingWorkerStallNanos() {
    return Math.max(pausedUntilNanos, workersStalledUntilNanos) - scheduler.getNowNanos();
  }

  /** Runs {@code task}. An exception from it, which production would only log, fails the run. */
  void runTask(Runnable task) {
    SimulationLog.findCurrent().ifPresent(log -> log.setHost(getHost()));
    task.run();
    afterEachTask.run();
  }
}
