package io.revmirror.client.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadSetTest {
  @Test
  void mergedRangesCoverExactlyTheAddedKeysOnce() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      ReadSet readSet = new ReadSet();
      List<KeyRange> added = Stream.generate(() -> createRange(random)).limit(5).toList();
      added.forEach(range -> readSet.addRange(Keys.ROW_SPACE, range));

      for (byte value = 0; value <= 20; value++) {
        byte[] key = {value};
        boolean expected = added.stream().anyMatch(range -> range.contains(key));
        assertThat(readSet.getRanges())
            .as("seed %d", seed)
            .filteredOn(read -> read.range().contains(key))
            .hasSize(expected ? 1 : 0);
      }
    }
  }

  private static KeyRange createRange(Random random) {
    byte[] from = {(byte) random.nextInt(20)};
    return new KeyRange(
        from, random.nextInt(10) == 0 ? null : new byte[] {(byte) random.nextInt(20)});
  }
}
