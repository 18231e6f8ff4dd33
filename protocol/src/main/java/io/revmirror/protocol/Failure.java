package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** The reply to a request that failed. {@code message} is for people; programs use {@code code}. */
public record Failure(ErrorCode code, String message) implements Message {
  public static Failure readFrom(ByteReader reader) {
    ErrorCode code = reader.readEnum(ErrorCode.values());
    String message = reader.readString();
    // Version 0.3.0 sends QUOTA_EXCEEDED as LIMIT_EXCEEDED, followed by the exact code.
    return new Failure(reader.hasRemaining() ? reader.readEnum(ErrorCode.values()) : code, message);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeEnum(code).writeString(message);
  }
}
