package io.revmirror.server.state;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.batch.EtcdDeletion;
import io.revmirror.engine.model.KeyRange;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The etcd deletions between two commits. Beyond {@link #MAX_BYTES}, one range that encloses them
 * replaces them, so a revert may skip more rows but never fewer.
 */
public final class EtcdDeletionSet {
  public static final int MAX_BYTES = 256 << 10;

  private final Set<EtcdDeletion> deletions = new LinkedHashSet<>();
  private int byteCount;

  /** Returns false if the set already has {@code deletion}. */
  public boolean addDeletion(EtcdDeletion deletion) {
    if (!deletions.add(deletion)) {
      return false;
    }
    byteCount += deletion.estimateBytes();
    if (byteCount > MAX_BYTES) {
      addDeletion(mergeDeletions(removeAll()));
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

  private static EtcdDeletion mergeDeletions(List<EtcdDeletion> deletions) {
    List<KeyRange> ranges =
        new RangeSet(deletions.stream().map(EtcdDeletion::range).toList()).getRanges();
    List<CommitAuthor> authors = deletions.stream().map(EtcdDeletion::author).distinct().toList();
    return new EtcdDeletion(
        new KeyRange(ranges.getFirst().from(), ranges.getLast().toExclusive()),
        authors.size() == 1 ? authors.getFirst() : CommitAuthor.STORE);
  }
}
