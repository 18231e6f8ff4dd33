package io.revmirror.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.Arrays;

/**
 * Decodes the input of an import. Unlike {@link java.io.InputStreamReader}, it returns all text
 * before an invalid byte, and never calls {@link InputStream#available}, whose exception after an
 * interrupt that class discards. A UTF-8 byte order mark overrides the given charset.
 */
final class DecodingReader extends Reader {
  private static final int BUFFER_CAPACITY = 8192;
  private static final byte[] UTF_8_BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private final InputStream source;
  private final byte[] inputBuffer = new byte[BUFFER_CAPACITY];
  private final ByteBuffer bytes = ByteBuffer.wrap(inputBuffer).flip();
  private final CharBuffer characters = CharBuffer.allocate(BUFFER_CAPACITY).flip();
  private CharsetDecoder decoder;
  private boolean hasStarted;
  private boolean hasByteOrderMark;
  private boolean hasSourceEnded;
  private boolean isFlushed;
  private boolean hasReturnedReplacement;

  DecodingReader(InputStream source, Charset charset) {
    this.source = source;
    this.decoder = charset.newDecoder();
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    if (length > 0 && !characters.hasRemaining() && !decodeCharacters()) {
      return -1;
    }
    int count = Math.min(length, characters.remaining());
    characters.get(target, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  /** Refills {@code characters}, and returns false at the end of the text. */
  private boolean decodeCharacters() throws IOException {
    while (!characters.hasRemaining() && !isFlushed) {
      CoderResult result = decoder.decode(bytes, characters.clear(), hasSourceEnded);
      isFlushed = hasSourceEnded && result.isUnderflow() && decoder.flush(characters).isUnderflow();
      if (!characters.flip().hasRemaining()) {
        if (result.isError()) {
          reportInvalidText();
        } else if (!hasSourceEnded) {
          readBytes();
        }
      }
    }
    return characters.hasRemaining();
  }

  private void readBytes() throws IOException {
    bytes.compact();
    try {
      if (hasStarted) {
        int count = source.read(inputBuffer, bytes.position(), bytes.remaining());
        hasSourceEnded = count < 0;
        bytes.position(bytes.position() + Math.max(0, count));
      } else {
        byte[] firstBytes = source.readNBytes(UTF_8_BYTE_ORDER_MARK.length);
        bytes.put(firstBytes);
        hasStarted = true;
        hasSourceEnded = firstBytes.length < UTF_8_BYTE_ORDER_MARK.length;
        hasByteOrderMark = Arrays.equals(firstBytes, UTF_8_BYTE_ORDER_MARK);
        if (hasByteOrderMark) {
          decoder = UTF_8.newDecoder();
        }
      }
    } finally {
      bytes.flip();
    }
  }

  /**
   * Supplies one replacement character, and throws on every later call. The CSV parser reads one
   * character past a row, and would otherwise fail in the row before an invalid first byte.
   */
  private void reportInvalidText() throws IOException {
    if (hasReturnedReplacement) {
      throw new IOException(describeInvalidText());
    }
    hasReturnedReplacement = true;
    characters.clear().put(decoder.replacement()).flip();
  }

  private String describeInvalidText() {
    return "text on or after this line is not %s; save the file as UTF-8, or %spass --encoding, such as windows-1252 or UTF-16"
        .formatted(
            decoder.charset(), hasByteOrderMark ? "remove its UTF-8 byte order mark and " : "");
  }
}
