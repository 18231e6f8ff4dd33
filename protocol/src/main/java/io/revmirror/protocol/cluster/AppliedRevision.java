package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.read.CountReply;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.GetReply;
import io.revmirror.protocol.read.MultiGetReply;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.read.ScanReply;
import io.revmirror.protocol.stream.FetchReply;

/**
 * Pushed to a client ahead of a reply, from 0.7.0 on. The reply reflects no commit after {@code
 * revision}, which is committed. So a process that passes the reply to its application knows the
 * revision that its later reads must include (P5).
 */
public record AppliedRevision(long revision) implements Message {
  /**
   * Returns whether a node announces its revision ahead of {@code reply}. Only the first reply and
   * the frequent ones that have a revision of their own are exempt, so a new type is covered.
   */
  public static boolean isRequiredBefore(Message reply) {
    return switch (reply) {
      case Committed _, ProbeReply _, GetReply _, MultiGetReply _, ScanReply _, CountReply _ ->
          false;
      case FetchReply _, DelayProbe _, ForwardedPayload _, Welcome _ -> false;
      case Failure failure -> failure.code().reflectsStoreState();
      default -> true;
    };
  }

  public static AppliedRevision readFrom(ByteReader reader) {
    return new AppliedRevision(reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
  }
}
