package io.revmirror.engine.snapshot;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.OriginSection;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.engine.model.TransactionId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Seeded batches with keyspaces and indexes that come and go. Each key, index name and author that
 * no scope of {@link KeyspaceModelTest} may see contains {@link #SECRET}.
 */
final class KeyspaceHistory {
  static final String SECRET = "SECRET";

  private static final List<String> PUBLIC_KEYSPACES = List.of("a/", "a0", "b/x/", "b/y/");
  private static final List<String> SECRET_PREFIXES =
      List.of(SECRET, "a" + SECRET, "b/" + SECRET, "z" + SECRET);
  private static final List<String> INNER_INDEX_PREFIXES = List.of("a/", "a/1", "b/x/", "b/y/");
  private static final List<String> OUTER_INDEX_PREFIXES = List.of("", "a", "b/", SECRET);

  private final SplittableRandom random;
  private final NavigableMap<String, String> valuesByKey = new TreeMap<>();
  private final NavigableMap<Integer, String> prefixesByIndexId = new TreeMap<>();
  private final List<String> createdPrefixes = new ArrayList<>();
  private final Set<String> keyspaces = new HashSet<>();
  private final OriginSection origins = new OriginSection();
  private ChangeBatchBuilder builder = new ChangeBatchBuilder(1, 0);

  KeyspaceHistory(long seed) {
    random = new SplittableRandom(seed);
  }

  ChangeBatch createRandomBatch() {
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      switch (random.nextInt(30)) {
        case 0, 1, 2 -> {
          String prefix = pickElement(random.nextInt(4) == 0 ? SECRET_PREFIXES : PUBLIC_KEYSPACES);
          if (!keyspaces.contains(prefix) || random.nextInt(6) == 0) {
            toggleKeyspace(prefix);
          }
        }
        case 3, 4 -> replaceIndex();
        case 5 -> deletePrefix(pickElement(List.of("a", "b/", "a/2")));
        default -> writeRows();
      }
    }
    return takeBatch();
  }

  ChangeBatch createRowBatch(int commitCount) {
    for (int count = 0; count < commitCount; count++) {
      writeRows();
    }
    return takeBatch();
  }

  ChangeBatch createKeyspaceBatch(String prefix) {
    toggleKeyspace(prefix);
    return takeBatch();
  }

  /** Also knows the indexes that have been dropped. */
  byte[] getIndexPrefix(int treeId) {
    return Keys.fromString(createdPrefixes.get(IndexTrees.getIndexId(treeId) - 1));
  }

  private ChangeBatch takeBatch() {
    ChangeBatch batch = builder.build(origins.finishSection(1000));
    builder = new ChangeBatchBuilder(batch.getRevision(), batch.getHistoryHash());
    return batch;
  }

  private void beginCommit(boolean isSecret) {
    long revision = builder.getRevision() + 1;
    builder.beginCommit(new TransactionId(7, revision));
    origins.addCommit(
        CommitAuthor.ofIdentity(isSecret ? SECRET : "public").withReason("commit " + revision));
  }

  private void toggleKeyspace(String prefix) {
    beginCommit(/* isSecret= */ true);
    byte[] bytes = Keys.fromString(prefix);
    builder.putPrefixEntry(
        keyspaces.add(prefix) || !keyspaces.remove(prefix)
            ? PrefixEntry.ofKeyspace(bytes)
            : PrefixEntry.ofDropped(PrefixEntry.Kind.KEYSPACE, bytes));
    builder.endCommit();
  }

  private void replaceIndex() {
    if (prefixesByIndexId.size() == 4) {
      int indexId = pickElement(List.copyOf(prefixesByIndexId.keySet()));
      prefixesByIndexId.remove(indexId);
      beginCommit(/* isSecret= */ true);
      builder.dropIndex(indexId).dropIndex(IndexTrees.getNullTreeId(indexId)).endCommit();
    }
    boolean isInner = random.nextBoolean();
    String prefix = pickElement(isInner ? INNER_INDEX_PREFIXES : OUTER_INDEX_PREFIXES);
    int indexId = createdPrefixes.size() + 1;
    String name = (isInner ? "public" : SECRET) + indexId;
    prefixesByIndexId.put(indexId, prefix);
    createdPrefixes.add(prefix);
    beginCommit(/* isSecret= */ false);
    IndexSpec spec =
        IndexSpec.of(name, prefix, IndexField.ofJson("/first"), IndexField.ofJson("/second"));
    IndexDefinition index = IndexDefinition.ofReady(indexId, spec);
    builder.putIndex(IndexDefinition.ofBuilding(indexId, spec, spec.keyPrefix()));
    builder.putIndex(index).putIndex(IndexTrees.describeNullTree(index));
    selectRows(prefix)
        .forEach(
            (key, value) ->
                builder.addIndexEntry(
                    getTreeId(indexId, value), encodeIndexKey(value), Keys.fromString(key)));
    builder.endCommit();
  }

  private void deletePrefix(String prefix) {
    beginCommit(/* isSecret= */ false);
    new TreeSet<>(selectRows(prefix).keySet()).forEach(key -> writeRow(key, null));
    builder.deleteAbsentRange(new KeyRange(Keys.fromString(prefix), Keys.fromString("z" + SECRET)));
    builder.endCommit();
  }

  private void writeRows() {
    Set<String> keys = new TreeSet<>();
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      String prefix = pickElement(random.nextBoolean() ? SECRET_PREFIXES : PUBLIC_KEYSPACES);
      keys.add(random.nextInt(20) == 0 ? prefix : prefix + random.nextInt(40));
    }
    beginCommit(keys.stream().allMatch(key -> key.contains(SECRET)));
    keys.forEach(key -> writeRow(key, random.nextInt(5) == 0 ? null : "v" + random.nextInt(6)));
    builder.endCommit();
  }

  /** Deletes the row if {@code value} is null. */
  private void writeRow(String key, String value) {
    byte[] keyBytes = Keys.fromString(key);
    String oldValue = value == null ? valuesByKey.remove(key) : valuesByKey.put(key, value);
    List<Integer> indexIds =
        prefixesByIndexId.keySet().stream()
            .filter(indexId -> key.startsWith(prefixesByIndexId.get(indexId)))
            .toList();
    if (oldValue != null) {
      indexIds.forEach(
          id ->
              builder.removeIndexEntry(
                  getTreeId(id, oldValue), encodeIndexKey(oldValue), keyBytes));
    }
    if (value != null) {
      builder.putRow(keyBytes, Keys.fromString(value), 2, 1);
      indexIds.forEach(
          id -> builder.addIndexEntry(getTreeId(id, value), encodeIndexKey(value), keyBytes));
    } else if (oldValue != null) {
      builder.deleteRow(keyBytes);
    } else {
      builder.deleteAbsentKey(keyBytes);
    }
  }

  private Map<String, String> selectRows(String prefix) {
    return valuesByKey.subMap(prefix, prefix + Character.MAX_VALUE);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static int getTreeId(int indexId, String value) {
    return value.equals("v0") ? IndexTrees.getNullTreeId(indexId) : indexId;
  }

  private static byte[] encodeIndexKey(String value) {
    return new IndexKeyBuilder().appendString(value).build();
  }
}
