package io.revmirror.testkit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;

/** One direction of a TCP connection: packets arrive in order, retransmitted while blocked. */
final class PacketStream {
  private static final long RETRANSMISSION_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);
  private static final long LOSS_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private record Packet(long sentNanos, long arrivalNanos, boolean isLost, Runnable onArrival) {}

  private final Machine source;
  private final Machine target;
  private final Scheduler scheduler;
  private final Deque<Packet> packets = new ArrayDeque<>();
  private boolean scheduled;
  private long transmittedNanos;

  PacketStream(Machine source, Machine target) {
    this.source = source;
    this.target = target;
    this.scheduler = source.scheduler;
  }

  /** Charges the payload of the next packet to the bandwidth of the link. */
  void addBytes(int byteCount) {
    transmittedNanos = source.network.reserveBandwidth(source, target, byteCount);
  }

  void sendPacket(Runnable onArrival) {
    long nowNanos = scheduler.getNowNanos();
    // The frames of one task share a segment.
    boolean startsSegment = packets.isEmpty() || packets.getLast().sentNanos() < nowNanos;
    packets.add(
        new Packet(
            nowNanos,
            Math.max(nowNanos, transmittedNanos) + source.network.drawLatencyNanos(source, target),
            startsSegment && source.network.drawLoss(source, target),
            onArrival));
    if (!scheduled) {
      scheduleDelivery();
    }
  }

  /** Loses none, some or all of the newest undelivered packets. */
  void dropRandomSuffix() {
    for (int count = scheduler.getRandom().nextInt(packets.size() + 1); count > 0; count--) {
      packets.removeLast();
    }
  }

  private void scheduleDelivery() {
    scheduled = !packets.isEmpty();
    if (scheduled) {
      scheduler.schedule(
          packets.getFirst().arrivalNanos() - scheduler.getNowNanos(), this::deliverPacket);
    }
  }

  /** TCP repairs a loss one round trip after a later segment has arrived, or after a timeout. */
  private boolean isRetransmitted(Packet lost) {
    long nowNanos = scheduler.getNowNanos();
    long roundTripNanos = 2 * (lost.arrivalNanos() - lost.sentNanos());
    return nowNanos >= lost.arrivalNanos() + RETRANSMISSION_TIMEOUT_NANOS
        || packets.stream()
            .anyMatch(
                later ->
                    later.sentNanos() > lost.sentNanos()
                        && nowNanos >= later.arrivalNanos() + roundTripNanos);
  }

  private void deliverPacket() {
    if (packets.isEmpty()) {
      scheduled = false;
    } else if (packets.getFirst().isLost() && !isRetransmitted(packets.getFirst())) {
      scheduler.schedule(LOSS_CHECK_INTERVAL_NANOS, this::deliverPacket);
    } else if (source.network.canDeliver(source, target)) {
      packets.remove().onArrival().run();
      scheduleDelivery();
    } else {
      scheduler.schedule(scheduler.drawNanos(100, 1500), this::deliverPacket);
    }
  }
}
