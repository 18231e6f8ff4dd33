package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.Member;

/**
 * Asks the leader to add a replica, or a learner and, if {@code member} is a voter, to promote it
 * once caught up.
 */
public record AddMemberRequest(Member member) implements AdminRequest, VersionedMessage {
  public static AddMemberRequest readFrom(ByteReader reader) {
    return new AddMemberRequest(Member.readFrom(reader));
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    if (member.isReplica() && !version.isAtLeast(WireVersion.V0_6_0)) {
      throw new IllegalArgumentException(
          "replicas need every node to run 0.6.0; finish the upgrade before adding node "
              + member.id());
    }
    member.writeTo(writer, version);
  }
}
