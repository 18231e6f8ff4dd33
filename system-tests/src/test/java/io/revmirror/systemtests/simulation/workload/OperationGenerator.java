package io.revmirror.systemtests.simulation.workload;

import io.revmirror.systemtests.simulation.model.Item;
import io.revmirror.systemtests.simulation.model.ItemIndex;
import io.revmirror.systemtests.simulation.model.ItemQuery;
import io.revmirror.systemtests.simulation.model.ItemWrite;
import io.revmirror.testkit.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws reads and writes over few keys and index entries, so that they often collide. */
final class OperationGenerator {
  private static final List<String> KEY_PREFIXES = List.of("a", "b", "c");
  private static final int OWNER_COUNT = 4;
  private static final int TAG_COUNT = 5;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final int keysPerPrefix;

  OperationGenerator(Scheduler scheduler) {
    this.scheduler = scheduler;
    random = scheduler.getRandom();
    keysPerPrefix = scheduler.drawElement(List.of(1, 3, 12));
  }

  List<ItemQuery> drawQueries(int minCount) {
    return Stream.generate(this::drawQuery).limit(random.nextInt(minCount, 4)).toList();
  }

  /**
   * Draws writes to distinct keys. Row guards use {@code knownRevisions}, which may be outdated.
   */
  List<ItemWrite> drawWrites(Map<String, Long> knownRevisions) {
    List<ItemWrite> writes = new ArrayList<>();
    if (scheduler.drawBoolean(0.15)) {
      String key = drawKey();
      writes.add(new ItemWrite.RevisionGuard(key, knownRevisions.getOrDefault(key, 0L)));
    }
    if (scheduler.drawBoolean(0.1)) {
      writes.add(
          new ItemWrite.QuotaGuard(drawValue(ItemIndex.OWNER), random.nextInt(keysPerPrefix + 1)));
    }
    Stream.generate(this::drawKey)
        .limit(random.nextInt(1, 4))
        .distinct()
        .map(this::drawWrite)
        .forEach(writes::add);
    return writes;
  }

  ItemIndex drawIndex() {
    return scheduler.drawElement(List.of(ItemIndex.values()));
  }

  private ItemQuery drawQuery() {
    ItemIndex index = drawIndex();
    return switch (random.nextInt(6)) {
      case 0 ->
          new ItemQuery.Scan(
              scheduler.drawElement(KEY_PREFIXES), random.nextBoolean(), random.nextInt(1, 8));
      case 1 ->
          new ItemQuery.Find(index, drawValue(index), random.nextBoolean(), random.nextInt(1, 8));
      case 2 -> new ItemQuery.Count(index, drawValue(index));
      default -> new ItemQuery.Get(drawKey());
    };
  }

  private ItemWrite drawWrite(String key) {
    return switch (random.nextInt(15)) {
      case 0, 1, 2 -> new ItemWrite.Delete(key);
      case 3, 4 -> new ItemWrite.Increment(key, random.nextInt(1, 100));
      case 5 -> new ItemWrite.CounterPatch(key, random.nextInt(1000));
      case 6 -> new ItemWrite.TagUpdate(key, drawTag(), random.nextBoolean());
      default -> new ItemWrite.Put(key, drawItem());
    };
  }

  private Item drawItem() {
    List<Item.Tag> tags = Stream.generate(this::drawTag).limit(random.nextInt(4)).toList();
    int paddingLength = scheduler.drawBoolean(0.02) ? random.nextInt(6000) : 0;
    return new Item(
        drawValue(ItemIndex.OWNER),
        drawRank(),
        tags,
        drawValue(ItemIndex.SERIAL),
        paddingLength,
        random.nextInt(1000));
  }

  private Item.Tag drawTag() {
    return new Item.Tag(scheduler.drawBoolean(0.1) ? null : drawValue(ItemIndex.TAGS), drawRank());
  }

  private Integer drawRank() {
    return scheduler.drawBoolean(0.4) ? null : Integer.valueOf(random.nextInt(-1, 2));
  }

  private String drawKey() {
    return scheduler.drawElement(KEY_PREFIXES) + random.nextInt(keysPerPrefix);
  }

  private String drawValue(ItemIndex index) {
    int valueCount =
        switch (index) {
          case OWNER -> OWNER_COUNT;
          case TAGS -> TAG_COUNT;
          case SERIAL -> 8 * keysPerPrefix * keysPerPrefix;
        };
    return "v" + random.nextInt(valueCount);
  }
}
