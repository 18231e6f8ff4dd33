package io.revmirror.protocol.admin;

import io.revmirror.protocol.MessageType;
import java.util.List;

/** The message table of this package: type ids 120 to 159. */
public final class AdminMessages {
  public static final List<MessageType<?>> TYPES =
      List.of(
          new MessageType<>(120, StatusRequest.class, reader -> new StatusRequest()),
          new MessageType<>(121, NodeStatus.class, NodeStatus::readFrom),
          new MessageType<>(122, CheckpointRequest.class, CheckpointRequest::readFrom),
          new MessageType<>(123, VerifyRequest.class, reader -> new VerifyRequest()),
          new MessageType<>(124, VerifyReply.class, VerifyReply::readFrom),
          new MessageType<>(125, AddMemberRequest.class, AddMemberRequest::readFrom),
          new MessageType<>(126, RemoveMemberRequest.class, RemoveMemberRequest::readFrom),
          new MessageType<>(
              127, TransferLeadershipRequest.class, TransferLeadershipRequest::readFrom),
          new MessageType<>(128, SafeToStopRequest.class, SafeToStopRequest::readFrom),
          new MessageType<>(129, VouchRequest.class, VouchRequest::readFrom),
          new MessageType<>(135, RevocationRequest.class, RevocationRequest::readFrom));

  private AdminMessages() {}
}
