package io.revmirror.client.internal.transaction;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.read.RowSource;
import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The effect of an attempt's own writes on one space. It is brought up to date only when a query
 * needs it, and derives the positions of each write once, so that alternating writes and queries do
 * not cost their product.
 */
final class SpaceOverlay {

  /** A row at one position of the space. */
  record Member(byte[] indexKey, StoredRow row) {
    byte[] getPosition() {
      return Keys.concat(indexKey, row.key());
    }
  }

  private final int space;
  private final KeyRange coveredKeys;
  private final Function<StoredRow, List<byte[]>> indexKeyExtractor;
  private final RowSource base;
  private final WrittenRows writtenRows;

  /** The members that written rows contribute, by position. */
  private final NavigableMap<byte[], Member> addedMembers = new TreeMap<>(Keys.ORDER);

  private final Map<byte[], List<Member>> addedMembersByKey = new TreeMap<>(Keys.ORDER);

  /** The positions that the written keys have in {@code base}. Only counts need them. */
  private final NavigableSet<byte[]> hiddenPositions = new TreeSet<>(Keys.ORDER);

  private int addedLogIndex;
  private int hiddenLogIndex;

  SpaceOverlay(int space, RowSource base, WrittenRows writtenRows) {
    this.space = space;
    this.base = base;
    this.writtenRows = writtenRows;
    if (space == Keys.ROW_SPACE) {
      coveredKeys = KeyRange.ALL;
      indexKeyExtractor = _ -> List.of(RowSource.NO_INDEX_KEY);
    } else {
      IndexDefinition index = requireNonNull(base.getCatalog().findById(space));
      coveredKeys = KeyRange.ofPrefix(index.spec().keyPrefix());
      RowParser parser = new RowParser(List.of(index.spec()));
      IndexKeyExtractor extractor = new IndexKeyExtractor(index);
      indexKeyExtractor =
          row ->
              row.modRevision() == 0
                  ? extractor.extractNewKeys(parser.openNewRow(row))
                  : extractor.extractStoredKeys(parser.openIndexedRow(row));
    }
  }

  static List<Member> collectMembers(
      RowSource source, int space, KeyRange range, boolean reverse, long limit) {
    List<Member> members = new ArrayList<>();
    source.scanMembers(
        space, range, reverse, limit, (indexKey, row) -> members.add(new Member(indexKey, row)));
    return members;
  }

  /** Returns the keys whose values decide which members {@code range} has. */
  KeyRange getRelevantKeys(KeyRange range) {
    return space == Keys.ROW_SPACE ? range : coveredKeys;
  }

  /** Merges the members of unwritten rows in {@code base} with those of written rows. */
  List<Member> findMembers(KeyRange range, boolean reverse, long limit) {
    NavigableMap<byte[], Member> members =
        new TreeMap<>(reverse ? Keys.ORDER.reversed() : Keys.ORDER);
    copyAddedMembers(range, reverse, limit)
        .forEach(member -> members.put(member.getPosition(), member));
    findUnwrittenMembers(range, reverse, limit)
        .forEach(member -> members.put(member.getPosition(), member));
    return members.values().stream().limit(limit).toList();
  }

  long countMembers(KeyRange range) {
    updateAddedMembers();
    for (; hiddenLogIndex < writtenRows.getLogSize(); hiddenLogIndex++) {
      byte[] key = writtenRows.getLoggedKey(hiddenLogIndex);
      if (coveredKeys.contains(key)) {
        deriveMembers(base.getRow(key))
            .forEach(member -> hiddenPositions.add(member.getPosition()));
      }
    }
    return base.countMembers(space, range)
        - WrittenRows.selectRange(hiddenPositions, range).size()
        + WrittenRows.selectRange(addedMembers.navigableKeySet(), range).size();
  }

  /** Scans in growing pages, since one written row can hide any number of members. */
  private List<Member> findUnwrittenMembers(KeyRange range, boolean reverse, long limit) {
    List<Member> members = new ArrayList<>();
    KeyRange remainingRange = range;
    for (long pageLimit = limit; members.size() < limit; pageLimit *= 2) {
      List<Member> page = collectMembers(base, space, remainingRange, reverse, pageLimit);
      page.stream()
          .filter(member -> !writtenRows.containsKey(member.row().key()))
          .forEach(members::add);
      if (page.size() < pageLimit) {
        break;
      }
      remainingRange = range.getRemainingRange(page.getLast().getPosition(), reverse);
    }
    return members;
  }

  private List<Member> copyAddedMembers(KeyRange range, boolean reverse, long limit) {
    updateAddedMembers();
    NavigableSet<byte[]> positions = WrittenRows.selectRange(addedMembers.navigableKeySet(), range);
    Iterator<byte[]> iterator = reverse ? positions.descendingIterator() : positions.iterator();
    List<Member> members = new ArrayList<>();
    while (members.size() < limit && iterator.hasNext()) {
      Member member = requireNonNull(addedMembers.get(iterator.next()));
      members.add(new Member(member.indexKey(), RowSource.copyRow(member.row())));
    }
    return members;
  }

  private void updateAddedMembers() {
    for (; addedLogIndex < writtenRows.getLogSize(); addedLogIndex++) {
      byte[] key = writtenRows.getLoggedKey(addedLogIndex);
      List<Member> members = deriveMembers(writtenRows.getRow(key));
      List<Member> previousMembers = addedMembersByKey.put(key, members);
      if (previousMembers != null) {
        previousMembers.forEach(member -> addedMembers.remove(member.getPosition()));
      }
      members.forEach(member -> addedMembers.put(member.getPosition(), member));
    }
  }

  private List<Member> deriveMembers(@Nullable StoredRow row) {
    if (row == null || !coveredKeys.contains(row.key())) {
      return List.of();
    }
    try {
      return indexKeyExtractor.apply(row).stream()
          .map(indexKey -> new Member(indexKey, row))
          .toList();
    } catch (InvalidValueException e) {
      throw Failures.fromInvalidValue(e);
    }
  }
}
