package io.revmirror.server.commit;

import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.commit.StoreModel.Device;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A random request, applied to the model as it is generated so that its reply is predicted. */
final class RandomTransaction {
  static final IndexSpec BY_TAG = IndexSpec.of("by_tag", "d/", IndexField.ofJson("/tags"));
  static final IndexSpec BY_SERIAL =
      IndexSpec.of("by_serial", "d/", IndexField.ofJson("/serial", FieldType.INTEGER)).asUnique();

  private static final int TAG_INDEX_ID = 1;
  private static final int SERIAL_INDEX_ID = 2;
  private static final int SERIAL_COUNT = 60;

  private final SplittableRandom random;
  private final StoreModel model;
  private final long readRevision;
  private final TestTransaction request;
  private final NavigableMap<String, Device> rows;
  private final NavigableSet<String> deletedKeys = new TreeSet<>();
  private boolean hasConflict;
  private boolean hasFailedRowGuard;
  private boolean hasFailedCountGuard;

  RandomTransaction(
      SplittableRandom random, StoreModel model, TestSession session, long readRevision) {
    this.random = random;
    this.model = model;
    this.readRevision = readRevision;
    this.request = session.beginTransactionAt(readRevision);
    this.rows = model.copyRows();
    IntStream.range(0, random.nextInt(4)).forEach(_ -> addRead());
    IntStream.range(0, random.nextInt(2)).forEach(_ -> addRowGuard());
    IntStream.range(0, random.nextInt(4)).forEach(_ -> addWrite());
    IntStream.range(0, random.nextInt(2)).forEach(_ -> addCountGuard());
  }

  static String chooseKey(SplittableRandom random) {
    return "d/" + random.nextInt(25);
  }

  TestTransaction getRequest() {
    return request;
  }

  /** Commits to the model if the store must, and returns the error code or the revision. */
  Object applyToModel() {
    if (hasConflict) {
      return ErrorCode.CONFLICT;
    }
    if (hasFailedRowGuard) {
      return ErrorCode.GUARD_FAILED;
    }
    if (rows.values().stream().map(Device::serial).distinct().count() < rows.size()) {
      return ErrorCode.UNIQUE_VIOLATION;
    }
    if (hasFailedCountGuard) {
      return ErrorCode.GUARD_FAILED;
    }
    if (!rows.equals(model.copyRows()) || !deletedKeys.isEmpty()) {
      model.addRevision(rows, deletedKeys);
    }
    return model.getRevision();
  }

  /**
   * Adds a read of the rows in a range of tags. Each bound may be within an entry, as a limit makes
   * it.
   */
  void addRowsRead() {
    String fromTag = chooseTag();
    String toTag = random.nextInt(3) == 0 ? chooseTag() : fromTag;
    String fromKey = random.nextBoolean() ? "" : chooseKey(random);
    String toKey = random.nextBoolean() ? "e" : chooseKey(random);
    KeyRange positions = new KeyRange(buildPosition(fromTag, fromKey), buildPosition(toTag, toKey));
    request
        .readRange(TAG_INDEX_ID, positions)
        .readRange(ReadRange.getUpdateSpace(TAG_INDEX_ID), positions);
    StoreModel.Query query =
        all ->
            StoreModel.findTagMembers(all, "t", "u").stream()
                .filter(
                    member ->
                        member.compareTo(fromTag + " " + fromKey) >= 0
                            && member.compareTo(toTag + " " + toKey) < 0)
                .map(member -> List.of(member, all.get(member.substring(member.indexOf(' ') + 1))))
                .toList();
    hasConflict |= model.hasChanged(query, readRevision);
  }

  private static byte[] buildPosition(String tag, String key) {
    return Keys.concat(TestTransaction.getEntryRange(tag).from(), Keys.fromString(key));
  }

