package io.revmirror.server.service;

import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.security.Identity;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The open client connections of a node. Thread-safe. */
public final class ClientRegistry {

  private final Map<Long, ClientConnection> clientsById = new ConcurrentSkipListMap<>();
  private final Map<Integer, Identity> peerIdentitiesById = new ConcurrentSkipListMap<>();
  private final AtomicLong lastClientId = new AtomicLong();
  private final WindowAllocator windowAllocator = new WindowAllocator();

  /** Sends the current topology to every client. */
  public void pushTopology() {
    clientsById.values().forEach(ClientConnection::pushTopology);
  }

  /** Returns the clients that have sent a probe, by name. */
  public List<MirrorStatus> getMirrorStatuses() {
    return clientsById.values().stream()
        .flatMap(client -> Stream.ofNullable(client.getMirrorStatus()))
        .sorted(Comparator.comparing(MirrorStatus::name))
        .toList();
  }

  void recordPeerIdentity(int peerId, Identity identity) {
    peerIdentitiesById.put(peerId, identity);
  }

  /** Returns whether a member of {@code topology} last connected as {@code identityName}. */
  boolean isPeerName(String identityName, Topology topology) {
    return topology.members().stream()
        .flatMap(member -> Stream.ofNullable(peerIdentitiesById.get(member.id())))
        .anyMatch(identity -> identity.matchesAnyName(identityName::equals));
  }

  int getConnectionCount() {
    return clientsById.size();
  }

  ClientConnection registerClient(StoreService store, Connection accepted, String clientName) {
    Connection connection =
        new HistoryAnnouncingConnection(
            accepted, store.getRaft()::getHistory, store.getFeed()::getRevision);
    long clientId = lastClientId.incrementAndGet();
    ClientConnection client =
        new ClientConnection(
            store,
            connection,
            clientId,
            clientName,
            new InFlightRequests(
                connection, clientId, store.getMemoryBudget(), store.getAuditLog()),
            new WindowAdvertiser(connection, clientId, windowAllocator));
    clientsById.put(clientId, client);
    return client;
  }

  void removeClient(long clientId) {
    clientsById.remove(clientId);
  }
}
