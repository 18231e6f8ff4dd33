package io.revmirror.client.internal.codec.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A position in a JSON document, with readers for a subset of RFC 8259.
 *
 * <p>Other input marks the document as declined and moves to its end, where every further read
 * returns a meaningless value at once. An exception would cost more than Jackson's whole decoding.
 */
final class JsonInput {
  static final int MAX_TOKEN_BYTES = 256;
  static final int MAX_SKIPPED_DEPTH = 16;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int MAX_LONG_DIGITS = 19;
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
  private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
  private static final Literal NULL = Literal.of("null");
  private static final Literal TRUE = Literal.of("true");
  private static final Literal FALSE = Literal.of("false");

  private static final byte[] UUID_SHAPE =
      "\"00000000-0000-0000-0000-000000000000\"".getBytes(UTF_8);

  /** Maps each lowercase hexadecimal digit to '0', and any other byte to itself. */
  private static final byte[] SHAPES = new byte[256];

  static {
    for (int value = 0; value < SHAPES.length; value++) {
      SHAPES[value] = (byte) (isDigit(value) || (value >= 'a' && value <= 'f') ? '0' : value);
    }
  }

  /** Text that is compared eight bytes at a time. The JIT folds the fields of a constant record. */
  record Literal(byte[] bytes, int length, long firstWord, long lastWord) {
    static Literal of(String text) {
      byte[] bytes = text.getBytes(UTF_8);
      byte[] padded = Arrays.copyOf(bytes, Math.max(bytes.length, Long.BYTES));
      long lastWord = (long) WORD.get(padded, padded.length - Long.BYTES);
      return new Literal(bytes, bytes.length, (long) WORD.get(padded, 0), lastWord);
    }
  }

  private final byte[] json;
  private final boolean declinesUnusualText;
  private int position;
  private boolean isDeclined;
  private @Nullable CollectionSnapshot lastSnapshot;

  /** With {@code declinesUnusualText}, it also declines JSON that Jackson may read differently. */
  JsonInput(byte[] json, boolean declinesUnusualText) {
    this.declinesUnusualText = declinesUnusualText;
    this.json = json;
  }

  int getPosition() {
    return position;
  }

  void setPosition(int newPosition) {
    position = isDeclined ? json.length : newPosition;
  }

  boolean isDeclined() {
    return isDeclined;
  }

  void declineUnless(boolean isSupported) {
    if (!isSupported) {
      isDeclined = true;
      position = json.length;
    }
  }

  /** Returns whether the whole document has been read and nothing was declined. */
  boolean finishDocument() {
    skipWhitespace();
    return position == json.length && !isDeclined && CollectionSnapshot.areUnchanged(lastSnapshot);
  }

  /** Makes {@link #finishDocument} decline if a constructor edits {@code collection} in place. */
  void recordContents(Collection<? extends @Nullable Object> collection) {
    lastSnapshot = new CollectionSnapshot(collection, lastSnapshot);
  }

  void skipWhitespace() {
    for (int next = peekByte();
        next <= ' ' && (next == ' ' || next == '\n' || next == '\t' || next == '\r');
        next = peekByte()) {
      position++;
    }
  }

  boolean trySkipLiteral(Literal literal) {
    int length = literal.length;
    int end = position + length;
    if (end > json.length) {
      return false;
    }
    long difference = getWord(position) ^ literal.firstWord;
    if (length <= Long.BYTES) {
      difference <<= (Long.BYTES - length) * Byte.SIZE;
    } else {
      difference |= (long) WORD.get(json, end - Long.BYTES) ^ literal.lastWord;
    }
    if (difference != 0 || (length > 2 * Long.BYTES && !hasBytes(position, end, literal.bytes))) {
      return false;
    }
    position = end;
    return true;
  }

  boolean trySkipNull() {
    return peekByte() == 'n' && trySkipLiteral(NULL);
  }

  /** Moves to the first item of an array or object, or past its end and returns false. */
  boolean seekFirstItem(char opening, char closing) {
    declineUnless(trySkipByte(opening));
    skipWhitespace();
    return !trySkipByte(closing) && !isDeclined;
  }

  /** Moves to the next item of an array or object, or past its end and returns false. */
  boolean seekNextItem(char closing) {
    skipWhitespace();
    if (trySkipByte(',')) {
      skipWhitespace();
      return true;
    }
    declineUnless(trySkipByte(closing));
    return false;
  }

