package io.revmirror.server.scheduler;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Shares buffer memory between clients with a dynamic threshold: a client may hold as much as is
 * still free. One client can thus fill half of the budget, two a third each, and a newcomer finds
 * room. Before a client is refused, responses that have been unread for 2 s are canceled, oldest
 * first. Thread-safe.
 */
public final class MemoryBudget {
  public static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final LongSupplier capacity;
  private final LongSupplier nanoClock;
  private final AtomicLong totalBytes = new AtomicLong();
  private final Map<Long, Long> bytesByClientId = new ConcurrentHashMap<>();
  private final SequencedSet<UnsentResponse> unsentResponses = new LinkedHashSet<>();

  public MemoryBudget(long capacityBytes, LongSupplier nanoClock) {
    this(() -> capacityBytes, nanoClock);
  }

  /** {@code capacity} gives the current number of bytes, on any thread. */
  public MemoryBudget(LongSupplier capacity, LongSupplier nanoClock) {
    this.capacity = capacity;
    this.nanoClock = nanoClock;
  }

  public long getClientBytes(long clientId) {
    return bytesByClientId.getOrDefault(clientId, 0L);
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

  /**
   * Returns whether the client is within its share, and {@code byteCount} takes at most half of the
   * free memory, so that large charges leave room for other clients.
   */
  public boolean tryMakeRoom(long clientId, long byteCount) {
    while (Math.max(getClientBytes(clientId), 2 * byteCount) > getFreeBytes()) {
      if (!cancelStalledResponse()) {
        return false;
      }
    }
    return true;
  }

  /** Charges {@code byteCount} if {@link #tryMakeRoom} allows it. */
  public synchronized boolean tryReserveBytes(long clientId, long byteCount) {
    boolean hasRoom = tryMakeRoom(clientId, byteCount);
    if (hasRoom) {
      addBytes(clientId, byteCount);
    }
    return hasRoom;
  }

  public long getCapacityBytes() {
    return capacity.getAsLong();
  }

  /** Returns a negative number if the charges exceed the capacity. */
  public long getFreeBytes() {
    return getCapacityBytes() - totalBytes.get();
  }

  public boolean isExhausted() {
    return totalBytes.get() >= getCapacityBytes();
  }

  /**
   * Registers a charged response that its client has yet to receive. No callback may block.
   *
   * @param releaseBytes releases the charge. It runs once, on any thread.
   * @param cancelCall discards the response, on any thread
   * @param isBeingRead whether the client has recently received bytes of that call
   */
  public synchronized UnsentResponse addResponse(
      long clientId, Runnable releaseBytes, Runnable cancelCall, BooleanSupplier isBeingRead) {
    unsentResponses.add(new UnsentResponse(clientId, releaseBytes, cancelCall, isBeingRead));
    return unsentResponses.getLast();
  }

  /** Does nothing if {@code response} has been canceled. */
  public synchronized void releaseResponse(UnsentResponse response) {
    if (unsentResponses.remove(response)) {
      response.releaseBytes.run();
    }
  }

  /**
   * For a client that cannot be refused: cancels its own oldest responses too, stalled or not, but
   * keeps an eighth of the capacity however much the others hold.
   */
  public void makeRoom(long clientId) {
    boolean hasCanceled = true;
    while (hasCanceled
        && !tryMakeRoom(clientId, 0)
        && getClientBytes(clientId) > getCapacityBytes() / 8) {
      hasCanceled = cancelOldestResponse(clientId);
    }
  }

  private synchronized boolean cancelOldestResponse(long clientId) {
    Optional<UnsentResponse> oldest =
        unsentResponses.stream().filter(response -> response.clientId == clientId).findFirst();
    oldest.ifPresent(this::cancelResponse);
    return oldest.isPresent();
  }

  private synchronized boolean cancelStalledResponse() {
    long nowNanos = nanoClock.getAsLong();
    for (UnsentResponse response : unsentResponses) {
      if (nowNanos - response.sendNanos < STALL_TIMEOUT_NANOS) {
        return false;
      }
      if (!response.isBeingRead.getAsBoolean()) {
        cancelResponse(response);
        return true;
      }
    }
    return false;
  }

  private void cancelResponse(UnsentResponse response) {
    releaseResponse(response);
    response.cancelCall.run();
  }

  /** The handle for {@link #releaseResponse}. */
  public final class UnsentResponse {
    private final long sendNanos = nanoClock.getAsLong();
    private final long clientId;
    private final Runnable releaseBytes;
    private final Runnable cancelCall;

    private final BooleanSupplier isBeingRead;

    private UnsentResponse(
        long clientId, Runnable releaseBytes, Runnable cancelCall, BooleanSupplier isBeingRead) {
      this.isBeingRead = isBeingRead;
      this.clientId = clientId;
      this.releaseBytes = releaseBytes;
      this.cancelCall = cancelCall;
    }
  }
}
