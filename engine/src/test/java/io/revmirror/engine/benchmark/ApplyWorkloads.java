package io.revmirror.engine.benchmark;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Generates batches for a table of devices with an index by owner. Owners' sizes are skewed. */
final class ApplyWorkloads {
  enum Kind {
    /** Fills every second key of the table, in key order. */
    LOAD,
    UPDATE,
    /** An update that changes the owner. */
    MOVE,
    INSERT,
    DELETE,
    /** Of twelve rows, ten updates, one move, and one insertion or deletion. */
    FLEET,
    /** A move that writes a value of 2,000 bytes, among 100,000 rows. */
    WIDE,
    /** Adds the rows in key order to a second index, which any other kind drops. */
    BACKFILL
  }

  static final int OWNER_INDEX_ID = 1;

  private static final int BACKFILLED_INDEX_ID = 2;
  private static final boolean HAS_JSON_VALUES = Boolean.getBoolean("json");

  /** If positive, neighboring keys differ either near their start or near their end. */
  private static final int KEYS_PER_DIRECTORY = Integer.getInteger("keysPerDirectory", 0);

  private static final int ABSENT = -1;
  private static final int VALUE_BYTES = 126;
  private static final int WIDE_VALUE_BYTES = 2000;
  private static final int WIDE_KEY_COUNT = 200_000;
  private static final int MAX_ADDED_KEY_COUNT = 20_000_000;

  /** A null {@code value} deletes the row, and an empty one leaves it unchanged. */
  private record Change(int indexId, byte[] key, byte[] value, int oldOwner, int newOwner) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Set<Integer> commitKeyNumbers = new HashSet<>();
  private final int keyCount;
  private final int[] owners;
  private ChangeBatchBuilder builder = new ChangeBatchBuilder(1, 0);
  private int loadedKeyCount;
  private int backfilledKeyCount;

  ApplyWorkloads(int rowCount) {
    keyCount = 2 * rowCount;
    owners = new int[keyCount + MAX_ADDED_KEY_COUNT];
    Arrays.fill(owners, ABSENT);
    builder.beginCommit(TransactionId.NONE).putIndex(defineIndex(OWNER_INDEX_ID)).endCommit();
  }

  byte[] createBatch(Kind kind, int commitCount, int commitRowCount) {
    for (int commit = 0; commit < commitCount; commit++) {
      commitKeyNumbers.clear();
      builder.beginCommit(TransactionId.NONE);
      if (backfilledKeyCount > 0 && (kind != Kind.BACKFILL || backfilledKeyCount >= keyCount)) {
        builder.dropIndex(BACKFILLED_INDEX_ID);
        backfilledKeyCount = 0;
      }
      if (backfilledKeyCount == 0 && kind == Kind.BACKFILL) {
        builder.putIndex(defineIndex(BACKFILLED_INDEX_ID));
      }
      writeChanges(Stream.generate(() -> createChange(kind)).limit(commitRowCount).toList());
      builder.endCommit();
    }
    ChangeBatch batch = builder.build();
    builder = new ChangeBatchBuilder(batch.getRevision(), batch.getHistoryHash());
    return batch.getBytes();
  }

  /** Uses the order of a store node: removed members, rows, added members. */
  private void writeChanges(List<Change> changes) {
    for (Change change : changes) {
      if (change.oldOwner != ABSENT && change.oldOwner != change.newOwner) {
        builder.removeIndexEntry(change.indexId, encodeOwner(change.oldOwner), change.key);
      }
    }
    for (Change change : changes) {
      if (change.value == null) {
        builder.deleteRow(change.key);
      } else if (change.value.length > 0) {
        builder.putRow(change.key, change.value, 2, 2);
      }
    }
    for (Change change : changes) {
      if (change.newOwner != ABSENT && change.oldOwner != change.newOwner) {
        builder.addIndexEntry(change.indexId, encodeOwner(change.newOwner), change.key);
      }
    }
  }

