package io.revmirror.server.storage;

import io.revmirror.engine.disk.Disk;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Network;
import io.revmirror.protocol.runtime.WorkerPool;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** One process on a {@link TestScheduler}. */
final class TestEnvironment implements Environment {
  private final TestScheduler scheduler;
  private final Network network;
  private final Disk disk;
  private final Map<String, TestScheduler.TaskQueue> queuesByName = new HashMap<>();

  TestEnvironment(TestScheduler scheduler, Network network, Disk disk) {
    this.scheduler = scheduler;
    this.network = network;
    this.disk = disk;
  }

  TestScheduler.TaskQueue getQueue(String name) {
    return queuesByName.computeIfAbsent(name, _ -> scheduler.createQueue());
  }

  @Override
  public long nanoTime() {
    return scheduler.getNowNanos();
  }

  @Override
  public long currentTimeMillis() {
    return 1 + scheduler.getNowNanos() / 1_000_000;
  }

  @Override
  public RandomGenerator getRandom() {
    return scheduler.getRandom();
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return getQueue(name);
  }

  @Override
  public WorkerPool createWorkerPool(String name, int threadCount) {
    return getQueue(name);
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public Disk getDisk() {
    return disk;
  }

  /** Stops every thread at once. The process's connections fall silent. */
  @Override
  public void close() {
    queuesByName.values().forEach(queue -> queue.setPaused(true));
  }
}
