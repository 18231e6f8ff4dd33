package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.cluster.Member;

/**
 * Asks the leader to add a learner and, if {@code member} is a voter, to promote it once caught up.
 */
public record AddMemberRequest(Member member) implements AdminRequest {
  public static AddMemberRequest readFrom(ByteReader reader) {
    return new AddMemberRequest(Member.readFrom(reader));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    member.writeTo(writer);
  }
}
