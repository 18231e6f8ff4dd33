package io.revmirror.bench.system;

import java.util.ArrayDeque;
import java.util.Deque;

/** Closes resources in reverse order, also when the JVM exits on a signal. Thread-safe. */
public final class ResourceStack implements AutoCloseable {
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  public ResourceStack() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "bench-cleanup"));
  }

  public synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception failure) {
        System.err.println("cleanup failed: " + failure);
      }
    }
  }
}
