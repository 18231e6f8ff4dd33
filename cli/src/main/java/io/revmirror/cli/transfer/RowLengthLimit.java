package io.revmirror.cli.transfer;

import io.revmirror.engine.model.Limits;
import java.io.IOException;
import java.io.Reader;

/** Bounds the characters read for one row, so that an unclosed quote cannot exhaust the heap. */
final class RowLengthLimit extends Reader {
  /** Enough for the largest key and value with every character written as a JSON escape. */
  private static final int MAX_ROW_CHARS = 8 * Limits.MAX_VALUE_BYTES;

  private final Reader source;
  private long charCount;

  RowLengthLimit(Reader source) {
    this.source = source;
  }

  void startRow() {
    charCount = 0;
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    if (charCount > MAX_ROW_CHARS) {
      throw new IllegalArgumentException(
          "the row exceeds "
              + MAX_ROW_CHARS
              + " characters; a line break or closing quote may be missing");
    }
    int count = source.read(target, offset, length);
    charCount += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
