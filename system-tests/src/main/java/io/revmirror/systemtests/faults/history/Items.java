package io.revmirror.systemtests.faults.history;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The rows of the workload. Keys and index entries are partitioned into small groups, and an
 * operation stays in one group, so that conflicts, phantoms and empty entries are frequent.
 */
public final class Items {
  public static final String KEY_PREFIX = "items/";

  /** The field whose index always exists. */
  public static final String OWNER = "owner";

  /** The field whose index is dropped and rebuilt during a run. */
  public static final String COLOR = "color";

  private static final int GROUP_COUNT = 1000;
  private static final int KEYS_PER_GROUP = 10;
  private static final int ENTRIES_PER_GROUP = 4;
  private static final int HOT_GROUP_PERCENT = 2;

  private final RandomGenerator random;
  private final String group;

  /** Chooses the group of one operation. */
  public Items(RandomGenerator random) {
    this.random = random;
    group = random.nextInt(100) < HOT_GROUP_PERCENT ? "hot" : "g" + random.nextInt(GROUP_COUNT);
  }

  public static String formatValue(String owner, String color, long nonce) {
    return "{\"owner\":\"" + owner + "\",\"color\":\"" + color + "\",\"nonce\":" + nonce + "}";
  }

  public String chooseKey() {
    return getGroupPrefix() + random.nextInt(KEYS_PER_GROUP);
  }

  public String getCounterKey() {
    return getGroupPrefix() + "counter";
  }

  public Selection chooseEntry(String field) {
    return Selection.ofEntry(field, chooseFieldValue());
  }

  /** Returns a query by key, by key prefix or on the index of {@code field}. */
  public Selection chooseSelection(String field) {
    Selection range =
        random.nextInt(3) == 0 ? Selection.ofPrefix(getGroupPrefix()) : chooseEntry(field);
    return chooseVariant(range);
  }

  /** Returns a query that needs no index. */
  public Selection chooseKeySelection() {
    return chooseVariant(Selection.ofPrefix(getGroupPrefix()));
  }

  /** Returns a write to {@code key} and, usually, one to another key. */
  public List<Mutation> chooseWrites(String key) {
    return Stream.of(key, chooseKey()).distinct().map(this::chooseMutation).toList();
  }

  private Mutation chooseMutation(String key) {
    return random.nextInt(3) == 0
        ? Mutation.ofDelete(key)
        : Mutation.ofPut(
            key, formatValue(chooseFieldValue(), chooseFieldValue(), random.nextInt()));
  }

  private Selection chooseVariant(Selection range) {
    return switch (random.nextInt(4)) {
      case 0 -> Selection.ofKey(chooseKey());
      case 1 -> range.asCount();
      case 2 -> range.withLimit(random.nextInt(1, 4), random.nextBoolean());
      default -> range;
    };
  }

  private String chooseFieldValue() {
    return group + "-" + random.nextInt(ENTRIES_PER_GROUP);
  }

  private String getGroupPrefix() {
    return KEY_PREFIX + group + "/";
  }
}
