package io.revmirror.bench.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.SplittableRandom;

/** The values of {@link AuditClient}: a function of a vocabulary and a seed. */
final class AuditValues {
  static final int OWNER_COUNT = 200;

  private static final int[] EDGE_LENGTHS = {
    0, 1, 2, 15, 16, 17, 23, 24, 31, 32, 33, 255, 256, 511, 512, 513, 16_383, 16_384, 16_385
  };
  private static final int MAX_VALUE_BYTES = 1 << 20;
  private static final int WORD_COUNT = 60;

  private AuditValues() {}

  static String getOwner(int seed) {
    return "owner-" + seed % OWNER_COUNT;
  }

  static byte[] createValue(boolean isJson, int vocabulary, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int length =
        random.nextInt(20) == 0
            ? EDGE_LENGTHS[random.nextInt(EDGE_LENGTHS.length)]
            : random.nextInt(16, 1500);
    if (isJson) {
      String text = new String(createWords(vocabulary, length, true, random), UTF_8);
      return ("{\"text\":\"" + text + "\",\"owner\":\"" + getOwner(seed) + "\"}").getBytes(UTF_8);
    }
    byte[] value = new byte[random.nextInt(20_000) == 0 ? MAX_VALUE_BYTES : length];
    switch (random.nextInt(40)) {
      case 0 -> Arrays.fill(value, (byte) 0xFF);
      case 1 -> Arrays.fill(value, (byte) 0);
      case 2 -> random.nextBytes(value);
      default -> value = createWords(vocabulary, value.length, false, random);
    }
    return value;
  }

  /** A third of the binary vocabularies have only the bytes 0, 1, 0xFE and 0xFF. */
  private static byte[] createWords(
      int vocabulary, int length, boolean isText, SplittableRandom random) {
    byte[] value = new byte[length];
    for (int position = 0; position < length; ) {
      SplittableRandom word = new SplittableRandom(vocabulary * 1000L + random.nextInt(WORD_COUNT));
      for (int count = word.nextInt(1, 24); count > 0 && position < length; count--) {
        int binaryByte = vocabulary % 3 == 0 ? word.nextInt(-2, 2) : word.nextInt(256);
        value[position++] = (byte) (isText ? 'a' + word.nextInt(26) : binaryByte);
      }
    }
    return value;
  }
}
