package io.revmirror.protocol.propagation;

import io.revmirror.protocol.MessageType;
import java.util.List;

/** The message table of this package: type ids 170 to 179. */
public final class PropagationMessages {
  public static final List<MessageType<?>> TYPES =
      List.of(
          new MessageType<>(170, IssuersRequest.class, IssuersRequest::readFrom),
          new MessageType<>(171, IssuersReply.class, IssuersReply::readFrom),
          new MessageType<>(172, PropagationRequest.class, PropagationRequest::readFrom),
          new MessageType<>(173, PropagationReply.class, PropagationReply::readFrom),
          new MessageType<>(174, FloorRequest.class, FloorRequest::readFrom),
          new MessageType<>(175, FloorReport.class, FloorReport::readFrom));

  private PropagationMessages() {}
}
