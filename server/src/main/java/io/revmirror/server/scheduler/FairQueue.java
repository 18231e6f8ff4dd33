package io.revmirror.server.scheduler;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Shares a resource between clients by cost, with deficit round robin. An item is charged after it
 * has run, so its cost need not be known in advance. Not thread-safe.
 */
final class FairQueue<T> {
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final Map<Long, Flow<T>> flowsByClientId = new LinkedHashMap<>();
  private final ArrayDeque<Flow<T>> rotation = new ArrayDeque<>();
  private final long quantumNanos;

  /** Creates a queue in which each flow may use {@code quantumNanos} of cost in a round. */
  FairQueue(long quantumNanos) {
    this.quantumNanos = quantumNanos;
  }

  Flow<T> getFlow(long clientId, long nowNanos) {
    Flow<T> flow = flowsByClientId.computeIfAbsent(clientId, _ -> new Flow<>());
    flow.markUsed(nowNanos);
    return flow;
  }

  /** Returns the flows of all recently active clients. */
  Collection<Flow<T>> getFlows() {
    return flowsByClientId.values();
  }

  void addItem(long clientId, T item, long nowNanos) {
    Flow<T> flow = getFlow(clientId, nowNanos);
    flow.addItem(item, nowNanos);
    addToRotation(flow);
  }

  /** Returns the flow whose first item runs next, or null if all are empty or suspended. */
  @Nullable Flow<T> selectFlow() {
    for (Flow<T> flow = rotation.peek(); flow != null; flow = rotation.peek()) {
      if (flow.isEmpty() || flow.isSuspended) {
        rotation.remove().isInRotation = false;
      } else if (flow.deficitNanos > 0) {
        return flow;
      } else {
        flow.deficitNanos = rotation.size() == 1 ? quantumNanos : flow.deficitNanos + quantumNanos;
        rotation.add(rotation.remove());
      }
    }
    return null;
  }

  void resumeFlow(Flow<T> flow) {
    flow.isSuspended = false;
    addToRotation(flow);
  }

  void removeIdleFlows(long nowNanos) {
    getFlows().removeIf(flow -> flow.getIdleNanos(nowNanos) > IDLE_TIMEOUT_NANOS);
  }

  private void addToRotation(Flow<T> flow) {
    if (!flow.isInRotation) {
      flow.isInRotation = true;
      rotation.add(flow);
    }
  }
}
