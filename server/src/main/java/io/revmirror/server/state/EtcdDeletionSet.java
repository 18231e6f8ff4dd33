package io.revmirror.server.state;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.model.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The etcd deletions between two commits. Beyond {@link #MAX_BYTES}, a few ranges that enclose them
 * replace them, so a revert may skip more rows but never fewer.
 */
public final class EtcdDeletionSet {
  public static final int MAX_BYTES = 256 << 10;

  /** With the longest keys, these take about half of {@link #MAX_BYTES}. */
  private static final int MAX_MERGED_COUNT = 16;

  private final Set<EtcdDeletion> deletions = new LinkedHashSet<>();
  private int byteCount;

  /** Returns false if the set already has {@code deletion}. */
  public boolean addDeletion(EtcdDeletion deletion) {
    if (!deletions.add(deletion)) {
      return false;
    }
    byteCount += deletion.estimateBytes();
    if (byteCount > MAX_BYTES) {
      deletions.addAll(mergeDeletions(removeAll()));
      byteCount = deletions.stream().mapToInt(EtcdDeletion::estimateBytes).sum();
    }
    return true;
  }

  public List<EtcdDeletion> listDeletions() {
    return List.copyOf(deletions);
  }

  public List<EtcdDeletion> removeAll() {
    List<EtcdDeletion> removed = listDeletions();
    deletions.clear();
    byteCount = 0;
    return removed;
  }

  /**
   * Keeps the gaps between the ranges with the shortest common prefixes, such as between tables.
   */
  private static List<EtcdDeletion> mergeDeletions(List<EtcdDeletion> deletions) {
    List<KeyRange> ranges =
        new RangeSet(deletions.stream().map(EtcdDeletion::range).toList()).getRanges();
    List<CommitAuthor> authors = deletions.stream().map(EtcdDeletion::author).distinct().toList();
    CommitAuthor author = authors.size() == 1 ? authors.getFirst() : CommitAuthor.STORE;
    List<Integer> lastIndexes =
        IntStream.range(0, ranges.size())
            .boxed()
            .sorted(Comparator.comparingInt(index -> getCommonPrefixLength(ranges, index)))
            .limit(MAX_MERGED_COUNT)
            .sorted()
            .toList();
    List<EtcdDeletion> merged = new ArrayList<>();
    int firstIndex = 0;
    for (int lastIndex : lastIndexes) {
      KeyRange range =
          new KeyRange(ranges.get(firstIndex).from(), ranges.get(lastIndex).toExclusive());
      merged.add(new EtcdDeletion(range, author));
      firstIndex = lastIndex + 1;
    }
    return merged;
  }

  /**
   * Compares the starts of the range at {@code index} and the next. Returns -1 for the last one.
   */
  private static int getCommonPrefixLength(List<KeyRange> ranges, int index) {
    return index + 1 < ranges.size()
        ? Arrays.mismatch(ranges.get(index).from(), ranges.get(index + 1).from())
        : -1;
  }
}
