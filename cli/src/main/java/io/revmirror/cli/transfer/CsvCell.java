package io.revmirror.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.cli.command.TerminalText;
import java.util.Base64;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A key or value as CSV text that a spreadsheet neither evaluates nor converts. The encoding has
 * its own column, so an apostrophe in a file from elsewhere is never mistaken for an escape.
 *
 * @param encoding empty, {@code escaped} (an apostrophe precedes the text) or {@code base64} (an
 *     apostrophe precedes the Base64 form)
 */
record CsvCell(String text, String encoding) {
  private static final String ESCAPED = "escaped";
  private static final String BASE64 = "base64";

  /** The start of text that is not a formula, number, date, time or boolean in a spreadsheet. */
  private static final Pattern PLAIN_START =
      Pattern.compile(
          "(?i)[{\\[]|(?!true|false|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\\p{L}");

  static CsvCell encodeBytes(byte[] bytes) {
    // Spreadsheets drop or translate control characters, line breaks included.
    String text =
        TerminalText.decodeUtf8(bytes)
            .filter(decoded -> decoded.chars().noneMatch(Character::isISOControl))
            .orElse(null);
    if (text == null) {
      return new CsvCell("'" + Base64.getEncoder().encodeToString(bytes), BASE64);
    }
    boolean isPlain =
        text.isEmpty() || (PLAIN_START.matcher(text).lookingAt() && !hasOuterSpace(text));
    return isPlain ? new CsvCell(text, "") : new CsvCell("'" + text, ESCAPED);
  }

  static boolean hasOuterSpace(String text) {
    return !text.isEmpty() && (isSpace(text.charAt(0)) || isSpace(text.charAt(text.length() - 1)));
  }

  byte[] decodeBytes() {
    // Some spreadsheets consume the apostrophe.
    String unescaped = text.startsWith("'") ? text.substring(1) : text;
    return switch (encoding.strip().toLowerCase(Locale.ROOT)) {
      case "" -> text.getBytes(UTF_8);
      case ESCAPED -> unescaped.getBytes(UTF_8);
      case BASE64 -> Base64.getDecoder().decode(unescaped);
      default ->
          throw new IllegalArgumentException(
              "unknown encoding '" + encoding + "'; expected escaped, base64 or an empty cell");
    };
  }

  static boolean isSpace(char character) {
    return Character.isWhitespace(character) || Character.isSpaceChar(character);
  }
}
