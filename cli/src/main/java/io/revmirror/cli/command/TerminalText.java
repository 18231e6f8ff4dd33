package io.revmirror.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;

/** Converts bytes to text, and text to a form that a terminal displays instead of interpreting. */
public final class TerminalText {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  /** An {@code ImpliedMarker} with a checksum. Escaping its tabs would print invalid JSON. */
  private static final Pattern MARKER = Pattern.compile("\"  [ \\t]{16,17}:");

  private TerminalText() {}

  /** Returns the text that {@code bytes} encode, or empty if they are not valid UTF-8. */
  public static Optional<String> decodeUtf8(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    return Arrays.equals(text.getBytes(UTF_8), bytes) ? Optional.of(text) : Optional.empty();
  }

  /** Decodes UTF-8 input from {@code sourceName}, without its byte order mark. */
  public static String decodeDocument(String sourceName, byte[] bytes) {
    return decodeUtf8(bytes)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    sourceName + " is not UTF-8; save it with that encoding"))
        .replaceFirst("^\uFEFF", "");
  }

  /** Returns UTF-8 as escaped text, and other bytes in hexadecimal. */
  public static String formatBytes(byte[] bytes) {
    return decodeUtf8(bytes)
        .map(text -> MARKER.matcher(text).replaceAll(match -> match.group().replace('\t', ' ')))
        .map(TerminalText::escapeControlCharacters)
        .orElseGet(() -> "0x" + HexFormat.of().formatHex(bytes));
  }

  public static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
  }
}
