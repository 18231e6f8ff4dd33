package io.revmirror.client.internal.codec;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds, in linear time, the stored elements that each element of a new array came from: those that
 * the class reads as an equal value, or else the one with an equal id that is unique in both
 * arrays.
 */
final class ElementMatcher {
  private final Map<JsonTree, Deque<StoredPart>> unmatchedByValue = new LinkedHashMap<>();
  private final List<List<StoredPart>> origins = new ArrayList<>();

  ElementMatcher(StoredPart array, List<JsonTree> updated) throws IOException {
    for (StoredPart element : array.getElements()) {
      if (!element.isSkipped()) {
        getUnmatched(element.known).add(element);
      }
    }
    matchByValue(array, updated);
    matchById(array.getElements(), updated);
  }

  /** Returns none for a new element, and several if a set has deduplicated them. */
  List<StoredPart> getOrigins(int updatedIndex) {
    return origins.get(updatedIndex);
  }

  List<StoredPart> getRemovedElements() {
    return unmatchedByValue.values().stream().flatMap(Deque::stream).toList();
  }

  private void matchByValue(StoredPart array, List<JsonTree> updated) throws IOException {
    Map<JsonTree, Long> knownCounts = countValues(array.known.elements().stream());
    Map<JsonTree, Long> updatedCounts = countValues(updated.stream());
    Map<JsonTree, Long> visitedCounts = new HashMap<>();
    for (JsonTree value : updated) {
      Deque<StoredPart> candidates = getUnmatched(value);
      long occurrence = visitedCounts.merge(value, 1L, Long::sum);
      long updatedCount = updatedCounts.getOrDefault(value, 0L);
      boolean isDuplicateRemoved = updatedCount < knownCounts.getOrDefault(value, 0L);
      if (isDuplicateRemoved
          && occurrence == 1
          && candidates.stream().map(candidate -> candidate.stored).distinct().count() > 1) {
        throw StoredForms.createAmbiguityException(array.path);
      }
      if (occurrence == updatedCount && !isDuplicateRemoved) {
        origins.add(List.copyOf(candidates));
        candidates.clear();
      } else {
        origins.add(candidates.isEmpty() ? List.of() : List.of(candidates.remove()));
      }
    }
  }

  private void matchById(List<StoredPart> stored, List<JsonTree> updated) {
    Map<JsonTree, List<StoredPart>> storedById =
        stored.stream().collect(Collectors.groupingBy(StoredPart::getId));
    Map<JsonTree, Long> updatedIdCounts = countValues(updated.stream().map(JsonTree::getId));
    for (int index = 0; index < updated.size(); index++) {
      JsonTree id = updated.get(index).getId();
      List<StoredPart> candidates = storedById.getOrDefault(id, List.of());
      if (origins.get(index).isEmpty()
          && !id.isNullOrAbsent()
          && candidates.size() == 1
          && updatedIdCounts.getOrDefault(id, 0L) == 1
          && getUnmatched(candidates.getFirst().known).remove(candidates.getFirst())) {
        origins.set(index, candidates);
      }
    }
  }

  private Deque<StoredPart> getUnmatched(JsonTree knownValue) {
    return unmatchedByValue.computeIfAbsent(knownValue, _ -> new ArrayDeque<>(1));
  }

  private static Map<JsonTree, Long> countValues(Stream<JsonTree> values) {
    return values.collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }
}
