package io.revmirror.systemtests.faults.history;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The rows of the workload. Keys and index entries are partitioned into small groups, and an
 * operation stays in one group, so that conflicts, phantoms and empty entries are frequent.
 */
public final class Items {
  public static final String KEY_PREFIX = "items/";

  public static final String RECEIPT_PREFIX = "receipts/";

  /** The keyspaces of a run that has partial mirrors. */
  public static final List<String> KEYSPACES = List.of(KEY_PREFIX, RECEIPT_PREFIX);

  /** The field whose index always exists. Its second field is an optional year. */
  public static final String OWNER = "owner";

  /**
   * The member of a part whose index, with the part's size, is dropped and rebuilt during a run.
   */
  public static final String COLOR = "color";

  /** The member of a part with a unique index. Only the rows of some groups have it. */
  public static final String SERIAL = "serial";

  private static final int GROUP_COUNT = 1000;
  private static final int UNIQUE_GROUP_COUNT = 5;
  private static final int KEYS_PER_GROUP = 10;
  private static final int ENTRIES_PER_GROUP = 4;
  private static final int HOT_GROUP_PERCENT = 2;

  private final RandomGenerator random;
  private final String group;
  private final boolean hasSerials;

  /** Chooses the group of one operation. */
  public Items(RandomGenerator random, KeySpace keySpace) {
    this.random = random;
    int percentile = random.nextInt(100);
    hasSerials = percentile >= 100 - keySpace.uniqueGroupPercent();
    String name;
    if (hasSerials) {
      name = "u" + random.nextInt(UNIQUE_GROUP_COUNT);
    } else {
      name = percentile < HOT_GROUP_PERCENT ? "hot" : "g" + random.nextInt(GROUP_COUNT);
    }
    group = keySpace.scale() == 1 ? name : name + "." + random.nextInt(keySpace.scale());
  }

  public static String formatValue(String owner, String color, long nonce) {
    return "{\"owner\":\""
        + owner
        + "\",\"parts\":[{\"color\":\""
        + color
        + "\"}],\"nonce\":"
        + nonce
        + "}";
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

  /** Returns two queries, on the owner and on the group's other indexed field. */
  public List<Selection> chooseSelections() {
    return List.of(chooseSelection(OWNER), chooseSelection(hasSerials ? SERIAL : COLOR));
  }

  /** Returns a query by key, by key prefix or on the index of {@code field}. */
  private Selection chooseSelection(String field) {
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

  /** Returns an addition or removal of a part, with its members in another order than a put's. */
  public Mutation choosePartUpdate(String key) {
    int size = random.nextInt(1, 5);
    return new Mutation(
        random.nextBoolean() ? Mutation.Type.ADD_PART : Mutation.Type.REMOVE_PART,
        key,
        "{\"color\":\"%s\"%s}".formatted(chooseFieldValue(), size == 1 ? "" : ",\"size\":" + size));
  }

  /** Returns a guard that holds for about one row in six. */
  public OwnerGuard chooseOwnerGuard(String key) {
    return new OwnerGuard(key, chooseFieldValue());
  }

  private Mutation chooseMutation(String key) {
    return random.nextInt(3) == 0 ? Mutation.ofDelete(key) : Mutation.ofPut(key, chooseValue());
  }

  private String chooseValue() {
    List<String> parts = new ArrayList<>();
    for (int count = random.nextInt(3); count > 0; count--) {
      parts.add("{" + chooseSparseMember("size") + "\"color\":\"" + chooseFieldValue() + "\"}");
    }
    if (hasSerials) {
      parts.add("{" + chooseSparseMember("size") + "\"serial\":\"" + chooseFieldValue() + "\"}");
    }
    return "{\"owner\":\"%s\",%s\"parts\":%s,\"nonce\":%d}"
        .formatted(chooseFieldValue(), chooseSparseMember("year"), parts, random.nextInt());
  }

  /** Returns nothing, or a null or one-digit member followed by a comma. */
  private String chooseSparseMember(String name) {
    int choice = random.nextInt(5);
    return choice == 0 ? "" : "\"" + name + "\":" + (choice == 1 ? "null," : choice + ",");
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
