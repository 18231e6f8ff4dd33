package io.revmirror.protocol.cluster;

import io.revmirror.protocol.MessageType;
import java.util.List;

/** The message table of this package: type ids 10 to 29. */
public final class ClusterMessages {
  public static final List<MessageType<?>> TYPES =
      List.of(
          new MessageType<>(10, Hello.class, Hello::readFrom),
          new MessageType<>(11, Welcome.class, Welcome::readFrom),
          new MessageType<>(12, Topology.class, Topology::readFrom),
          new MessageType<>(13, RaftPayload.class, RaftPayload::readFrom),
          new MessageType<>(14, PeerHeartbeat.class, PeerHeartbeat::readFrom),
          new MessageType<>(15, ForwardedPayload.class, ForwardedPayload::readFrom),
          new MessageType<>(16, PeerState.class, PeerState::readFrom),
          new MessageType<>(17, QuotaStatus.class, QuotaStatus::readFrom),
          new MessageType<>(18, PeerPing.class, PeerPing::readFrom),
          new MessageType<>(19, PeerPong.class, _ -> new PeerPong()),
          new MessageType<>(25, RevokedIdentities.class, RevokedIdentities::readFrom));

  private ClusterMessages() {}
}
