package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The first request on every connection. The reply is {@link Welcome} or a failure.
 *
 * @param clusterId the expected cluster, or null if the sender does not know it yet
 * @param nodeId the sending node, or 0 for a client
 */
public record Hello(int version, Kind kind, @Nullable UUID clusterId, int nodeId, String clientName)
    implements Message {
  /** The version of connections from clients. A node accepts each {@link WireVersion}. */
  public static final int PROTOCOL_VERSION = 4;

  /**
   * The version of connections between store nodes. A node also accepts earlier ones until the
   * cluster has been upgraded.
   */
  public static final int PEER_PROTOCOL_VERSION = 5;

  /** The version of connections between mirrors. */
  public static final int MIRROR_PROTOCOL_VERSION = 1;

  /** The purpose of a connection. */
  public enum Kind {
    /** Requests to a store node. */
    CLIENT,
    /** Raft traffic between store nodes. */
    PEER,
    /** Snapshot chunk requests to another mirror. */
    MIRROR
  }

  public static Hello forClient(@Nullable UUID clusterId, String clientName) {
    return new Hello(PROTOCOL_VERSION, Kind.CLIENT, clusterId, 0, clientName);
  }

  public static Hello forPeer(UUID clusterId, int nodeId) {
    return new Hello(PEER_PROTOCOL_VERSION, Kind.PEER, clusterId, nodeId, "node-" + nodeId);
  }

  /** Returns the current version of connections of this kind. */
  public int getCurrentVersion() {
    return switch (kind) {
      case CLIENT -> PROTOCOL_VERSION;
      case PEER -> PEER_PROTOCOL_VERSION;
      case MIRROR -> MIRROR_PROTOCOL_VERSION;
    };
  }

  /** Returns the release that has {@link #version}, or null if it is not supported. */
  public @Nullable WireVersion findWireVersion() {
    for (WireVersion candidate : WireVersion.values()) {
      if (withWireVersion(candidate).version == version) {
        return candidate;
      }
    }
    return null;
  }

  public Hello withWireVersion(WireVersion wireVersion) {
    int age =
        switch (wireVersion) {
          case V0_3_0 -> 2;
          case V0_4_0 -> 1;
          case V0_5_0 -> 0;
        };
    return new Hello(getCurrentVersion() - age, kind, clusterId, nodeId, clientName);
  }

  public static Hello readFrom(ByteReader reader) {
    return new Hello(
        reader.readVarInt(),
        reader.readEnum(Kind.values()),
        reader.readBoolean() ? reader.readUuid() : null,
        reader.readVarInt(),
        reader.readString());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(version).writeEnum(kind).writeBoolean(clusterId != null);
    if (clusterId != null) {
      writer.writeUuid(clusterId);
    }
    writer.writeVarInt(nodeId).writeString(clientName);
  }
}
