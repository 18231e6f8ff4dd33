package io.revmirror.client.internal.codec.decoder;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The elements that a collection had when it was decoded, as a node of a linked list. */
final class CollectionSnapshot {
  private final Collection<? extends @Nullable Object> collection;
  private final @Nullable Object[] elements;
  private final @Nullable CollectionSnapshot previous;

  CollectionSnapshot(
      Collection<? extends @Nullable Object> collection, @Nullable CollectionSnapshot previous) {
    this.collection = collection;
    this.elements = collection.toArray();
    this.previous = previous;
  }

  /** Returns whether each collection up to {@code last} still holds the same instances. */
  @SuppressWarnings("ReferenceEquality") // Each nested collection has its own snapshot.
  static boolean areUnchanged(@Nullable CollectionSnapshot last) {
    for (CollectionSnapshot snapshot = last; snapshot != null; snapshot = snapshot.previous) {
      if (snapshot.collection.size() != snapshot.elements.length) {
        return false;
      }
      int index = 0;
      for (Object element : snapshot.collection) {
        if (element != snapshot.elements[index++]) {
          return false;
        }
      }
    }
    return true;
  }
}
