package io.revmirror.client.internal.codec;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexField;
import java.util.List;
import java.util.stream.Stream;

/** Tells which members of a row its indexes read. */
final class IndexedPaths {
  private IndexedPaths() {}

  /** Returns whether an index reads the member at {@code path}, or a part of it. */
  static boolean isIndexed(IndexCatalog catalog, byte[] key, List<String> path) {
    return catalog.definitions().stream()
        .filter(index -> index.spec().coversKey(key))
        .flatMap(index -> index.spec().fields().stream())
        .anyMatch(field -> field instanceof IndexField.Json json && startsWith(json, path));
  }

  static List<String> splitPointer(String pointer) {
    return Stream.of(pointer.split("/", -1))
        .skip(1)
        .map(segment -> segment.replace("~1", "/").replace("~0", "~"))
        .toList();
  }

  /** A numeric segment may select an array element, for which {@code path} has no name. */
  private static boolean startsWith(IndexField.Json field, List<String> path) {
    int matchedCount = 0;
    for (String segment : splitPointer(field.pointer())) {
      if (matchedCount < path.size() && segment.equals(path.get(matchedCount))) {
        matchedCount++;
      } else if (!segment.chars().allMatch(Character::isDigit)) {
        break;
      }
    }
    return matchedCount == path.size();
  }
}
