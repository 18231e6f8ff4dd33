package io.revmirror.engine.compress;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import java.util.Arrays;

/** A string of 1 to {@link #MAX_BYTES} bytes in two little-endian words, padded with zeros. */
record Symbol(long lowWord, long highWord, int length) implements Comparable<Symbol> {
  static final int MAX_BYTES = 15;

  /** Reads a symbol that is not a literal. */
  static Symbol readFrom(ByteReader reader) {
    int length = reader.readVarInt();
    if (length < 2 || length > MAX_BYTES) {
      throw new MalformedDataException(
          "a symbol has " + length + " bytes, expected 2 to " + MAX_BYTES);
    }
    byte[] bytes = Arrays.copyOf(reader.readRaw(length), SymbolTable.ENTRY_BYTES);
    return new Symbol(
        (long) SymbolTable.ARRAY_LONG.get(bytes, 0),
        (long) SymbolTable.ARRAY_LONG.get(bytes, Long.BYTES),
        length);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(length);
    for (int index = 0; index < length; index++) {
      writer.writeByte(
          (int) ((index < Long.BYTES ? lowWord : highWord) >>> (index * Byte.SIZE)) & 0xFF);
    }
  }

  /** Returns this symbol followed by {@code next}, truncated to {@link #MAX_BYTES}. */
  Symbol append(Symbol next) {
    int shift = length * Byte.SIZE;
    int total = Math.min(MAX_BYTES, length + next.length);
    long low = lowWord;
    long high = highWord;
    if (length < Long.BYTES) {
      low |= next.lowWord << shift;
      high = (next.lowWord >>> -shift) | (next.highWord << shift);
    } else {
      high |= next.lowWord << (shift - Long.SIZE);
    }
    return new Symbol(low, high & getByteMask(total - Long.BYTES), total);
  }

  /** Returns the mask of the low {@code byteCount} bytes of a word, for any {@code byteCount}. */
  static long getByteMask(int byteCount) {
    return byteCount >= Long.BYTES ? -1 : (1L << (Math.max(0, byteCount) * Byte.SIZE)) - 1;
  }

  @Override
  public int compareTo(Symbol other) {
    if (length != other.length) {
      return Integer.compare(length, other.length);
    }
    return lowWord != other.lowWord
        ? Long.compare(lowWord, other.lowWord)
        : Long.compare(highWord, other.highWord);
  }

  // The generated methods need method handles, which are slow until they are compiled.
  @Override
  public boolean equals(Object other) {
    return other instanceof Symbol symbol && compareTo(symbol) == 0;
  }

  @Override
  public int hashCode() {
    return (int) (((lowWord + 31 * highWord + length) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
  }
}
