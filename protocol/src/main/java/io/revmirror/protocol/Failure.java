package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** The reply to a request that failed. {@code message} is for people; programs use {@code code}. */
public record Failure(ErrorCode code, String message) implements Message {
  public static Failure readFrom(ByteReader reader) {
    ErrorCode code = reader.readEnum(ErrorCode.values());
    String message = reader.readString();
    return new Failure(reader.hasRemaining() ? reader.readEnum(ErrorCode.values()) : code, message);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeEnum(getPreviousVersionCode()).writeString(message);
  }

  @Override
  public void writeExtensionTo(ByteWriter writer) {
    if (code != getPreviousVersionCode()) {
      writer.writeEnum(code);
    }
  }

  /** Returns the nearest code that 0.2.0 can decode. */
  private ErrorCode getPreviousVersionCode() {
    return code == ErrorCode.QUOTA_EXCEEDED ? ErrorCode.LIMIT_EXCEEDED : code;
  }
}
