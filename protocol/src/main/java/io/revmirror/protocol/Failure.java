package io.revmirror.protocol;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** The reply to a request that failed. {@code message} is for people; programs use {@code code}. */
public record Failure(ErrorCode code, String message) implements Message {
  public static Failure readFrom(ByteReader reader) {
    return new Failure(reader.readEnum(ErrorCode.values()), reader.readString());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeEnum(code).writeString(message);
  }
}
