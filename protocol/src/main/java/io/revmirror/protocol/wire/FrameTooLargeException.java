package io.revmirror.protocol.wire;

import io.revmirror.protocol.Message;

/** Thrown to the sender of a message that no receiver would accept. */
public final class FrameTooLargeException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  FrameTooLargeException(Message message, int bodyBytes) {
    super(
        "%s takes %d bytes, above the frame limit of %d bytes"
            .formatted(message.getClass().getSimpleName(), bodyBytes, FrameCodec.MAX_BODY_BYTES));
  }
}
