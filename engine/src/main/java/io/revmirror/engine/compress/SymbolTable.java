package io.revmirror.engine.compress;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.memory.NativeMemory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Maps 12-bit codes to symbols. Codes below 256 stand for that byte, so any value can be coded.
 * Immutable once its last symbol has been added.
 *
 * <p>Codes are packed from the lowest bit of each byte up. The last symbol may extend beyond the
 * value, whose length is stored separately.
 */
public final class SymbolTable {
  static final int CODE_BITS = 12;
  static final int CODE_COUNT = 1 << CODE_BITS;
  static final int CODE_MASK = CODE_COUNT - 1;
  static final int LITERAL_COUNT = 256;

  /** The bytes that one symbol occupies in {@link #words}, and that decoding it writes. */
  static final int ENTRY_BYTES = 2 * Long.BYTES;

  public static final int DECODING_PADDING_BYTES = 4 * ENTRY_BYTES;

  static final VarHandle ARRAY_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;

  /** For each code, the two words of its symbol. The last byte holds the length. */
  private final long[] words = new long[2 * CODE_COUNT];

  /** The lengths again, in a sixteenth of the cache lines. An unused code has length 0. */
  private final byte[] lengths = new byte[CODE_COUNT];

  private int symbolCount;

  SymbolTable() {
    for (int literal = 0; literal < LITERAL_COUNT; literal++) {
      addSymbol(new Symbol(literal, 0, 1));
    }
  }

  /** Reads the symbols from code 256 on. */
  static SymbolTable readFrom(ByteReader reader) {
    SymbolTable table = new SymbolTable();
    reader.readList(CODE_COUNT - LITERAL_COUNT, Symbol::readFrom).forEach(table::addSymbol);
    return table;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(symbolCount - LITERAL_COUNT);
    for (int code = LITERAL_COUNT; code < symbolCount; code++) {
      getSymbol(code).writeTo(writer);
    }
  }

  /** Returns the total length of the symbols of the codes from {@code start} to {@code end}. */
  int countSymbolBytes(byte[] codes, int start, int end) {
    byte[] symbolLengths = lengths;
    int total = 0;
    int position = start;
    for (; position <= end - Long.BYTES; position += 4 * CODE_BITS / Byte.SIZE) {
      long bits = (long) ARRAY_LONG.get(codes, position);
      total +=
          symbolLengths[(int) bits & CODE_MASK]
              + symbolLengths[(int) (bits >>> CODE_BITS) & CODE_MASK]
              + symbolLengths[(int) (bits >>> (2 * CODE_BITS)) & CODE_MASK]
              + symbolLengths[(int) (bits >>> (3 * CODE_BITS)) & CODE_MASK];
    }
    for (int bitIndex = 0;
        bitIndex + CODE_BITS <= (end - position) * Byte.SIZE;
        bitIndex += CODE_BITS) {
      int index = position + (bitIndex >>> 3);
      int bits = (codes[index] & 0xFF) | codes[index + 1] << Byte.SIZE;
      total += symbolLengths[(bits >>> (bitIndex & 7)) & CODE_MASK];
    }
    return total;
  }

  /**
   * Decodes the codes at {@code address} to {@code length} bytes of {@code target}, and overwrites
   * up to {@link #DECODING_PADDING_BYTES} more. It reads up to seven bytes after the codes.
   */
  void decodeValue(long address, byte[] target, int offset, int length) {
    int end = offset + length;
    long codeAddress = address;
    for (int position = offset; position < end; codeAddress += 4 * CODE_BITS / Byte.SIZE) {
      long codes = NativeMemory.getLittleEndianLong(codeAddress);
      position = putSymbol((int) codes, target, position);
      position = putSymbol((int) (codes >>> CODE_BITS), target, position);
      position = putSymbol((int) (codes >>> (2 * CODE_BITS)), target, position);
      position = putSymbol((int) (codes >>> (3 * CODE_BITS)), target, position);
    }
  }

  void addSymbol(Symbol symbol) {
    words[2 * symbolCount] = symbol.lowWord();
    words[2 * symbolCount + 1] = symbol.highWord() | ((long) symbol.length() << LENGTH_SHIFT);
    lengths[symbolCount++] = (byte) symbol.length();
  }

  int getSymbolCount() {
    return symbolCount;
  }

  Symbol getSymbol(int code) {
    return new Symbol(
        words[2 * code], words[2 * code + 1] & ((1L << LENGTH_SHIFT) - 1), getLength(code));
  }

  int getLength(int code) {
    return (int) (words[2 * code + 1] >>> LENGTH_SHIFT);
  }

  /** Returns whether the 16 bytes of {@code lowWord} and {@code highWord} start with the symbol. */
  boolean isPrefix(int code, long lowWord, long highWord) {
    int lowBits = Long.numberOfTrailingZeros(lowWord ^ words[2 * code]);
    int highBits = Long.numberOfTrailingZeros(highWord ^ words[2 * code + 1]);
    return lowBits + (lowBits / Long.SIZE) * highBits >= getLength(code) * Byte.SIZE;
  }

  /** Writes the whole entry of the low bits of {@code code}, and returns where its symbol ends. */
  private int putSymbol(int code, byte[] target, int position) {
    long[] entries = words;
    int index = 2 * code;
    // Masking with the length lets the compiler omit the bounds checks.
    long highWord = entries[(index + 1) & (entries.length - 1)];
    ARRAY_LONG.set(target, position + Long.BYTES, highWord);
    ARRAY_LONG.set(target, position, entries[index & (entries.length - 1)]);
    return position + (int) (highWord >>> LENGTH_SHIFT);
  }
}
