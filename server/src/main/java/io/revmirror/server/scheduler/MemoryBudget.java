package io.revmirror.server.scheduler;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares buffer memory between clients with a dynamic threshold: a client may hold as much as is
 * still free. One client can thus fill half of the budget, two a third each, and a newcomer finds
 * room. Thread-safe.
 */
public final class MemoryBudget {
  private final long capacityBytes;
  private final AtomicLong totalBytes = new AtomicLong();
  private final Map<Long, Long> bytesByClientId = new ConcurrentHashMap<>();

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getClientBytes(long clientId) {
    return bytesByClientId.getOrDefault(clientId, 0L);
  }

  public boolean isWithinShare(long clientId) {
    return getClientBytes(clientId) <= capacityBytes - totalBytes.get();
  }

  /** Charges {@code byteCount}, or releases it if negative, and returns what the client holds. */
  public long addBytes(long clientId, long byteCount) {
    totalBytes.addAndGet(byteCount);
    Long clientBytes =
        bytesByClientId.compute(
            clientId,
            (_, previous) -> {
              long sum = byteCount + (previous == null ? 0 : previous);
              return sum == 0 ? null : sum;
            });
    return clientBytes == null ? 0 : clientBytes;
  }
}
