package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonToken;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses ordinary JSON objects without the cost of creating a Jackson parser, which exceeds that of
 * reading a small row. See journal/commit-cost.md.
 *
 * <p>Safety: it never rejects a value. It accepts a subset of what {@link StrictJson} accepts, with
 * the same result, and returns null for all other input: invalid JSON, a member name with an escape
 * or a non-ASCII character, equal name hashes in one object, and anything above the limits below.
 */
final class PlainJsonScanner {
  private static final int MAX_DEPTH = 16;
  private static final int MAX_TOKEN_BYTES = 256;

  /** Bounds the quadratic search for duplicate names. */
  private static final int MAX_OPEN_NAME_COUNT = 128;

  private static final int INITIAL_NAME_CAPACITY = 8;
  private static final int END_OF_INPUT = 0;

  private final byte[] document;
  private final String[] nestedNames;

  /** The hashes of the names in all open objects, or null if the document is known to be valid. */
  private int @Nullable [] nameHashes;

  private int openNameCount;
  private int position;

  /** Creates a scanner that retains {@code nestedNames} in the objects below the root. */
  PlainJsonScanner(byte[] document, String[] nestedNames) {
    this.document = document;
    this.nestedNames = nestedNames;
  }

  /** Validates the whole document, and returns its members with {@code rootNames}. */
  @Nullable JsonValue scanDocument(String[] rootNames) {
    nameHashes = new int[INITIAL_NAME_CAPACITY];
    JsonValue root = scanPrefix(rootNames, Integer.MAX_VALUE);
    skipWhitespace();
    return position == document.length ? root : null;
  }

  /** Returns the first {@code maxMemberCount} members with {@code rootNames}. */
  @Nullable JsonValue scanPrefix(String[] rootNames, int maxMemberCount) {
    return trySkipToken('{') ? scanObject("", rootNames, maxMemberCount, 1) : null;
  }

  /** In this and the next two methods, a null {@code name} skips the value. */
  private @Nullable JsonValue scanValue(@Nullable String name, int depth) {
    if (depth == MAX_DEPTH) {
      return null;
    }
    if (trySkipToken('{')) {
      return scanObject(name, nestedNames, Integer.MAX_VALUE, depth + 1);
    }
    if (trySkipByte('[')) {
      return scanArray(name, depth + 1);
    }
    int offset = position;
    JsonToken token = scanScalar();
    return token == null ? null : createValue(name, token, offset, List.of());
  }

  private @Nullable JsonValue scanObject(
      @Nullable String name, String[] retainedNames, int maxMemberCount, int depth) {
    List<JsonValue> members = name == null ? List.of() : new ArrayList<>(1);
    int firstNameIndex = openNameCount;
    for (boolean isFirst = true;
        members.size() < maxMemberCount && !trySkipToken('}');
        isFirst = false) {
      if (!(isFirst || trySkipByte(',')) || !trySkipToken('"')) {
        return null;
      }
      int start = position;
      int hash = hashPlainCharacters();
      int length = position - start;
      if (length > MAX_TOKEN_BYTES
          || !trySkipByte('"')
          || !trySkipToken(':')
          || !tryAddName(hash, firstNameIndex)) {
        return null;
      }
      String memberName = name == null ? null : findName(retainedNames, hash, start, length);
      JsonValue member = scanValue(memberName, depth);
      if (member == null) {
        return null;
      }
      if (memberName != null) {
        members.add(member);
      }
    }
    openNameCount = firstNameIndex;
    return createValue(name, JsonToken.START_OBJECT, 0, members);
  }

  private @Nullable JsonValue scanArray(@Nullable String name, int depth) {
    List<JsonValue> elements = name == null ? List.of() : new ArrayList<>();
    for (boolean isFirst = true; !trySkipToken(']'); isFirst = false) {
      JsonValue element =
          isFirst || trySkipByte(',') ? scanValue(name == null ? null : "", depth) : null;
      if (element == null) {
        return null;
      }
      if (name != null) {
        elements.add(element);
      }
    }
    return createValue(name, JsonToken.START_ARRAY, 0, elements);
  }

  private static JsonValue createValue(
      @Nullable String name, JsonToken token, int offset, List<JsonValue> children) {
    return name == null ? JsonValue.NULL : new JsonValue(name, token, offset, children);
  }

  private @Nullable JsonToken scanScalar() {
    return switch (peekByte()) {
      case '"' -> trySkipString() ? JsonToken.VALUE_STRING : null;
      case 't' -> scanLiteral(JsonToken.VALUE_TRUE);
      case 'f' -> scanLiteral(JsonToken.VALUE_FALSE);
      case 'n' -> scanLiteral(JsonToken.VALUE_NULL);
      default -> scanNumber();
    };
  }