  private void addRead() {
    String key = chooseKey(random);
    StoreModel.Query query =
        switch (random.nextInt(5)) {
          case 0 -> {
            request.readKey(key);
            hasConflict |= model.hasDeletion(key, key + "\0", readRevision);
            yield all -> Optional.ofNullable(all.get(key));
          }
          case 1 -> {
            String end = key + random.nextInt(10);
            request.readRange(
                Keys.ROW_SPACE, new KeyRange(Keys.fromString(key), Keys.fromString(end)));
            hasConflict |= model.hasDeletion(key, end, readRevision);
            yield all -> all.subMap(key, end);
          }
          case 2 -> {
            long serial = random.nextInt(SERIAL_COUNT);
            request.readRange(
                SERIAL_INDEX_ID,
                KeyRange.ofPrefix(new IndexKeyBuilder().appendInteger(serial).build()));
            yield all -> StoreModel.findKeysBySerial(all, serial);
          }
          default -> addTagRead();
        };
    hasConflict |= model.hasChanged(query, readRevision);
  }

  private StoreModel.Query addTagRead() {
    String from = chooseTag();
    String to = random.nextInt(3) == 0 ? chooseTag() : from;
    byte[] end = TestTransaction.getEntryRange(to).toExclusive();
    request.readRange(TAG_INDEX_ID, new KeyRange(TestTransaction.getEntryRange(from).from(), end));
    return all -> from.compareTo(to) > 0 ? Set.of() : StoreModel.findTagMembers(all, from, to);
  }

  private void addRowGuard() {
    String key = chooseKey(random);
    Device device = rows.get(key);
    if (device == null || random.nextInt(8) == 0) {
      request.addGuard(new Guard.KeyAbsent(Keys.fromString(key)));
      hasFailedRowGuard |= device != null;
    } else {
      long modRevision = device.modRevision() - random.nextInt(8) / 7;
      request.addGuard(new Guard.ModRevisionEquals(Keys.fromString(key), modRevision));
      hasFailedRowGuard |= modRevision != device.modRevision();
    }
  }

  private void addCountGuard() {
    String tag = chooseTag();
    KeyRange entry = TestTransaction.getEntryRange(tag);
    int memberCount = StoreModel.findTagMembers(rows, tag, tag).size();
    int bound = Math.max(0, memberCount + random.nextInt(-1, 2));
    if (random.nextBoolean()) {
      request.addGuard(new Guard.IndexCountAtMost(TAG_INDEX_ID, entry, bound));
      hasFailedCountGuard |= memberCount > bound;
    } else {
      request.addGuard(new Guard.IndexCountAtLeast(TAG_INDEX_ID, entry, bound));
      hasFailedCountGuard |= memberCount < bound;
    }
  }

  private void addWrite() {
    String key = chooseKey(random);
    String otherKey = chooseKey(random);
    Device device = rows.get(key);
    Device otherDevice = rows.get(otherKey);
    int choice = random.nextInt(6);
    if (choice == 0) {
      request.deleteRow(key);
      rows.remove(key);
      deletedKeys.add(key);
    } else if (choice == 1 && device != null) {
      request.addWrite(new Write.Increment(Keys.fromString(key), "/serial", -1));
      updateModelRow(key, device.tags(), device.serial() - 1);
    } else if (choice == 2 && device != null && otherDevice != null) {
      request.putRow(key, updateModelRow(key, device.tags(), otherDevice.serial()));
      request.putRow(otherKey, updateModelRow(otherKey, otherDevice.tags(), device.serial()));
    } else {
      Set<String> tags =
          new TreeSet<>(Stream.generate(this::chooseTag).limit(random.nextInt(4)).toList());
      request.putRow(key, updateModelRow(key, tags, random.nextInt(SERIAL_COUNT)));
    }
  }

  private String updateModelRow(String key, Set<String> tags, long serial) {
    long revision = model.getRevision() + 1;
    long createRevision = rows.containsKey(key) ? rows.get(key).createRevision() : revision;
    long version = createRevision == revision ? 1 : model.copyRows().get(key).version() + 1;
    rows.put(key, new Device(tags, serial, createRevision, revision, version));
    return rows.get(key).formatJson();
  }

  private String chooseTag() {
    return "t" + random.nextInt(14);
  }
}
