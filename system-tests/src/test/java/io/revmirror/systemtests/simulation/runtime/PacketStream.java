package io.revmirror.systemtests.simulation.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/** One direction of a TCP connection: packets arrive in order, retransmitted while blocked. */
final class PacketStream {
  private record Packet(long arrivalNanos, Runnable onArrival) {}

  private final Machine source;
  private final Machine target;
  private final Scheduler scheduler;
  private final Deque<Packet> packets = new ArrayDeque<>();
  private boolean scheduled;

  PacketStream(Machine source, Machine target) {
    this.source = source;
    this.target = target;
    this.scheduler = source.scheduler;
  }

  void sendPacket(Runnable onArrival) {
    packets.add(
        new Packet(
            scheduler.getNowNanos() + source.network.drawLatencyNanos(source, target), onArrival));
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

  private void deliverPacket() {
    if (packets.isEmpty()) {
      scheduled = false;
    } else if (source.network.canDeliver(source, target)) {
      packets.remove().onArrival().run();
      scheduleDelivery();
    } else {
      scheduler.schedule(scheduler.drawNanos(100, 1500), this::deliverPacket);
    }
  }
}
