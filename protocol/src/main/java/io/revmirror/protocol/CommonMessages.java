package io.revmirror.protocol;

import java.util.List;

/** The replies that any request may get: type ids 1 to 9. */
public final class CommonMessages {
  public static final List<MessageType<?>> TYPES =
      List.of(
          new MessageType<>(1, Failure.class, Failure::readFrom),
          new MessageType<>(2, Success.class, reader -> new Success()));

  private CommonMessages() {}
}
