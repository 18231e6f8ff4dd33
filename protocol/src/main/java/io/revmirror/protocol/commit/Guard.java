package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.KeyRange;

/** A condition that the leader evaluates at the revision of the commit itself. */
public sealed interface Guard {
  static Guard readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case ModRevisionEquals.TAG -> new ModRevisionEquals(reader.readBytes(), reader.readVarLong());
      case KeyAbsent.TAG -> new KeyAbsent(reader.readBytes());
      case IndexCountAtMost.TAG ->
          new IndexCountAtMost(
              reader.readVarInt(), KeyRange.readFrom(reader), reader.readVarLong());
      case IndexCountAtLeast.TAG ->
          new IndexCountAtLeast(
              reader.readVarInt(), KeyRange.readFrom(reader), reader.readVarLong());
      case ValueEquals.TAG ->
          new ValueEquals(reader.readBytes(), reader.readString(), reader.readBytes());
      default -> throw new MalformedDataException("unknown guard tag " + tag);
    };
  }

  void writeTo(ByteWriter writer);

  /** A guard on a single row. */
  sealed interface OnRow extends Guard {
    byte[] key();
  }

  /** The row exists and was last written at {@code modRevision}. */
  record ModRevisionEquals(byte[] key, long modRevision) implements OnRow {
    private static final int TAG = 0;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBytes(key).writeVarLong(modRevision);
    }
  }

  /** The row does not exist. */
  record KeyAbsent(byte[] key) implements OnRow {
    private static final int TAG = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBytes(key);
    }
  }

  /** The row exists, and has the JSON value {@code expected} at a pointer. From V0_6_0 on. */
  record ValueEquals(byte[] key, String pointer, byte[] expected) implements OnRow {
    private static final int TAG = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBytes(key).writeString(pointer).writeBytes(expected);
    }
  }

  /** The range of index positions has at most {@code count} members. */
  record IndexCountAtMost(int indexId, KeyRange range, long count) implements Guard {
    private static final int TAG = 2;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarInt(indexId);
      range.writeTo(writer);
      writer.writeVarLong(count);
    }
  }

  /** The range of index positions has at least {@code count} members. */
  record IndexCountAtLeast(int indexId, KeyRange range, long count) implements Guard {
    private static final int TAG = 3;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarInt(indexId);
      range.writeTo(writer);
      writer.writeVarLong(count);
    }
  }
}
