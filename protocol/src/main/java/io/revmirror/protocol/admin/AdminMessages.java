package io.revmirror.protocol.admin;

import io.revmirror.protocol.MessageType;
import java.util.List;

/** The message table of this package: type ids 120 to 159. */
public final class AdminMessages {
  public static final List<MessageType<?>> TYPES = List.of();

  private AdminMessages() {}
}
