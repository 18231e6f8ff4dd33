package io.revmirror.engine.extract;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Whitespace between the name of a member and its colon, with none after the colon. Every JSON
 * parser reads the same data with and without it, and only set updates and value guards interpret
 * it. Its text depends on the member's value, so an edit of that value invalidates it. See
 * journal/implied-members.md.
 */
public enum ImpliedMarker {
  /** The writer's class omits this value, and stores it only for indexes. */
  DEFAULT_VALUE("  "),

  /** The member selects the subtype for which the markers in its object hold, at any depth. */
  TYPE_ID("   ");

  /** Precedes an operand that a class has completed, and that therefore lacks no default value. */
  public static final String OPERAND_PREFIX = "  ";

  /** Precedes an operand whose declared type has only maps, collections and scalars. */
  public static final String EXACT_OPERAND_PREFIX = OPERAND_PREFIX + ' ';

  private static final int CHECKSUM_BIT_COUNT = 16;
  private static final int MAX_LENGTH = 3 + CHECKSUM_BIT_COUNT;
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final List<byte[]> ZERO_VALUES =
      Stream.of("false", "0", "\"\"", "0.0", "[]", "{}", "null")
          .map(text -> text.getBytes(US_ASCII))
          .toList();

  private final String prefix;

  ImpliedMarker(String prefix) {
    this.prefix = prefix;
  }

  /**
   * Returns the marker that the member whose value starts at {@code valueOffset} was written with,
   * whether or not it {@link #isValid}.
   */
  public static @Nullable ImpliedMarker findMarker(byte[] document, int valueOffset) {
    return switch (getLength(document, valueOffset)) {
      case 2, 3, MAX_LENGTH - 1 -> DEFAULT_VALUE;
      case MAX_LENGTH -> TYPE_ID;
      default -> null;
    };
  }

  /** Returns whether the value at [start, end) of {@code document} follows its own marker. */
  public boolean isValid(byte[] document, int start, int end) {
    int length = getLength(document, start);
    return formatMarker(document, start, end)
        .equals(new String(document, start - 1 - length, length, US_ASCII));
  }

  /**
   * Returns the marker of the value at [start, end) of {@code document}. That of a default value is
   * two spaces for false, zero or empty, and three for true. Any other ends with a checksum of the
   * value, as spaces and tabs.
   */
  public String formatMarker(byte[] document, int start, int end) {
    if (this == DEFAULT_VALUE) {
      for (byte[] value : ZERO_VALUES) {
        if (Arrays.equals(document, start, end, value, 0, value.length)) {
          return prefix;
        }
      }
      if (Arrays.equals(document, start, end, TRUE, 0, TRUE.length)) {
        return prefix + ' ';
      }
    }
    CRC32C checksum = new CRC32C();
    checksum.update(document, start, end - start);
    StringBuilder text = new StringBuilder(prefix);
    for (int bit = 0; bit < CHECKSUM_BIT_COUNT; bit++) {
      text.append((checksum.getValue() >> bit & 1) == 0 ? ' ' : '\t');
    }
    return text.toString();
  }

  /** Returns the number of spaces and tabs before the colon that precedes {@code valueOffset}. */
  static int getLength(byte[] document, int valueOffset) {
    int colonOffset = valueOffset - 1;
    if (colonOffset < 0 || document[colonOffset] != ':') {
      return 0;
    }
    int offset = colonOffset;
    while (offset > 0 && (document[offset - 1] == ' ' || document[offset - 1] == '\t')) {
      offset--;
    }
    return offset > 0 && document[offset - 1] == '"' ? colonOffset - offset : 0;
  }
}
