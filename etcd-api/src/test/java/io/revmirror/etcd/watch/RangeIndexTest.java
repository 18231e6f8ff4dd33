package io.revmirror.etcd.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RangeIndexTest {
  private record Added(int id, KeyRange range, RangeIndex.Entry<Integer> entry) {}

  private final Random random = new Random(1);

  @Test
  void visitsExactlyTheRangesThatContainAKey() {
    RangeIndex<Integer> index = new RangeIndex<>();
    List<Added> added = new ArrayList<>();
    for (int id = 0; id < 3000; id++) {
      KeyRange range = createRange();
      added.add(new Added(id, range, index.addEntry(range, id)));
      while (!added.isEmpty() && random.nextInt(100) < (id % 1000 < 500 ? 30 : 65)) {
        index.removeEntry(added.remove(random.nextInt(added.size())).entry());
      }
      List<byte[]> keys =
          Stream.generate(this::createKey).limit(random.nextInt(6)).sorted(Keys.ORDER).toList();

      List<Integer> visitedIds = new ArrayList<>();
      index.visitMatches(keys, visitedIds::add);

      assertThat(visitedIds.stream().sorted().toList())
          .isEqualTo(
              added.stream()
                  .filter(candidate -> keys.stream().anyMatch(candidate.range()::contains))
                  .map(Added::id)
                  .toList());
      assertThat(index.isEmpty()).isEqualTo(added.isEmpty());
    }
  }

  private KeyRange createRange() {
    return switch (random.nextInt(8)) {
      case 0 -> new KeyRange(createKey(), null);
      case 1, 2 -> new KeyRange(createKey(), createKey());
      case 3 -> KeyRange.ofPrefix(createKey());
      default -> KeyRange.ofKey(createKey());
    };
  }

  private byte[] createKey() {
    byte[] key = new byte[1 + random.nextInt(3)];
    for (int index = 0; index < key.length; index++) {
      key[index] = (byte) (random.nextInt(5) - 2);
    }
    return key;
  }
}
