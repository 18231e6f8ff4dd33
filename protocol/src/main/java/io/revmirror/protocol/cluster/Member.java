package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.WireVersion;

/** A node of the cluster. */
public record Member(int id, Endpoint endpoint, Kind kind) {
  /** What a member may do. Constants may only be appended. */
  public enum Kind {
    /** Does not vote until it is promoted. */
    LEARNER,
    VOTER,
    /** Serves streams, snapshots and reads, and never votes. */
    REPLICA
  }

  /** Creates a voter or a learner. */
  public Member(int id, Endpoint endpoint, boolean voter) {
    this(id, endpoint, voter ? Kind.VOTER : Kind.LEARNER);
  }

  public boolean voter() {
    return kind == Kind.VOTER;
  }

  public boolean isReplica() {
    return kind == Kind.REPLICA;
  }

  public static Member readFrom(ByteReader reader) {
    return new Member(
        reader.readVarInt(), Endpoint.readFrom(reader), reader.readEnum(Kind.values()));
  }

  public void writeTo(ByteWriter writer) {
    writeTo(writer, WireVersion.CURRENT);
  }

  /** 0.5.0 reads the kind as the boolean {@code voter}, and takes a replica for a learner. */
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer.writeVarInt(id);
    endpoint.writeTo(writer);
    writer.writeEnum(isReplica() && !version.isAtLeast(WireVersion.V0_6_0) ? Kind.LEARNER : kind);
  }
}
