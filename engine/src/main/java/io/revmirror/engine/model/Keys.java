package io.revmirror.engine.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Operations on keys, which are byte arrays in unsigned lexicographic order. */
public final class Keys {
  public static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;

  /** The space of rows by key. Every other space is the id of an index. */
  public static final int ROW_SPACE = 0;

  private static final int MAX_DISPLAY_BYTES = 256;

  private Keys() {}

  public static byte[] fromString(String text) {
    return text.getBytes(UTF_8);
  }

  public static boolean hasPrefix(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  public static byte[] concat(byte[] prefix, byte[] suffix) {
    byte[] result = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, result, prefix.length, suffix.length);
    return result;
  }

  /** Returns the smallest key greater than {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns the smallest key above all keys with {@code prefix}, or null if there is none. */
  public static byte @Nullable [] getPrefixEnd(byte[] prefix) {
    for (int index = prefix.length - 1; index >= 0; index--) {
      if (prefix[index] != (byte) 0xFF) {
        byte[] end = Arrays.copyOf(prefix, index + 1);
        end[index]++;
        return end;
      }
    }
    return null;
  }

  /** Formats a key for a message: bytes outside printable ASCII as {@code \xNN}, length bounded. */
  public static String toDisplayString(byte[] key) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < Math.min(key.length, MAX_DISPLAY_BYTES); index++) {
      byte next = key[index];
      if (next >= ' ' && next <= '~') {
        text.append((char) next);
      } else {
        text.append("\\x").append(HexFormat.of().toHexDigits(next));
      }
    }
    return key.length > MAX_DISPLAY_BYTES ? text + "..." : text.toString();
  }
}
