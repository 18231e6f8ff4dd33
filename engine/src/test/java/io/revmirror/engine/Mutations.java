package io.revmirror.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.MalformedDataException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Feeds a decoder seeded mutations of a valid input. */
public final class Mutations {
  private static final int SEED_COUNT = Integer.getInteger("mutationCount", 1500);

  private Mutations() {}

  /** Asserts that {@code decoder} returns or throws {@link MalformedDataException} for each. */
  public static void assertRejectedOrAccepted(byte[] original, Consumer<byte[]> decoder) {
    decoder.accept(original.clone());
    int rejectedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        decoder.accept(mutateBytes(original, new SplittableRandom(seed)));
      } catch (MalformedDataException _) {
        rejectedCount++;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(rejectedCount).isGreaterThan(SEED_COUNT / 10);
  }

  private static byte[] mutateBytes(byte[] original, SplittableRandom random) {
    byte[] bytes = original.clone();
    int offset = random.nextInt(bytes.length);
    switch (random.nextInt(8)) {
      case 0 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 8));
      case 1 -> { // The varint of the largest int.
        byte[] varint = {-1, -1, -1, -1, 7};
        bytes = Arrays.copyOf(bytes, original.length + varint.length - 1);
        System.arraycopy(varint, 0, bytes, offset, varint.length);
        System.arraycopy(
            original, offset + 1, bytes, offset + varint.length, original.length - offset - 1);
      }
      case 2, 3, 4 -> bytes[offset] += (byte) (random.nextBoolean() ? 1 : -1);
      default -> bytes[offset] = (byte) random.nextInt();
    }
    return bytes;
  }
}
