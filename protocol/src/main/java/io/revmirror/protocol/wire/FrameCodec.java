package io.revmirror.protocol.wire;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.Limits;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.MessageType;
import io.revmirror.protocol.WireVersion;

/**
 * Encodes and decodes frames.
 *
 * <pre>
 * frame = bodyBytes:i32 body
 * body  = typeId:u8 requestId:varint fields
 * </pre>
 */
public final class FrameCodec {
  /** The size of the length prefix. */
  public static final int PREFIX_BYTES = Integer.BYTES;

  /** The largest body: a commit of the highest configurable size, with its reads or its batch. */
  public static final int MAX_BODY_BYTES = 4 * Limits.MAX_COMMIT_BYTES;

  /** The largest body of the first frame that a listener reads from a connection. */
  public static final int MAX_HELLO_BODY_BYTES = 4 << 10;

  /** Enough for the largest commit. A one-byte element decodes to an object of 20 bytes or more. */
  static final int MAX_LIST_ELEMENTS = 1_200_000;

  private FrameCodec() {}

  /**
   * Appends one frame, with the fields that {@code version} has. If it throws, {@code writer} is
   * unchanged.
   *
   * @throws FrameTooLargeException if the body exceeds {@link #MAX_BODY_BYTES}
   */
  public static void writeFrame(
      ByteWriter writer, long requestId, Message message, WireVersion version) {
    int frameOffset = writer.getSize();
    try {
      writer.writeInt(0).writeByte(MessageRegistry.getTypeId(message)).writeVarLong(requestId);
      message.writeTo(writer, version);
      int bodyBytes = writer.getSize() - frameOffset - PREFIX_BYTES;
      if (bodyBytes > MAX_BODY_BYTES) {
        throw new FrameTooLargeException(message, bodyBytes);
      }
      writer.setInt(frameOffset, bodyBytes);
    } catch (RuntimeException | Error e) {
      writer.truncateTo(frameOffset);
      throw e;
    }
  }

  /**
   * Decodes a frame from {@code reader}, which holds exactly its body. The result shares no memory
   * with the reader.
   *
   * @throws MalformedDataException if the body is not a valid message
   */
  public static Frame readBody(ByteReader reader, WireVersion version) {
    MessageType<?> type = MessageRegistry.getType(reader.readByte());
    long requestId = reader.readVarLong();
    reader.limitListElements(MAX_LIST_ELEMENTS);
    try {
      Message message = type.decoder().apply(reader, version);
      reader.requireEnd();
      return new Frame(requestId, message);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(
          "invalid " + type.messageClass().getSimpleName() + ": " + e.getMessage(), e);
    }
  }
}
