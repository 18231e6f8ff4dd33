package io.revmirror.server.state;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * Entries in ascending order of sequence, each encoded relative to the previous one. Consecutive
 * commits of a busy client take one byte each, and no entry takes more than 21.
 *
 * <pre>
 * entry  = header:varint [sequenceDelta:varint] [value:varint]
 * header = 2 * code + (1 if sequenceDelta is not 1)
 * code   = 0 for the value 0 | 1 if the value follows | 2 + the increase over the last other value
 * </pre>
 */
final class OutcomeBlock {
  /** Receives entries until it returns false. */
  interface Visitor {
    boolean visitEntry(long sequence, long value);
  }

  private static final int ZERO_CODE = 0;
  private static final int ABSOLUTE_CODE = 1;
  private static final int FIRST_DELTA_CODE = 2;

  private final ByteWriter encoded;
  private int size;
  private long lastSequence;
  private long lastValue;

  OutcomeBlock(int capacityBytes) {
    encoded = new ByteWriter(capacityBytes);
  }

  /** Visits {@code count} entries, and returns false if {@code visitor} did. */
  static boolean readEntries(ByteReader reader, int count, Visitor visitor) {
    long sequence = 0;
    long value = 0;
    for (int index = 0; index < count; index++) {
      long header = reader.readVarLong();
      sequence += (header & 1) == 0 ? 1 : reader.readVarLong();
      long code = header >>> 1;
      if (code != ZERO_CODE) {
        value = code == ABSOLUTE_CODE ? reader.readVarLong() : value + code - FIRST_DELTA_CODE;
      }
      if (!visitor.visitEntry(sequence, code == ZERO_CODE ? 0 : value)) {
        return false;
      }
    }
    return true;
  }

  /** Writes the count and the entries. */
  void writeTo(ByteWriter writer) {
    writer.writeVarInt(size).writeRaw(encoded.getBuffer(), 0, encoded.getSize());
  }

  /** Returns a copy without spare capacity. */
  OutcomeBlock createCopy() {
    OutcomeBlock copy = new OutcomeBlock(encoded.getSize());
    copy.encoded.writeRaw(encoded.getBuffer(), 0, encoded.getSize());
    copy.size = size;
    copy.lastSequence = lastSequence;
    copy.lastValue = lastValue;
    return copy;
  }

  int getSize() {
    return size;
  }

  int getEncodedBytes() {
    return encoded.getSize();
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Adds an entry above the last sequence. Returns true, so that it can be a {@link Visitor}. */
  boolean appendEntry(long sequence, long value) {
    long delta = value - lastValue;
    boolean isSmallIncrease = delta >= 0 && delta <= Integer.MAX_VALUE;
    long code = value == 0 ? ZERO_CODE : isSmallIncrease ? FIRST_DELTA_CODE + delta : ABSOLUTE_CODE;
    boolean hasGap = sequence != lastSequence + 1;
    encoded.writeVarLong(2 * code + (hasGap ? 1 : 0));
    if (hasGap) {
      encoded.writeVarLong(sequence - lastSequence);
    }
    if (code == ABSOLUTE_CODE) {
      encoded.writeVarLong(value);
    }
    size++;
    lastSequence = sequence;
    lastValue = value == 0 ? lastValue : value;
    return true;
  }

  /** Returns false if {@code visitor} did. */
  boolean visitEntries(Visitor visitor) {
    return readEntries(new ByteReader(encoded.getBuffer(), 0, encoded.getSize()), size, visitor);
  }
}
