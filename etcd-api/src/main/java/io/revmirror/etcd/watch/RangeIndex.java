package io.revmirror.etcd.watch;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An interval tree of key ranges: a treap in order of their starts, in which each entry also holds
 * the highest end of its subtree. Not thread-safe.
 */
final class RangeIndex<T> {
  /** One range with its value. */
  static final class Entry<T> {
    private final KeyRange range;
    private final T value;

    /** Orders the entries with equal starts. */
    private final long sequence;

    private final int priority;
    private byte @Nullable [] maxEnd;
    private @Nullable Entry<T> left;
    private @Nullable Entry<T> right;

    private Entry(KeyRange range, T value, long sequence, int priority) {
      this.range = range;
      this.value = value;
      this.sequence = sequence;
      this.priority = priority;
      maxEnd = range.toExclusive();
    }

    private boolean precedes(Entry<T> other) {
      int order = Keys.ORDER.compare(range.from(), other.range.from());
      return order != 0 ? order < 0 : sequence < other.sequence;
    }

    private Entry<T> setChildren(@Nullable Entry<T> newLeft, @Nullable Entry<T> newRight) {
      left = newLeft;
      right = newRight;
      maxEnd = range.toExclusive();
      includeEnd(newLeft);
      includeEnd(newRight);
      return this;
    }

    private void includeEnd(@Nullable Entry<T> child) {
      if (child != null
          && maxEnd != null
          && (child.maxEnd == null || Keys.ORDER.compare(child.maxEnd, maxEnd) > 0)) {
        maxEnd = child.maxEnd;
      }
    }
  }

  private final SplittableRandom random = new SplittableRandom(0);
  private @Nullable Entry<T> root;
  private long nextSequence;

  boolean isEmpty() {
    return root == null;
  }

  /** Returns the argument for {@link #removeEntry}. */
  Entry<T> addEntry(KeyRange range, T value) {
    Entry<T> entry = new Entry<>(range, value, nextSequence++, random.nextInt());
    root = insertEntry(root, entry);
    return entry;
  }

  void removeEntry(Entry<T> entry) {
    root = removeEntry(root, entry);
  }

  /**
   * Visits each entry whose range contains any of {@code sortedKeys} once. It searches only the
   * subtrees that span a key. {@code visitor} must not change this index.
   */
  void visitMatches(List<byte[]> sortedKeys, Consumer<T> visitor) {
    visitMatches(root, sortedKeys, 0, sortedKeys.size(), visitor);
  }

  void visitAll(Consumer<T> visitor) {
    visitSubtree(root, visitor);
  }

  private void visitSubtree(@Nullable Entry<T> node, Consumer<T> visitor) {
    if (node != null) {
      visitSubtree(node.left, visitor);
      visitor.accept(node.value);
      visitSubtree(node.right, visitor);
    }
  }

  private void visitMatches(
      @Nullable Entry<T> node, List<byte[]> keys, int fromIndex, int toIndex, Consumer<T> visitor) {
    if (node == null) {
      return;
    }
    int endIndex =
        node.maxEnd == null ? toIndex : findCeilingIndex(keys, fromIndex, toIndex, node.maxEnd);
    if (fromIndex == endIndex) {
      return;
    }
    visitMatches(node.left, keys, fromIndex, endIndex, visitor);
    int startIndex = findCeilingIndex(keys, fromIndex, endIndex, node.range.from());
    if (startIndex < endIndex && node.range.contains(keys.get(startIndex))) {
      visitor.accept(node.value);
    }
    visitMatches(node.right, keys, startIndex, endIndex, visitor);
  }

  /** Returns the index of the first key from {@code bound} on, or else {@code toIndex}. */
  private static int findCeilingIndex(List<byte[]> keys, int fromIndex, int toIndex, byte[] bound) {
    int low = fromIndex;
    int high = toIndex;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Keys.ORDER.compare(keys.get(middle), bound) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Entry<T> insertEntry(@Nullable Entry<T> node, Entry<T> entry) {
    if (node == null) {
      return entry;
    }
    if (entry.precedes(node)) {
      Entry<T> child = insertEntry(node.left, entry);
      return child.priority > node.priority
          ? child.setChildren(child.left, node.setChildren(child.right, node.right))
          : node.setChildren(child, node.right);
    }
    Entry<T> child = insertEntry(node.right, entry);
    return child.priority > node.priority
        ? child.setChildren(node.setChildren(node.left, child.left), child.right)
        : node.setChildren(node.left, child);
  }

  private @Nullable Entry<T> removeEntry(@Nullable Entry<T> node, Entry<T> entry) {
    if (node == null) {
      return null;
    }
    if (node.sequence == entry.sequence) {
      return joinSubtrees(node.left, node.right);
    }
    return entry.precedes(node)
        ? node.setChildren(removeEntry(node.left, entry), node.right)
        : node.setChildren(node.left, removeEntry(node.right, entry));
  }

  private @Nullable Entry<T> joinSubtrees(@Nullable Entry<T> left, @Nullable Entry<T> right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return left.priority > right.priority
        ? left.setChildren(left.left, joinSubtrees(left.right, right))
        : right.setChildren(joinSubtrees(left, right.left), right.right);
  }
}
