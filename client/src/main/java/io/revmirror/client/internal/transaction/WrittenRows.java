package io.revmirror.client.internal.transaction;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.internal.Failures;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows as an attempt has written them. An update stays deferred until its row is read, so that
 * an update alone adds nothing to the read set.
 */
final class WrittenRows {
  /** {@code row} is null for a deleted key. */
  private record WrittenRow(@Nullable StoredRow row, int firstLogIndex) {}

  private final Map<byte[], WrittenRow> rows = new TreeMap<>(Keys.ORDER);

  private final NavigableMap<byte[], List<Write.Update>> deferredUpdates =
      new TreeMap<>(Keys.ORDER);

  /** The key of each change to {@code rows}, from which overlays catch up. */
  private final List<byte[]> log = new ArrayList<>();

  /** Every update, deferred or not, from which overlays catch up. */
  private final List<Write.Update> updateLog = new ArrayList<>();

  /** Records a put or, if {@code value} is null, a delete. */
  void setValue(byte[] key, byte @Nullable [] value) {
    deferredUpdates.remove(key);
    StoredRow row = value == null ? null : new StoredRow(key, value, 0, 0, 0);
    rows.compute(
        key,
        (_, previous) ->
            new WrittenRow(row, previous == null ? log.size() : previous.firstLogIndex()));
    log.add(key);
  }

  void deferUpdate(Write.Update update) {
    deferredUpdates.computeIfAbsent(update.key(), _ -> new ArrayList<>()).add(update);
    updateLog.add(update);
  }

  List<Write.Update> getUpdateLog() {
    return updateLog;
  }

  boolean hasDeferredUpdate(KeyRange keys) {
    return !keys.selectEntries(deferredUpdates).isEmpty();
  }

  /** Applies the deferred updates in {@code keys}; {@code baseReader} gives unwritten rows. */
  void applyUpdates(KeyRange keys, Function<byte[], @Nullable StoredRow> baseReader) {
    if (deferredUpdates.isEmpty()) {
      return;
    }
    for (byte[] key : List.copyOf(selectRange(deferredUpdates.navigableKeySet(), keys))) {
      StoredRow row = containsKey(key) ? getRow(key) : baseReader.apply(key);
      byte[] value = row == null ? null : row.value();
      try {
        for (Write.Update update : requireNonNull(deferredUpdates.get(key))) {
          value = update.applyTo(value);
        }
      } catch (InvalidValueException e) {
        throw Failures.fromInvalidValue(e);
      }
      setValue(key, value);
    }
  }

  boolean containsKey(byte[] key) {
    return rows.containsKey(key);
  }

  /** Returns whether {@code key} was written when {@link #getLogSize} was {@code logSize}. */
  boolean containsKeyAt(byte[] key, int logSize) {
    WrittenRow written = rows.get(key);
    return written != null && written.firstLogIndex() < logSize;
  }

  /** Returns the written row, whose arrays the commit shares, or null if there is none. */
  @Nullable StoredRow getRow(byte[] key) {
    WrittenRow written = rows.get(key);
    return written == null ? null : written.row();
  }

  boolean isEmpty() {
    return rows.isEmpty() && deferredUpdates.isEmpty();
  }

  int getLogSize() {
    return log.size();
  }

  byte[] getLoggedKey(int logIndex) {
    return log.get(logIndex);
  }

  static NavigableSet<byte[]> selectRange(NavigableSet<byte[]> keys, KeyRange range) {
    byte[] toExclusive = range.isEmpty() ? range.from() : range.toExclusive();
    return toExclusive == null
        ? keys.tailSet(range.from(), true)
        : keys.subSet(range.from(), true, toExclusive, false);
  }
}
