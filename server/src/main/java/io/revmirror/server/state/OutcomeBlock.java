package io.revmirror.server.state;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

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

  /** Decodes one entry at a time. */
  private static final class Cursor {
    final ByteReader reader;
    int remainingCount;
    long sequence;
    long value;

    /** The last value other than 0, to which the next one is relative. */
    long baseValue;

    Cursor(ByteReader reader, int count) {
      this.reader = reader;
      this.remainingCount = count;
    }

    boolean moveToNext() {
      if (remainingCount == 0) {
        return false;
      }
      remainingCount--;
      long header = reader.readVarLong();
      sequence += (header & 1) == 0 ? 1 : reader.readVarLong();
      long code = header >>> 1;
      if (code != ZERO_CODE) {
        baseValue =
            code == ABSOLUTE_CODE ? reader.readVarLong() : baseValue + code - FIRST_DELTA_CODE;
      }
      value = code == ZERO_CODE ? 0 : baseValue;
      return true;
    }
  }

  /** The state of a cursor at an entry, which ends at {@code endOffset}. */
  private record Bookmark(int entryCount, int endOffset, long sequence, long baseValue) {}

  /** Room for an inserted entry, and for the two that are encoded relative to it. */
  private static final int INSERTION_BYTES = 63;

  private static final int ZERO_CODE = 0;
  private static final int ABSOLUTE_CODE = 1;
  private static final int FIRST_DELTA_CODE = 2;

  private final ByteWriter encoded;
  private int size;
  private long lastSequence;
  private long lastValue;

  /** The last insertion. The next one usually follows it, as a queue that was overtaken drains. */
  private @Nullable Bookmark bookmark;

  OutcomeBlock(int capacityBytes) {
    encoded = new ByteWriter(capacityBytes);
  }

  /** Visits {@code count} entries, and returns false if {@code visitor} did. */
  static boolean readEntries(ByteReader reader, int count, Visitor visitor) {
    for (Cursor cursor = new Cursor(reader, count); cursor.moveToNext(); ) {
      if (!visitor.visitEntry(cursor.sequence, cursor.value)) {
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

  /** Returns the value of {@code sequence}, or {@link OutcomeTable#ABSENT}. */
  long findValue(long sequence) {
    Cursor cursor = openCursorBefore(sequence);
    while (cursor.moveToNext()) {
      if (cursor.sequence >= sequence) {
        return cursor.sequence == sequence ? cursor.value : OutcomeTable.ABSENT;
      }
    }
    return OutcomeTable.ABSENT;
  }

  /** Returns a copy with the entry of {@code sequence}, which must not exceed the last one. */
  OutcomeBlock withEntry(long sequence, long value) {
    Cursor cursor = openCursorBefore(sequence);
    int prefixBytes = cursor.reader.getPosition();
    long prefixSequence = cursor.sequence;
    long prefixValue = cursor.baseValue;
    while (cursor.moveToNext() && cursor.sequence < sequence) {
      prefixBytes = cursor.reader.getPosition();
      prefixSequence = cursor.sequence;
      prefixValue = cursor.baseValue;
    }
    OutcomeBlock copy = new OutcomeBlock(encoded.getSize() + INSERTION_BYTES);
    copy.encoded.writeRaw(encoded.getBuffer(), 0, prefixBytes);
    copy.size = size - cursor.remainingCount - 1;
    copy.lastSequence = prefixSequence;
    copy.lastValue = prefixValue;
    copy.appendEntry(sequence, value);
    copy.bookmark = new Bookmark(copy.size, copy.encoded.getSize(), sequence, copy.lastValue);
    if (cursor.sequence > sequence) {
      copy.appendEntry(cursor.sequence, cursor.value);
    }
    copyRemainingEntries(cursor, copy);
    return copy;
  }

  /** Returns a copy of the entries above {@code sequence}. */
  OutcomeBlock copyEntriesAfter(long sequence) {
    OutcomeBlock copy = new OutcomeBlock(encoded.getSize());
    for (Cursor cursor = openCursorBefore(sequence); cursor.moveToNext(); ) {
      if (cursor.sequence > sequence) {
        copy.appendEntry(cursor.sequence, cursor.value);
        copyRemainingEntries(cursor, copy);
        break;
      }
    }
    return copy;
  }

  /**
   * Appends the entries after {@code cursor} to {@code target}, which ends at the cursor's
   * sequence. Once both have the same base value too, the encoded bytes are the same.
   */
  private void copyRemainingEntries(Cursor cursor, OutcomeBlock target) {
    while (target.lastValue != cursor.baseValue) {
      if (!cursor.moveToNext()) {
        return;
      }
      target.appendEntry(cursor.sequence, cursor.value);
    }
    target.encoded.writeRaw(
        encoded.getBuffer(), cursor.reader.getPosition(), cursor.reader.getRemaining());
    target.size += cursor.remainingCount;
    target.lastSequence = lastSequence;
    target.lastValue = lastValue;
  }

  /** Returns a cursor that has passed no entry from {@code sequence} on. */
  private Cursor openCursorBefore(long sequence) {
    Cursor cursor = new Cursor(new ByteReader(encoded.getBuffer(), 0, encoded.getSize()), size);
    if (bookmark != null && bookmark.sequence() < sequence) {
      cursor.reader.skipBytes(bookmark.endOffset());
      cursor.remainingCount -= bookmark.entryCount();
      cursor.sequence = bookmark.sequence();
      cursor.baseValue = bookmark.baseValue();
    }
    return cursor;
  }
}
