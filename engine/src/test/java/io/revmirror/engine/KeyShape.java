package io.revmirror.engine;

import io.revmirror.engine.model.Keys;
import java.util.SplittableRandom;

/** Ways to derive a key from a number. */
public enum KeyShape {
  DECIMAL,
  LONG_COMMON_PREFIX,
  RANDOM_BINARY,
  /** Only the bytes 0x00 and 0xFF, so that many keys are prefixes of others. */
  NESTED_PREFIXES;

  public byte[] createKey(int number) {
    return switch (this) {
      case DECIMAL -> Keys.fromString("rows/" + (1_000_000_000L + number));
      case LONG_COMMON_PREFIX -> Keys.fromString("segment/".repeat(60) + number);
      case RANDOM_BINARY -> {
        byte[] key = new byte[1 + number % 23];
        new SplittableRandom(number).nextBytes(key);
        yield key;
      }
      case NESTED_PREFIXES -> {
        byte[] key = new byte[Integer.SIZE - 1 - Integer.numberOfLeadingZeros(number + 1)];
        for (int index = 0; index < key.length; index++) {
          key[index] = (byte) -(((number + 1) >>> index) & 1);
        }
        yield key;
      }
    };
  }
}