  private Change createChange(Kind kind) {
    return switch (kind) {
      case LOAD -> {
        loadedKeyCount += 2;
        yield writeRow(loadedKeyCount - 2, chooseOwner(), VALUE_BYTES);
      }
      case UPDATE -> {
        int keyNumber = chooseKeyNumber(keyCount, true);
        yield writeRow(keyNumber, owners[keyNumber], VALUE_BYTES);
      }
      case MOVE -> writeRow(chooseKeyNumber(keyCount, true), chooseOwner(), VALUE_BYTES);
      case INSERT -> writeRow(chooseKeyNumber(keyCount, false), chooseOwner(), VALUE_BYTES);
      case DELETE -> writeRow(chooseKeyNumber(keyCount, true), ABSENT, 0);
      case FLEET ->
          createChange(
              switch (random.nextInt(24)) {
                case 0 -> Kind.INSERT;
                case 1 -> Kind.DELETE;
                case 2, 3 -> Kind.MOVE;
                default -> Kind.UPDATE;
              });
      case WIDE -> writeRow(chooseKeyNumber(WIDE_KEY_COUNT, true), chooseOwner(), WIDE_VALUE_BYTES);
      case BACKFILL -> backfillRow();
    };
  }

  private Change backfillRow() {
    while (true) {
      int keyNumber = backfilledKeyCount++ % keyCount;
      if (owners[keyNumber] != ABSENT) {
        return new Change(
            BACKFILLED_INDEX_ID, encodeKey(keyNumber), new byte[0], ABSENT, owners[keyNumber]);
      }
    }
  }

  private Change writeRow(int keyNumber, int owner, int valueBytes) {
    int oldOwner = owners[keyNumber];
    owners[keyNumber] = owner;
    byte[] value = createValue(valueBytes + random.nextInt(8));
    return new Change(
        OWNER_INDEX_ID, encodeKey(keyNumber), owner == ABSENT ? null : value, oldOwner, owner);
  }

  private byte[] createValue(int length) {
    StringBuilder json = new StringBuilder();
    while (HAS_JSON_VALUES && json.length() < length) {
      json.append(
          "{\"owner\":\"org-%08x\",\"serial\":\"%016x\",\"model\":\"tracker-%d\",\"state\":\"active\",\"odometer\":%d,\"updated\":%d}"
              .formatted(
                  random.nextInt(),
                  random.nextLong(),
                  random.nextInt(6),
                  random.nextInt(900_000),
                  random.nextInt(1_760_000_000, 1_790_000_000)));
    }
    byte[] value = Arrays.copyOf(Keys.fromString(json.toString()), length);
    if (!HAS_JSON_VALUES) {
      random.nextBytes(value);
    }
    return value;
  }

  private int chooseKeyNumber(int limit, boolean isPresent) {
    while (true) {
      int keyNumber = random.nextInt(limit);
      if ((owners[keyNumber] != ABSENT) == isPresent && commitKeyNumbers.add(keyNumber)) {
        return keyNumber;
      }
    }
  }

  byte[] chooseKey() {
    return encodeKey(random.nextInt(keyCount) & -2);
  }

  byte[] chooseIndexKey() {
    return encodeOwner(chooseOwner());
  }

  private int chooseOwner() {
    return (int) (keyCount / 40.0 * Math.pow(random.nextDouble(), 3));
  }

  private static byte[] encodeKey(int keyNumber) {
    String directory =
        KEYS_PER_DIRECTORY == 0
            ? ""
            : HexFormat.of().toHexDigits(keyNumber / KEYS_PER_DIRECTORY * 61) + "/sensors/";
    return Keys.fromString(
        "devices/" + directory + HexFormat.of().toHexDigits(keyNumber * 0x1F3D5B79A1L));
  }

  private static byte[] encodeOwner(int owner) {
    return new IndexKeyBuilder()
        .appendString("org-" + HexFormat.of().toHexDigits(owner * 0x9E3779B9))
        .build();
  }

  private static IndexDefinition defineIndex(int indexId) {
    return IndexDefinition.ofReady(
        indexId, IndexSpec.of("index" + indexId, "devices/", IndexField.ofJson("/owner")));
  }
}
