package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.PrefixEntry;

/** One operation of a commit. */
public sealed interface Write {
  static Write readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Put.TAG -> new Put(reader.readBytes(), reader.readBytes());
      case Delete.TAG -> new Delete(reader.readBytes());
      case Increment.TAG ->
          new Increment(reader.readBytes(), reader.readString(), reader.readLong());
      case CreateIndex.TAG -> new CreateIndex(IndexSpec.readFrom(reader));
      case CreateIndex.EXPIRING_TAG -> new CreateIndex(IndexSpec.readExpiringFrom(reader));
      case DropIndex.TAG -> new DropIndex(reader.readString());
      case DeleteAbsentKeys.TAG -> new DeleteAbsentKeys(KeyRange.readFrom(reader));
      case PutPrefixEntry.TAG -> new PutPrefixEntry(PrefixEntry.readFrom(reader));
      default -> throw new MalformedDataException("unknown write tag " + tag);
    };
  }

  void writeTo(ByteWriter writer);

  /** Creates or replaces a row. */
  record Put(byte[] key, byte[] value) implements Write {
    private static final int TAG = 0;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBytes(key).writeBytes(value);
    }
  }

  /** Deletes a row, or records that the key was deleted while absent. */
  record Delete(byte[] key) implements Write {
    private static final int TAG = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBytes(key);
    }
  }

  /** Records a delete of every key in {@code range} that has no row. No row changes. */
  record DeleteAbsentKeys(KeyRange range) implements Write {
    private static final int TAG = 5;

    /** Returns the key that this counts as a write of, for conflicts. No row can have it. */
    public static byte[] getConflictKey() {
      return new byte[0];
    }

    @Override
    public void writeTo(ByteWriter writer) {
      range.writeTo(writer.writeByte(TAG));
    }
  }

  /** Adds {@code delta} to the integer at the JSON Pointer {@code pointer} in a row. */
  record Increment(byte[] key, String pointer, long delta) implements Write {
    private static final int TAG = 2;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBytes(key).writeString(pointer).writeLong(delta);
    }
  }

  /** Defines an index and starts its backfill. */
  record CreateIndex(IndexSpec spec) implements Write {
    private static final int TAG = 3;

    /** From V0_6_0 on. */
    private static final int EXPIRING_TAG = 16;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(spec.expiring() ? EXPIRING_TAG : TAG);
      spec.writeTo(writer);
    }
  }

  /** Removes an index and its entries. */
  record DropIndex(String name) implements Write {
    private static final int TAG = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeString(name);
    }
  }

  /**
   * Declares or drops a keyspace or a schema, from V0_6_0 on. The leader derives the stored entry
   * from {@code entry}.
   */
  record PutPrefixEntry(PrefixEntry entry) implements Write {
    private static final int TAG = 6;

    @Override
    public void writeTo(ByteWriter writer) {
      entry.writeTo(writer.writeByte(TAG));
    }
  }
}
