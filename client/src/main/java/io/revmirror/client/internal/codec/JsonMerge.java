package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A three-way merge that applies to a stored document only what the application changed.
 *
 * <p>{@code stored} is the document in the store, {@code known} is its round trip through the
 * application's class, and {@code updated} is the application's new value. What {@code known} lacks
 * is unknown to the class and is kept; a scalar that the application left unchanged keeps its
 * stored text, even where the class rounds it.
 */
final class JsonMerge {
  private static final JsonFactory FACTORY = new JsonFactory();

  private JsonMerge() {}

  static byte[] mergeUpdate(byte[] stored, byte[] known, byte[] updated) throws IOException {
    JsonTree merged = mergeTrees(parseTree(stored), parseTree(known), parseTree(updated));
    ByteArrayOutputStream output = new ByteArrayOutputStream(stored.length);
    try (JsonGenerator generator = FACTORY.createGenerator(output)) {
      merged.writeTo(generator);
    }
    return output.toByteArray();
  }

  /** Returns whether two documents are equal except for the order of members and elements. */
  static boolean hasSameContent(byte[] first, byte[] second) throws IOException {
    return Arrays.equals(first, second)
        || toUnordered(parseTree(first)).equals(toUnordered(parseTree(second)));
  }

  private static Object toUnordered(JsonTree tree) {
    return switch (tree) {
      case ObjectTree(var members) ->
          members.entrySet().stream()
              .collect(
                  Collectors.toMap(Map.Entry::getKey, member -> toUnordered(member.getValue())));
      case ArrayTree(var elements) ->
          elements.stream()
              .collect(Collectors.groupingBy(JsonMerge::toUnordered, Collectors.counting()));
      case JsonTree.Scalar scalar -> scalar;
    };
  }

  private static JsonTree parseTree(byte[] json) throws IOException {
    try (JsonParser parser = FACTORY.createParser(json)) {
      parser.nextToken();
      return JsonTree.readFrom(parser);
    }
  }

  private static JsonTree mergeTrees(JsonTree stored, JsonTree known, JsonTree updated)
      throws IOException {
    if (stored instanceof ObjectTree(var storedMembers)
        && known instanceof ObjectTree(var knownMembers)
        && updated instanceof ObjectTree(var updatedMembers)) {
      return mergeObjects(storedMembers, knownMembers, updatedMembers);
    }
    if (known.equals(updated)) {
      return stored;
    }
    if (stored instanceof ArrayTree(var storedElements)
        && known instanceof ArrayTree(var knownElements)
        && updated instanceof ArrayTree(var updatedElements)) {
      return mergeArrays(storedElements, knownElements, updatedElements);
    }
    return updated;
  }

  private static JsonTree mergeObjects(
      Map<String, JsonTree> stored, Map<String, JsonTree> known, Map<String, JsonTree> updated)
      throws IOException {
    Map<String, JsonTree> merged = new LinkedHashMap<>(stored);
    merged.keySet().removeIf(name -> known.containsKey(name) && !updated.containsKey(name));
    for (Map.Entry<String, JsonTree> member : updated.entrySet()) {
      JsonTree storedValue = stored.get(member.getKey());
      JsonTree knownValue = known.get(member.getKey());
      merged.put(
          member.getKey(),
          storedValue == null || knownValue == null
              ? member.getValue()
              : mergeTrees(storedValue, knownValue, member.getValue()));
    }
    return new ObjectTree(merged);
  }

  private static JsonTree mergeArrays(
      List<JsonTree> stored, List<JsonTree> known, List<JsonTree> updated) throws IOException {
    List<JsonTree> originals = StoredElements.findOriginals(stored, known);
    int[] knownIndexes = ElementMatcher.matchElements(known, updated);
    boolean[] isKept = new boolean[known.size()];
    boolean hasNewElement = false;
    List<JsonTree> merged = new ArrayList<>(updated);
    for (int index = 0; index < merged.size(); index++) {
      int knownIndex = knownIndexes[index];
      if (knownIndex == ElementMatcher.NO_MATCH) {
        hasNewElement = true;
      } else {
        isKept[knownIndex] = true;
        merged.set(
            index,
            mergeTrees(originals.get(knownIndex), known.get(knownIndex), updated.get(index)));
      }
    }
    for (int index = 0; hasNewElement && index < known.size(); index++) {
      if (!isKept[index]) {
        requireUnambiguousRemoval(index, originals.get(index), known.get(index));
      }
    }
    return new ArrayTree(merged);
  }

  /**
   * An element that disappears while another appears was either edited or replaced. A wrong guess
   * would lose its unknown members, or give them, say a permission, to another element.
   */
  private static void requireUnambiguousRemoval(int index, JsonTree stored, JsonTree known)
      throws IOException {
    if (!ElementMatcher.getMembers(known).containsKey(ElementMatcher.ID_MEMBER)
        && hasUnknownMembers(stored, known)) {
      throw new IOException(
          "array element "
              + index
              + " has members that the class does not know, and may have been edited or replaced; give the elements an id, or remove and add in separate transactions");
    }
  }

  private static boolean hasUnknownMembers(JsonTree stored, JsonTree known) {
    if (stored instanceof ArrayTree(var storedElements)
        && known instanceof ArrayTree(var knownElements)) {
      List<JsonTree> originals = StoredElements.findOriginals(storedElements, knownElements);
      return IntStream.range(0, originals.size())
          .anyMatch(index -> hasUnknownMembers(originals.get(index), knownElements.get(index)));
    }
    for (Map.Entry<String, JsonTree> member : ElementMatcher.getMembers(stored).entrySet()) {
      JsonTree knownValue = ElementMatcher.getMembers(known).get(member.getKey());
      if (knownValue == null || hasUnknownMembers(member.getValue(), knownValue)) {
        return true;
      }
    }
    return false;
  }
}