  private @Nullable JsonToken scanLiteral(JsonToken literal) {
    for (byte expected : literal.asByteArray()) {
      if (!trySkipByte(expected)) {
        return null;
      }
    }
    return literal;
  }

  private @Nullable JsonToken scanNumber() {
    int start = position;
    trySkipByte('-');
    boolean isValid = trySkipByte('0') || trySkipDigits();
    int integerEnd = position;
    if (trySkipByte('.')) {
      isValid &= trySkipDigits();
    }
    if (trySkipByte('e') || trySkipByte('E')) {
      trySkipByte(peekByte() == '+' ? '+' : '-');
      isValid &= trySkipDigits();
    }
    if (!isValid || position - start > MAX_TOKEN_BYTES) {
      return null;
    }
    return position == integerEnd ? JsonToken.VALUE_NUMBER_INT : JsonToken.VALUE_NUMBER_FLOAT;
  }

  private boolean trySkipDigits() {
    int start = position;
    while (peekByte() >= '0' && peekByte() <= '9') {
      position++;
    }
    return position > start;
  }

  private boolean trySkipString() {
    position++;
    do {
      int end = position;
      while (end < document.length && isPlainCharacter(document[end])) {
        end++;
      }
      position = end;
      if (trySkipByte('"')) {
        return true;
      }
    } while (trySkipByte('\\') ? trySkipEscape() : trySkipMultiByteCharacter());
    return false;
  }

  private boolean trySkipEscape() {
    if (!trySkipByte('u')) {
      return "\"\\/bfnrt".indexOf(readByte()) >= 0;
    }
    for (int digitIndex = 0; digitIndex < 4; digitIndex++) {
      if (!HexFormat.isHexDigit(readByte())) {
        return false;
      }
    }
    return true;
  }

  /** Accepts only the shortest UTF-8 encoding of a Unicode scalar value. */
  private boolean trySkipMultiByteCharacter() {
    int leadByte = readByte();
    int byteCount = Integer.numberOfLeadingZeros(~(leadByte << 24));
    int codePoint = leadByte & (0x7F >> byteCount);
    for (int byteIndex = 1; byteIndex < byteCount; byteIndex++) {
      int next = readByte();
      if ((next & 0xC0) != 0x80) {
        return false;
      }
      codePoint = (codePoint << 6) | (next & 0x3F);
    }
    return switch (byteCount) {
      case 2 -> codePoint >= 0x80;
      case 3 -> codePoint >= 0x800 && !Character.isSurrogate((char) codePoint);
      case 4 -> Character.isSupplementaryCodePoint(codePoint);
      default -> false;
    };
  }

  /** Skips plain characters, and returns their {@link String#hashCode}. */
  private int hashPlainCharacters() {
    int hash = 0;
    int end = position;
    while (end < document.length && isPlainCharacter(document[end])) {
      hash = 31 * hash + document[end++];
    }
    position = end;
    return hash;
  }

  private static boolean isPlainCharacter(byte value) {
    return value >= ' ' && value != '"' && value != '\\';
  }

  private boolean tryAddName(int hash, int firstNameIndex) {
    if (nameHashes == null) {
      return true;
    }
    for (int index = firstNameIndex; index < openNameCount; index++) {
      if (nameHashes[index] == hash) {
        return false;
      }
    }
    if (openNameCount == nameHashes.length) {
      nameHashes = Arrays.copyOf(nameHashes, 2 * openNameCount);
    }
    nameHashes[openNameCount++] = hash;
    return openNameCount < MAX_OPEN_NAME_COUNT;
  }

  private @Nullable String findName(String[] names, int hash, int start, int length) {
    for (String name : names) {
      if (name.hashCode() == hash && name.length() == length && isTextAt(name, start)) {
        return name;
      }
    }
    return null;
  }

  private boolean isTextAt(String text, int start) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) != document[start + index]) {
        return false;
      }
    }
    return true;
  }

  private boolean trySkipToken(char expected) {
    skipWhitespace();
    return trySkipByte(expected);
  }

  private void skipWhitespace() {
    for (int next = peekByte();
        next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t');
        next = peekByte()) {
      position++;
    }
  }

  private boolean trySkipByte(int expected) {
    if (peekByte() != expected) {
      return false;
    }
    position++;
    return true;
  }

  private int readByte() {
    int next = peekByte();
    position++;
    return next;
  }

  private int peekByte() {
    return position < document.length ? document[position] : END_OF_INPUT;
  }
}
