package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Collects the elements of a merged array, and keeps each element that the class skips between its
 * stored neighbors. A new element takes the position of a removed one, and otherwise follows the
 * skipped elements at its position.
 */
final class MergedElements {
  private final String arrayPath;
  private final List<StoredPart> stored;
  private final Set<StoredPart> removed;
  private final Map<StoredPart, Integer> storedIndexes = new HashMap<>();

  /** False for a class that sorts or deduplicates the elements, to which order means nothing. */
  private final boolean isOrdered;

  private final List<JsonTree> merged = new ArrayList<>();
  private int nextStoredIndex;
  private int lastSkippedIndex = -1;

  MergedElements(StoredPart array, List<StoredPart> removed) throws IOException {
    this.arrayPath = array.path;
    this.stored = array.getElements();
    this.removed = Set.copyOf(removed);
    stored.forEach(element -> storedIndexes.put(element, storedIndexes.size()));
    this.isOrdered =
        stored.stream()
            .filter(element -> !element.isSkipped())
            .map(element -> element.known)
            .toList()
            .equals(array.known.elements());
  }

  /** Adds {@code value}, which is {@code origin} or its edited form. */
  void addStoredElement(StoredPart origin, JsonTree value) throws IOException {
    int storedIndex = storedIndexes.getOrDefault(origin, nextStoredIndex);
    if (isOrdered && storedIndex < lastSkippedIndex) {
      throw new IOException(
          "the put reorders array '%s' around its element %d, which the class skips"
              .formatted(arrayPath, lastSkippedIndex));
    }
    advanceTo(storedIndex + 1);
    merged.add(value);
  }

  void addNewElement(JsonTree value) {
    while (nextStoredIndex < stored.size() && stored.get(nextStoredIndex).isSkipped()) {
      advanceTo(nextStoredIndex + 1);
    }
    if (nextStoredIndex < stored.size() && removed.contains(stored.get(nextStoredIndex))) {
      nextStoredIndex++;
    }
    merged.add(value);
  }

  JsonTree buildArray() {
    advanceTo(stored.size());
    return new ArrayTree(merged);
  }

  /** Adds the skipped elements below {@code endIndex}. */
  private void advanceTo(int endIndex) {
    for (; nextStoredIndex < endIndex; nextStoredIndex++) {
      if (stored.get(nextStoredIndex).isSkipped()) {
        merged.add(stored.get(nextStoredIndex).stored);
        lastSkippedIndex = nextStoredIndex;
      }
    }
  }
}
