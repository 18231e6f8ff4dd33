package io.revmirror.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Reads the rows of an import file one at a time. */
interface RowParser {
  /** A key and the value to write at it. */
  record ParsedRow(byte[] key, byte[] value) {}

  /** Advances to the next row, or returns false at the end of the file. */
  boolean nextRow() throws IOException;

  /**
   * Returns the key and value of the current row.
   *
   * @throws IllegalArgumentException if the row is invalid
   */
  ParsedRow parseRow() throws IOException;

  /**
   * Returns only the key of the current row, which need not be valid otherwise.
   *
   * @throws IllegalArgumentException if the key is invalid
   */
  default byte[] parseKey() throws IOException {
    return parseRow().key();
  }

  /** Returns the line, counted from 1, on which the row last read or being read starts. */
  long getLineNumber();

  /** Encodes {@code text}, refusing what {@link String#getBytes} would replace silently. */
  static byte[] encodeUtf8(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (!new String(bytes, UTF_8).equals(text)) {
      throw new IllegalArgumentException(
          "a string has an unpaired surrogate, which UTF-8 cannot encode");
    }
    return bytes;
  }
}
