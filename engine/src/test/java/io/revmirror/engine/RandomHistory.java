package io.revmirror.engine;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.model.TransactionId;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Generates valid change batches from a seed, and keeps the {@link ModelState} they lead to. */
public final class RandomHistory {
  private final SplittableRandom random;
  private final KeyShape keyShape;
  private final int keyCount;
  private final ModelState model = new ModelState();
  private ChangeBatchBuilder builder = new ChangeBatchBuilder(1, 0);

  public RandomHistory(long seed, KeyShape keyShape, int keyCount) {
    this.random = new SplittableRandom(seed);
    this.keyShape = keyShape;
    this.keyCount = keyCount;
  }

  public ModelState getModel() {
    return model;
  }

  /** Returns the commits since the previous call. */
  public ChangeBatch takeBatch() {
    ChangeBatch batch = builder.build();
    builder = new ChangeBatchBuilder(batch.getRevision(), batch.getHistoryHash());
    return batch;
  }

  public void publishTo(Engine engine) {
    engine.apply(takeBatch());
    engine.publish();
  }

  /** Commits changes to at most {@code maxRows} distinct keys. */
  public void commitRandomChanges(int maxRows, double deleteProbability) {
    TreeSet<byte[]> keys = new TreeSet<>(Keys.ORDER);
    for (int count = 1 + random.nextInt(maxRows); count > 0; count--) {
      keys.add(nextKey());
    }
    commitChanges(
        () -> {
          for (byte[] key : keys) {
            int valueBytes = random.nextInt(random.nextInt(100) == 0 ? 5000 : 40);
            writeRow(key, random.nextDouble() < deleteProbability ? null : nextValue(valueBytes));
          }
        });
  }

  public void commitPut(int keyNumber, int valueBytes) {
    commitPut(keyShape.createKey(keyNumber), nextValue(valueBytes));
  }

  public void commitPut(byte[] key, byte[] value) {
    commitChanges(() -> writeRow(key, value));
  }

  public void commitDelete(int keyNumber) {
    commitDelete(keyShape.createKey(keyNumber));
  }

  public void commitDelete(byte[] key) {
    commitChanges(() -> writeRow(key, null));
  }

  /** Adds the members that the row has already, and removes one that it does not have. */
  public void commitRedundantChanges(int keyNumber) {
    byte[] key = keyShape.createKey(keyNumber);
    StoredRow row = model.rows.get(key);
    commitChanges(
        () ->
            model.indexes.forEach(
                (indexId, members) -> {
                  for (byte[] indexKey : deriveIndexKeys(indexId, nextValue(1))) {
                    if (!members.containsKey(Keys.concat(indexKey, key))) {
                      builder.removeIndexEntry(indexId, indexKey, key);
                    }
                  }
                  if (row != null) {
                    addMembers(indexId, row);
                  }
                }));
  }

  /** Creates and fills an index; {@link #deriveIndexKeys} says how its id sets its shape. */
  public void commitCreateIndex(int indexId) {
    commitChanges(
        () -> {
          builder.putIndex(IndexDefinition.ofReady(indexId, createSpec(indexId)));
          model.indexes.put(indexId, new TreeMap<>(Keys.ORDER));
          model.rows.values().forEach(row -> addMembers(indexId, row));
        });
  }

  public void commitDropIndex(int indexId) {
    commitChanges(() -> builder.dropIndex(indexId));
    model.indexes.remove(indexId);
  }

  static IndexSpec createSpec(int indexId) {
    return IndexSpec.of("index" + indexId, "", IndexField.ofJson("/field"));
  }

  /** By id modulo 3: a few large entries; multi-valued small entries; unique, some keys long. */
  static List<byte[]> deriveIndexKeys(int indexId, byte[] value) {
    int hash = Arrays.hashCode(value) >>> 1;
    List<String> fields =
        switch (indexId % 3) {
          case 0 -> List.of("owner" + hash % 5);
          case 1 -> IntStream.range(0, hash % 3).mapToObj(n -> "tag" + (hash % 997 + n)).toList();
          default -> List.of(hash + "x".repeat(hash % 50 == 0 ? hash % 4000 : 0));
        };
    return fields.stream().map(field -> new IndexKeyBuilder().appendString(field).build()).toList();
  }

  byte[] nextKey() {
    return keyShape.createKey(random.nextInt(keyCount));
  }

  KeyRange nextKeyRange() {
    return nextRange(this::nextKey);
  }

  KeyRange nextPositionRange() {
    int indexId = random.nextInt(3);
    return nextRange(
        () -> {
          byte[] indexKey =
              deriveIndexKeys(indexId, nextValue(8)).stream().findFirst().orElse(new byte[0]);
          return random.nextBoolean() ? indexKey : Keys.concat(indexKey, nextKey());
        });
  }

  private KeyRange nextRange(Supplier<byte[]> bounds) {
    byte[] from = bounds.get();
    return switch (random.nextInt(4)) {
      case 0 -> KeyRange.ofPrefix(from);
      case 1 -> KeyRange.ofPrefix(Arrays.copyOf(from, random.nextInt(from.length + 1)));
      case 2 -> new KeyRange(from, null);
      default -> new KeyRange(from, bounds.get());
    };
  }

  private byte[] nextValue(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }

  private void commitChanges(Runnable changes) {
    model.revision++;
    builder.beginCommit(TransactionId.NONE);
    changes.run();
    builder.endCommit();
  }

  /** Deletes the row if {@code value} is null. */
  private void writeRow(byte[] key, byte[] value) {
    StoredRow previous = model.rows.remove(key);
    if (previous != null) {
      model.indexes.keySet().forEach(indexId -> removeMembers(indexId, previous));
    }
    if (value == null) {
      builder.deleteRow(key);
      return;
    }
    long createRevision = previous == null ? model.revision : previous.createRevision();
    long version = previous == null ? 1 : previous.version() + 1;
    StoredRow row = new StoredRow(key, value, createRevision, model.revision, version);
    builder.putRow(key, value, createRevision, version);
    model.rows.put(key, row);
    model.indexes.keySet().forEach(indexId -> addMembers(indexId, row));
  }

  private void addMembers(int indexId, StoredRow row) {
    for (byte[] indexKey : deriveIndexKeys(indexId, row.value())) {
      builder.addIndexEntry(indexId, indexKey, row.key());
      model.indexes.get(indexId).put(Keys.concat(indexKey, row.key()), row.key());
    }
  }

  private void removeMembers(int indexId, StoredRow row) {
    for (byte[] indexKey : deriveIndexKeys(indexId, row.value())) {
      builder.removeIndexEntry(indexId, indexKey, row.key());
      model.indexes.get(indexId).remove(Keys.concat(indexKey, row.key()));
    }
  }
}
