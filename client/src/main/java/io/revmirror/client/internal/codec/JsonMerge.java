package io.revmirror.client.internal.codec;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

  private static JsonTree parseTree(byte[] json) throws IOException {
    try (JsonParser parser = FACTORY.createParser(json)) {
      parser.nextToken();
      return JsonTree.readFrom(parser);
    }
  }

  private static JsonTree mergeTrees(JsonTree stored, JsonTree known, JsonTree updated) {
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
      Map<String, JsonTree> stored, Map<String, JsonTree> known, Map<String, JsonTree> updated) {
    Map<String, JsonTree> merged = new LinkedHashMap<>(stored);
    merged.keySet().removeIf(name -> known.containsKey(name) && !updated.containsKey(name));
    updated.forEach(
        (name, updatedValue) -> {
          JsonTree storedValue = stored.get(name);
          JsonTree knownValue = known.get(name);
          boolean isNew = storedValue == null || knownValue == null;
          merged.put(
              name,
              isNew
                  ? updatedValue
                  : mergeTrees(
                      requireNonNull(storedValue), requireNonNull(knownValue), updatedValue));
        });
    return new ObjectTree(merged);
  }

  private static JsonTree mergeArrays(
      List<JsonTree> stored, List<JsonTree> known, List<JsonTree> updated) {
    // A class that binds the array to a Set may reorder it, so known elements need matching too.
    int[] storedIndexes = ElementMatcher.matchElements(stored, known);
    int[] knownIndexes = ElementMatcher.matchElements(known, updated);
    List<JsonTree> merged = new ArrayList<>(updated);
    for (int index = 0; index < merged.size(); index++) {
      int knownIndex = knownIndexes[index];
      if (knownIndex != ElementMatcher.NO_MATCH
          && storedIndexes[knownIndex] != ElementMatcher.NO_MATCH) {
        JsonTree storedElement = stored.get(storedIndexes[knownIndex]);
        merged.set(index, mergeTrees(storedElement, known.get(knownIndex), updated.get(index)));
      }
    }
    return new ArrayTree(merged);
  }
}
