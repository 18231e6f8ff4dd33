package io.revmirror.client.internal.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.revmirror.client.ValueCodec;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Text values. Malformed text is an error in both directions, never a replacement character. */
public final class Utf8Codec implements ValueCodec<String> {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  /**
   * Returns {@code text} as UTF-8.
   *
   * @throws IllegalArgumentException for an unpaired surrogate, which {@link String#getBytes} would
   *     replace with '?', so that two different keys would address one row
   */
  public static byte[] encodeText(String text) {
    int index = 0;
    while (index < text.length()) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException("text has an unpaired surrogate at index " + index);
      }
      index += Character.charCount(codePoint);
    }
    return text.getBytes(UTF_8);
  }

  /** Returns the text of {@code bytes} from {@code offset} on. */
  public static String decodeText(byte[] bytes, int offset) throws CharacterCodingException {
    String text = new String(bytes, offset, bytes.length - offset, UTF_8);
    return text.indexOf(REPLACEMENT_CHARACTER) < 0
        ? text
        : UTF_8
            .newDecoder()
            .decode(ByteBuffer.wrap(bytes, offset, bytes.length - offset))
            .toString();
  }

  @Override
  public String decode(byte[] bytes) throws CharacterCodingException {
    return decodeText(bytes, 0);
  }

  @Override
  public byte[] encode(String value) {
    return encodeText(value);
  }
}
