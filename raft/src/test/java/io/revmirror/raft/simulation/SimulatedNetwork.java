package io.revmirror.raft.simulation;

import io.revmirror.raft.message.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Delivers messages after 1 ms, unless a filter or the fault rate says otherwise. */
public final class SimulatedNetwork {
  /** A message in transit. */
  public record Packet(int senderId, int recipientId, RaftMessage message) {
    public boolean involves(int id) {
      return senderId == id || recipientId == id;
    }
  }

  private final Cluster cluster;
  private final List<Packet> heldPackets = new ArrayList<>();
  private Predicate<Packet> dropFilter = packet -> false;
  private Predicate<Packet> holdFilter = packet -> false;
  private Consumer<Packet> observer = packet -> {};
  private double faultRate;

  SimulatedNetwork(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Sets the probability of each of loss, duplication and a delay of up to 4 s. */
  void setFaultRate(double newFaultRate) {
    faultRate = newFaultRate;
  }

  /** Drops the matching packets from now on, in place of any earlier drop filter. */
  public void dropPackets(Predicate<Packet> filter) {
    dropFilter = filter;
  }

  /** Holds the matching packets from now on, and releases held packets that do not match. */
  public void holdPackets(Predicate<Packet> filter) {
    holdFilter = filter;
    takeHeldPackets().forEach(this::send);
  }

  public List<Packet> takeHeldPackets() {
    List<Packet> packets = List.copyOf(heldPackets);
    heldPackets.clear();
    return packets;
  }

  public void isolateNode(int id) {
    dropPackets(packet -> packet.involves(id));
  }

  public void clearFilters() {
    dropPackets(packet -> false);
    holdPackets(packet -> false);
  }

  void setObserver(Consumer<Packet> newObserver) {
    observer = newObserver;
  }

  void send(Packet packet) {
    observer.accept(packet);
    if (holdFilter.test(packet)) {
      heldPackets.add(packet);
    } else if (!dropFilter.test(packet) && !drawFault()) {
      deliverPacket(packet);
      if (drawFault()) {
        deliverPacket(packet);
      }
    }
  }

  /** Delivers {@code packet} regardless of the filters. */
  public void deliverPacket(Packet packet) {
    long delayMillis = drawFault() ? cluster.drawDelayMillis(12) : 1;
    cluster.scheduler.schedule(
        delayMillis, () -> cluster.getNode(packet.recipientId()).receive(packet));
  }

  private boolean drawFault() {
    return cluster.random.nextDouble() < faultRate;
  }
}
