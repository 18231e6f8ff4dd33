package io.revmirror.etcd.watch;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the unsent responses of all watch streams together. Thread-safe.
 *
 * <p>Events count once, however many streams hold them. No sender waits: above the bound, the
 * streams with the oldest unsent responses are evicted.
 */
final class SendBudget {
  /** One unsent response. */
  static final class Charge {
    private final Runnable evictStream;
    private final long exclusiveBytes;
    private final @Nullable SharedEvents shared;

    private Charge(Runnable evictStream, long exclusiveBytes, @Nullable SharedEvents shared) {
      this.evictStream = evictStream;
      this.exclusiveBytes = exclusiveBytes;
      this.shared = shared;
    }

    /** Returns the copy of the events that was charged, which is the one to send. */
    EncodedEvents getEvents() {
      return requireNonNull(shared).events;
    }
  }

  private static final class SharedEvents {
    private final EncodedEvents events;
    private int referenceCount;

    private SharedEvents(EncodedEvents events) {
      this.events = events;
    }

    private long getRetainedBytes() {
      return events.getByteCount() + events.selection().ordinals().size() / Byte.SIZE;
    }
  }

  private final long maxBytes;
  private final SequencedSet<Charge> charges = new LinkedHashSet<>();
  private final Map<EncodedEvents.Selection, SharedEvents> eventsBySelection = new HashMap<>();
  private long chargedBytes;

  SendBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the events of {@code selection} if a stream still holds them. */
  synchronized @Nullable EncodedEvents findEvents(EncodedEvents.Selection selection) {
    SharedEvents shared = eventsBySelection.get(selection);
    return shared == null ? null : shared.events;
  }

  /**
   * Charges a response until {@link #releaseCharge}.
   *
   * @param evictStream discards the stream's responses. It may run repeatedly, on any thread, and
   *     must not block.
   * @param exclusiveBytes the memory of the response without its events
   */
  synchronized Charge chargeResponse(
      Runnable evictStream, long exclusiveBytes, @Nullable EncodedEvents events) {
    SharedEvents shared =
        events == null
            ? null
            : eventsBySelection.computeIfAbsent(events.selection(), _ -> new SharedEvents(events));
    if (shared != null && shared.referenceCount++ == 0) {
      chargedBytes += shared.getRetainedBytes();
    }
    chargedBytes += exclusiveBytes;
    while (chargedBytes > maxBytes && !charges.isEmpty()) {
      Charge oldest = charges.getFirst();
      releaseCharge(oldest);
      oldest.evictStream.run();
    }
    Charge charge = new Charge(evictStream, exclusiveBytes, shared);
    charges.add(charge);
    return charge;
  }

  /** Does nothing if an eviction has released {@code charge}. */
  synchronized void releaseCharge(Charge charge) {
    if (!charges.remove(charge)) {
      return;
    }
    chargedBytes -= charge.exclusiveBytes;
    SharedEvents shared = charge.shared;
    if (shared != null && --shared.referenceCount == 0) {
      eventsBySelection.remove(shared.events.selection());
      chargedBytes -= shared.getRetainedBytes();
    }
  }
}
