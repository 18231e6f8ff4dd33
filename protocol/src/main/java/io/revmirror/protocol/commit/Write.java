package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.JsonIncrement;
import io.revmirror.engine.extract.JsonUpdates;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.protocol.WireVersion;
import org.jspecify.annotations.Nullable;

/** One operation of a commit. */
public sealed interface Write {
  static Write readFrom(ByteReader reader, WireVersion version) {
    int tag = reader.readByte();
    return switch (tag) {
      case Put.TAG ->
          new Put(reader.readBytes(), reader.readBytes(), !version.isAtLeast(WireVersion.V0_7_0));
      case Delete.TAG -> new Delete(reader.readBytes());
      case Increment.TAG ->
          new Increment(reader.readBytes(), reader.readString(), reader.readLong());
      case CreateIndex.TAG -> new CreateIndex(IndexSpec.readFrom(reader));
      case CreateIndex.EXPIRING_TAG -> new CreateIndex(IndexSpec.readExpiringFrom(reader));
      case DropIndex.TAG -> new DropIndex(reader.readString());
      case DeleteAbsentKeys.TAG -> new DeleteAbsentKeys(KeyRange.readFrom(reader));
      case PutPrefixEntry.TAG -> new PutPrefixEntry(PrefixEntry.readFrom(reader));
      case Patch.TAG -> new Patch(reader.readBytes(), reader.readBytes());
      case AddToSet.TAG ->
          new AddToSet(reader.readBytes(), reader.readString(), reader.readBytes());
      case RemoveFromSet.TAG ->
          new RemoveFromSet(reader.readBytes(), reader.readString(), reader.readBytes());
      default -> throw new MalformedDataException("unknown write tag " + tag);
    };
  }

  void writeTo(ByteWriter writer);

  /**
   * Creates or replaces a row.
   *
   * @param mayDropMarkers whether its sender is older than the markers of implied members. It is
   *     not encoded.
   */
  record Put(byte[] key, byte[] value, boolean mayDropMarkers) implements Write {
    private static final int TAG = 0;

    public Put(byte[] key, byte[] value) {
      this(key, value, false);
    }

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

  /**
   * Derives the value of a row from its value at the commit's own revision, so it reads nothing.
   */
  sealed interface Update extends Write {
    byte[] key();

    /** Returns about the size of its arguments apart from the key. */
    int getOperandBytes();

    /**
     * Returns the new value. Null stands for an absent row.
     *
     * @throws InvalidValueException if the update does not apply to {@code value}
     */
    byte @Nullable [] applyTo(byte @Nullable [] value);

    /** Returns false if it leaves the entries of every row in {@code index} unchanged. */
    boolean mayChangeEntries(IndexSpec index);
  }

  /** An update of the member at a JSON Pointer. */
  sealed interface MemberUpdate extends Update {
    String pointer();

    @Override
    default boolean mayChangeEntries(IndexSpec index) {
      return JsonIncrement.mayChangeEntries(pointer(), index);
    }
  }

  /** Adds {@code delta} to the integer at the JSON Pointer {@code pointer} in a row. */
  record Increment(byte[] key, String pointer, long delta) implements MemberUpdate {
    private static final int TAG = 2;

    @Override
    public int getOperandBytes() {
      return pointer.length();
    }

    @Override
    public byte[] applyTo(byte @Nullable [] value) {
      return JsonIncrement.addToField(key, value, pointer, delta);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBytes(key).writeString(pointer).writeLong(delta);
    }
  }

  /** Applies a JSON Merge Patch, from V0_6_0 on. */
  record Patch(byte[] key, byte[] patch) implements Update {
    private static final int TAG = 7;

    @Override
    public int getOperandBytes() {
      return patch.length;
    }

    @Override
    public byte[] applyTo(byte @Nullable [] value) {
      return JsonUpdates.applyPatch(key, value, patch);
    }

    /** Even a member that it does not name is removed, if its parent is no object. */
    @Override
    public boolean mayChangeEntries(IndexSpec index) {
      return true;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBytes(key).writeBytes(patch);
    }
  }

  /** Appends the JSON value {@code element} to an array that lacks it, from V0_6_0 on. */
  record AddToSet(byte[] key, String pointer, byte[] element) implements MemberUpdate {
    private static final int TAG = 8;

    @Override
    public int getOperandBytes() {
      return pointer.length() + element.length;
    }

    @Override
    public byte[] applyTo(byte @Nullable [] value) {
      return JsonUpdates.addToSet(key, value, pointer, element);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBytes(key).writeString(pointer).writeBytes(element);
    }
  }

  /** Removes the JSON value {@code element} from an array, from V0_6_0 on. */
  record RemoveFromSet(byte[] key, String pointer, byte[] element) implements MemberUpdate {
    private static final int TAG = 9;

    @Override
    public int getOperandBytes() {
      return pointer.length() + element.length;
    }

    @Override
    public byte @Nullable [] applyTo(byte @Nullable [] value) {
      return JsonUpdates.removeFromSet(key, value, pointer, element);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBytes(key).writeString(pointer).writeBytes(element);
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