  void skipColon() {
    skipWhitespace();
    declineUnless(trySkipByte(':'));
    skipWhitespace();
  }

  /**
   * Reads an ASCII string without escapes, and returns its index in {@code names} or -1. The search
   * begins at {@code firstIndex}, which is at most the number of names.
   */
  int readName(byte[][] names, int firstIndex) {
    declineUnless(trySkipByte('"'));
    int start = position;
    int end = findPlainEnd(start);
    position = end;
    declineUnless(trySkipByte('"') && end - start <= MAX_TOKEN_BYTES);
    for (int step = firstIndex; step < firstIndex + names.length; step++) {
      int index = step < names.length ? step : step - names.length;
      if (names[index].length == end - start && hasBytes(start, end, names[index])) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Returns whether the ASCII from {@code start} to the position resembles one of {@code names}.
   */
  boolean resemblesName(int start, byte[][] names) {
    for (byte[] name : names) {
      if (SimilarNames.resemblesAscii(json, start, position, name)) {
        return true;
      }
    }
    return false;
  }

  String readString() {
    declineUnless(trySkipByte('"'));
    int start = position;
    int end = findPlainEnd(start);
    if (end == json.length || json[end] != '"') {
      return readEncodedString();
    }
    position = end + 1;
    return copyAscii(start, end);
  }

  boolean readBoolean() {
    boolean isTrue = trySkipLiteral(TRUE);
    declineUnless(isTrue || trySkipLiteral(FALSE));
    return isTrue;
  }

  int readInt() {
    long value = readLong();
    declineUnless(value == (int) value);
    return (int) value;
  }

  long readLong() {
    boolean isNegative = trySkipByte('-');
    int start = position;
    int end = start;
    long magnitude = 0;
    int next = getByte(end);
    while (isDigit(next)) {
      magnitude = magnitude * 10 + (next - '0');
      next = getByte(++end);
    }
    position = end;
    int digitCount = end - start;
    boolean isCanonical = digitCount == 1 || (digitCount > 1 && json[start] != '0');
    boolean isInteger = next != '.' && next != 'e' && next != 'E';
    // 19 digits fit in 64 unsigned bits, so an overflow is negative.
    declineUnless(isCanonical && isInteger && digitCount <= MAX_LONG_DIGITS && magnitude >= 0);
    return isNegative ? -magnitude : magnitude;
  }

  /** Skips the next value if it is a string that {@code UUID.toString} gives. */
  boolean trySkipStandardUuid() {
    if (json.length - position < UUID_SHAPE.length) {
      return false;
    }
    int difference = 0;
    for (int index = 0; index < UUID_SHAPE.length; index++) {
      difference |= SHAPES[json[position + index] & 0xFF] ^ UUID_SHAPE[index];
    }
    position += difference == 0 ? UUID_SHAPE.length : 0;
    return difference == 0;
  }

  /** Skips the next value if it is a number without a fraction or exponent. */
  boolean trySkipInteger() {
    int start = peekByte() == '-' ? position + 1 : position;
    int end = start;
    while (isDigit(getByte(end))) {
      end++;
    }
    int next = getByte(end);
    boolean isInteger = end > start && next != '.' && next != 'e' && next != 'E';
    position = isInteger ? end : position;
    return isInteger;
  }

  /** Returns the JSON from {@code start} to the current position. */
  String copyText(int start) {
    return new String(json, start, position - start, UTF_8);
  }

  double readDouble() {
    int start = position;
    skipNumber();
    double value = isDeclined ? 0 : Double.parseDouble(copyAscii(start, position));
    // Jackson versions differ in the sign of "-0".
    declineUnless(Double.isFinite(value) && Double.compare(value, -0.0) != 0);
    return value;
  }

  /** Validates and skips a value with at most {@code maxDepth} levels of arrays and objects. */
  void skipValue(int maxDepth) {
    declineUnless(maxDepth > 0);
    switch (peekByte()) {
      case '"' -> skipString();
      case 't', 'f' -> readBoolean();
      case 'n' -> declineUnless(trySkipNull());
      case '[' -> {
        for (boolean hasItem = seekFirstItem('[', ']'); hasItem; hasItem = seekNextItem(']')) {
          skipValue(maxDepth - 1);
        }
      }
      case '{' -> {
        for (boolean hasItem = seekFirstItem('{', '}'); hasItem; hasItem = seekNextItem('}')) {
          readKey();
          skipValue(maxDepth - 1);
        }
      }
      default -> skipNumber();
    }
  }

  /** Reads any member name and its colon. */
  String readKey() {
    int start = position;
    String key = readString();
    // Jackson's table of names pads them to four bytes, and may confuse padding with U+0000.
    declineUnlessUsual(position - start <= MAX_TOKEN_BYTES && key.indexOf(0) < 0);
    skipColon();
    return key;
  }

  private void skipString() {
    position = findPlainEnd(position + 1);
    if (!trySkipByte('"')) {
      readEncodedString();
    }
  }

  private void skipNumber() {
    int start = position;
    trySkipByte('-');
    if (!trySkipByte('0')) {
      skipDigits();
    }
    if (trySkipByte('.')) {
      skipDigits();
    }
    if (trySkipByte('e') || trySkipByte('E')) {
      trySkipByte(peekByte() == '+' ? '+' : '-');
      skipDigits();
    }
    declineUnlessUsual(position - start <= MAX_TOKEN_BYTES);
  }

  private void skipDigits() {
    declineUnless(isDigit(peekByte()));
    while (isDigit(peekByte())) {
      position++;
    }
  }

  /** Reads the rest of a string that may have escapes and multi-byte characters. */
  private String readEncodedString() {
    String text = readUnescapedText();
    if (peekByte() == '\\') {
      StringBuilder builder = new StringBuilder(text);
      while (trySkipByte('\\')) {
        builder.append(readEscape()).append(readUnescapedText());
      }
      text = builder.toString();
    }
    // The JDK replaces malformed UTF-8, some of which Jackson accepts.
    declineUnless(trySkipByte('"'));
    declineUnlessUsual(text.indexOf(REPLACEMENT_CHARACTER) < 0);
    return text;
  }

  private String readUnescapedText() {
    int start = position;
    for (int next = peekByte(); next >= ' ' && next != '"' && next != '\\'; next = peekByte()) {
      position++;
    }
    return copyText(start);
  }

  private void declineUnlessUsual(boolean isUsual) {
    declineUnless(isUsual || !declinesUnusualText);
  }

  private char readEscape() {
    int letterIndex = ESCAPE_LETTERS.indexOf(peekByte());
    if (letterIndex >= 0) {
      position++;
      return ESCAPED_CHARACTERS.charAt(letterIndex);
    }
    declineUnless(trySkipByte('u'));
    int end = position + 4;
    int codeUnit = 0;
    while (position < end && HexFormat.isHexDigit(peekByte())) {
      codeUnit = codeUnit * 16 + HexFormat.fromHexDigit(json[position++]);
    }
    declineUnless(position == end);
    declineUnlessUsual(!Character.isSurrogate((char) codeUnit));
    return (char) codeUnit;
  }

  /** Returns the index of the first quote, backslash, control character or non-ASCII byte. */
  private int findPlainEnd(int start) {
    for (int index = start; ; index += Long.BYTES) {
      long word = getWord(index);
      // A borrow can mark a wrong byte only above a correctly marked one.
      long quotes = (word ^ ('"' * LOW_BITS)) - LOW_BITS;
      long backslashes = (word ^ ('\\' * LOW_BITS)) - LOW_BITS;
      long marks = (quotes | backslashes | (word - ' ' * LOW_BITS) | word) & HIGH_BITS;
      if (marks != 0) {
        return index + (Long.numberOfTrailingZeros(marks) >>> 3);
      }
    }
  }

  /** Returns eight bytes, of which those past the end of the document are zero. */
  private long getWord(int index) {
    if (index <= json.length - Long.BYTES) {
      return (long) WORD.get(json, index);
    }
    long word = 0;
    for (int source = json.length - 1; source >= index; source--) {
      word = (word << Byte.SIZE) | getByte(source);
    }
    return word;
  }

  @SuppressWarnings("deprecation") // Exact for ASCII, and small enough to be inlined.
  String copyAscii(int start, int end) {
    return new String(json, 0, start, end - start);
  }

  private boolean hasBytes(int start, int end, byte[] expected) {
    return Arrays.equals(json, start, end, expected, 0, expected.length);
  }

  private boolean trySkipByte(char expected) {
    if (peekByte() != expected) {
      return false;
    }
    position++;
    return true;
  }

  int peekByte() {
    return getByte(position);
  }

  private int getByte(int index) {
    return index < json.length ? Byte.toUnsignedInt(json[index]) : 0;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }
}
