package io.revmirror.engine.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.model.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses few byte values, so that heads are often equal, or have the value of their padding. */
class SeparatorsTest {
  private static final byte[] BYTE_VALUES = {0, 0, 1, 0x7F, (byte) 0x80, -1, -1};

  @AutoClose("freeAllRegions")
  private final BlockAllocator allocator = new BlockAllocator();

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest(name = "prefix of {0} bytes")
  @ValueSource(ints = {0, 3, 8, 15, 16, 33, 190, 700})
  void searchAgreesWithComparingEachSeparator(int prefixLength) {
    Position position = Position.of(new byte[0]);
    for (int round = 0; round < 300; round++) {
      byte[] prefix = createBytes(prefixLength);
      List<byte[]> separators = createSeparators(prefix, round % Branch.MAX_CHILD_COUNT);
      long block = createBlock(separators);
      for (int query = 0; query < 40; query++) {
        byte[] key =
            mutateKey(
                separators.isEmpty() ? prefix : separators.get(random.nextInt(separators.size())));
        position.copyFrom(key, 0, key.length);
        int expectedEntry = 0;
        for (int index = 0; index < separators.size(); index++) {
          int order = Keys.ORDER.compare(separators.get(index), key);
          expectedEntry += order <= 0 ? 1 : 0;
          assertThat(Integer.signum(Separators.compareSeparator(block, index, position)))
              .isEqualTo(Integer.signum(order));
        }
        assertThat(Separators.findChildEntry(block, position)).isEqualTo(expectedEntry);
      }
      for (int index = 0; index < separators.size(); index++) {
        assertThat(Separators.copySeparator(block, index)).isEqualTo(separators.get(index));
      }
      allocator.freeBlock(block);
    }
  }

  private List<byte[]> createSeparators(byte[] prefix, int count) {
    TreeSet<byte[]> separators = new TreeSet<>(Keys.ORDER);
    while (separators.size() < count) {
      boolean extendsLast = !separators.isEmpty() && random.nextInt(3) == 0;
      separators.add(
          Keys.concat(extendsLast ? separators.last() : prefix, createBytes(random.nextInt(12))));
    }
    return List.copyOf(separators);
  }

  private long createBlock(List<byte[]> separators) {
    byte[] keys = new byte[0];
    int[] offsets = new int[separators.size() + 1];
    for (int index = 0; index < separators.size(); index++) {
      keys = Keys.concat(keys, separators.get(index));
      offsets[index + 1] = keys.length;
    }
    return Separators.createBlock(allocator, 0, keys, offsets, separators.size());
  }

  private byte[] mutateKey(byte[] key) {
    int removedCount = random.nextInt(1 + (random.nextBoolean() ? key.length : 2));
    return Keys.concat(
        Arrays.copyOf(key, Math.max(0, key.length - removedCount)), createBytes(random.nextInt(4)));
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = BYTE_VALUES[random.nextInt(BYTE_VALUES.length)];
    }
    return bytes;
  }
}
