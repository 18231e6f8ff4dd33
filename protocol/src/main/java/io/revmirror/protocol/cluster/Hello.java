package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The first request on every connection. The reply is {@link Welcome} or a failure. Its fields
 * never change, because every release must decode it to refuse {@code version}.
 *
 * @param clusterId the expected cluster, or null if the sender does not know it yet
 * @param nodeId the sending node, or 0 for a client
 */
public record Hello(int version, Kind kind, @Nullable UUID clusterId, int nodeId, String clientName)
    implements Message {
  /** The version of connections from clients. A node accepts each {@link WireVersion}. */
  public static final int PROTOCOL_VERSION = 6;

  /**
   * The version of connections between store nodes. A node also accepts the previous one until the
   * cluster has been upgraded.
   */
  public static final int PEER_PROTOCOL_VERSION = 7;

  /** The version of connections between mirrors, whose messages are those of 0.5.0. */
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

  /** Returns the release that has {@link #version}, or null if it is not supported. */
  public @Nullable WireVersion findWireVersion() {
    for (WireVersion candidate : WireVersion.values()) {
      if (getProtocolVersion(candidate) == version) {
        return candidate;
      }
    }
    return null;
  }

  public Hello withWireVersion(WireVersion wireVersion) {
    return new Hello(getProtocolVersion(wireVersion), kind, clusterId, nodeId, clientName);
  }

  /** Names the release that introduced {@link #version} for connections to a node. */
  public String describeRelease() {
    List<String> releases =
        kind == Kind.PEER
            ? List.of("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0")
            : List.of("0.1.0 or 0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0");
    return version >= 1 && version <= releases.size()
        ? "release " + releases.get(version - 1)
        : "an unknown release";
  }

  /** Returns whether {@link #version} belongs to a release after this one. */
  public boolean isNewer() {
    return version > getProtocolVersion(WireVersion.CURRENT);
  }

  private int getProtocolVersion(WireVersion wireVersion) {
    int age =
        switch (wireVersion) {
          case V0_5_0 -> 2;
          case V0_6_0 -> 1;
          case V0_7_0 -> 0;
        };
    return switch (kind) {
      case CLIENT -> PROTOCOL_VERSION - age;
      case PEER -> PEER_PROTOCOL_VERSION - age;
      case MIRROR -> MIRROR_PROTOCOL_VERSION;
    };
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
