package io.revmirror.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PrefixFilterTest {
  private static final byte[] ALPHABET = {'/', '/', '.', '0', 0, -1};

  private final PrefixFilter filter = new PrefixFilter(1 << 16);

  @Test
  void excludesARangeUnderAnUnchangedPrefix() {
    recordChange(Keys.fromString("items/g7/1"), 2);
    recordChange(Keys.fromString("items/g70/1"), 3);
    KeyRange range = KeyRange.ofPrefix(Keys.fromString("items/g7/"));

    assertThat(filter.mayHaveChanged(range, 1)).isTrue();
    assertThat(filter.mayHaveChanged(range, 2)).isFalse();
  }

  @Test
  void neverExcludesARangeThatContainsAChange() {
    SplittableRandom random = new SplittableRandom(1);
    for (long revision = 2; revision < 50_000; revision++) {
      byte[] key = createKey(random);
      recordChange(key, revision);
      KeyRange range = new KeyRange(createKey(random), createKey(random));
      if (range.contains(key)) {
        assertThat(filter.mayHaveChanged(range, revision - 1))
            .as("seed 1, revision %d", revision)
            .isTrue();
      }
    }
  }

  private void recordChange(byte[] key, long revision) {
    filter.recordChange(Keys.concat(ALPHABET, key), ALPHABET.length, key.length, revision);
  }

  private static byte[] createKey(SplittableRandom random) {
    byte[] key = new byte[random.nextInt(1, 6)];
    for (int index = 0; index < key.length; index++) {
      key[index] = ALPHABET[random.nextInt(ALPHABET.length)];
    }
    return key;
  }
}
