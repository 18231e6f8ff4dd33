package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A three-way merge that applies to a stored document only what the application changed: the
 * difference between the document's round trip through the class and the new value.
 *
 * <p>Data that the class does not know survives at the top level, in parts left unchanged, and
 * under an equal non-null id. Any other change to an object with such data is refused, because JSON
 * cannot tell an edit, which must keep the data, from a replacement, which must not inherit it. For
 * the same reason such an object can be removed only by a put that writes no new object.
 *
 * <p>A new order of a map's keys is applied too, but does not count as a change in these rules.
 */
final class JsonMerge {
  /** A removed part that has unknown data. */
  private @Nullable StoredPart removedPart;

  /** Whether the new value has an object that could be a removed one, moved or edited. */
  private boolean hasNewObject;

  private JsonMerge() {}

  /**
   * Returns the document to store.
   *
   * @throws IOException if the change is refused
   */
  static JsonTree mergeUpdate(StoredPart root, JsonTree updated) throws IOException {
    JsonMerge merge = new JsonMerge();
    JsonTree merged = merge.mergeChangedPart(root, updated, true);
    if (merge.removedPart != null && merge.hasNewObject) {
      throw createRefusal(merge.removedPart);
    }
    return merged;
  }

  private JsonTree mergeChangedPart(StoredPart part, JsonTree updated, boolean isRoot)
      throws IOException {
    boolean isMergeable =
        part.known.getClass() == updated.getClass() && part.stored.getClass() == updated.getClass();
    if (isMergeable && updated instanceof ObjectTree object) {
      boolean hasEqualId =
          !updated.getId().isNullOrAbsent()
              && updated.getId().equals(part.getId())
              && object.sourceClass() == ((ObjectTree) part.known).sourceClass();
      return mergeObject(
          part, updated, isRoot || hasEqualId || object.isMap() || part.known.equals(updated));
    }
    if (isMergeable && part.stored instanceof ArrayTree) {
      return mergeArray(part, updated.elements());
    }
    if (!part.known.equals(updated)) {
      recordRemoval(part);
      hasNewObject |= updated.containsObject();
    } else if (part.stored.containsObject() && part.hasUnknownData()) {
      throw createRefusal(part);
    }
    return updated;
  }

  private JsonTree mergeObject(StoredPart part, JsonTree updated, boolean isIdentified)
      throws IOException {
    boolean isRestricted = !isIdentified && part.hasUnknownData();
    if (isRestricted && part.findUnknownName().isPresent()) {
      throw createRefusal(part);
    }
    hasNewObject |= !isIdentified && !isRestricted;

    boolean hasUnknownKey =
        part.known instanceof ObjectTree known
            && known.isMap()
            && part.findUnknownName().isPresent();
    Map<String, JsonTree> merged = new LinkedHashMap<>(part.stored.members());
    Set<String> names = new LinkedHashSet<>(updated.members().keySet());
    names.addAll(part.known.members().keySet());
    for (String name : names) {
      JsonTree value = updated.getMember(name);
      if (value.equalsInKeyOrder(part.known.getMember(name))) {
        continue;
      }
      StoredPart member = part.getMember(name);
      // This member could identify the owner of the unknown data in the other members.
      if (isRestricted && !member.hasUnknownData() && !value.equals(member.known)) {
        throw createRefusal(part);
      }
      // The unknown key could be another encoding of this one, such as "01" for 1.
      if (hasUnknownKey && member.storedForm.isEmpty() && !member.known.equals(Scalar.ABSENT)) {
        throw createRefusal(part);
      }
      JsonTree mergedValue = mergeChangedPart(member, value, false);
      member.storedForm.keySet().stream()
          .filter(alias -> !alias.equals(name))
          .forEach(merged::remove);
      if (mergedValue.equals(Scalar.ABSENT)) {
        merged.remove(name);
      } else {
        merged.put(name, mergedValue);
      }
    }
    Map<String, JsonTree> ordered = updated.isOrderedMap() ? orderKeys(merged, updated) : merged;
    // Another class may have other default values.
    return part.stored instanceof ObjectTree stored
            && part.known instanceof ObjectTree known
            && known.sourceClass() == ((ObjectTree) updated).sourceClass()
        ? stored.withMembers(ordered)
        : new ObjectTree(ordered);
  }

  /** Orders the keys that {@code updated} has. Any other key follows its stored predecessor. */
  private static Map<String, JsonTree> orderKeys(Map<String, JsonTree> merged, JsonTree updated) {
    Map<String, JsonTree> ordered = new LinkedHashMap<>();
    Map<String, Map<String, JsonTree>> groupsByKey = new HashMap<>();
    Map<String, JsonTree> group = ordered;
    for (Map.Entry<String, JsonTree> member : merged.entrySet()) {
      if (updated.members().containsKey(member.getKey())) {
        group = new LinkedHashMap<>();
        groupsByKey.put(member.getKey(), group);
      }
      group.put(member.getKey(), member.getValue());
    }
    updated
        .members()
        .keySet()
        .forEach(key -> ordered.putAll(groupsByKey.getOrDefault(key, Map.of())));
    return ordered;
  }

  private JsonTree mergeArray(StoredPart array, List<JsonTree> updated) throws IOException {
    ElementMatcher matcher = new ElementMatcher(array, updated);
    StoredForms removedForms = new StoredForms(array.path);
    for (StoredPart element : matcher.getRemovedElements()) {
      recordRemoval(element);
      if (!element.hasUnknownData()) {
        removedForms.addPart(element);
      }
    }
    MergedElements merged = new MergedElements(array, matcher.getRemovedElements());
    for (int index = 0; index < updated.size(); index++) {
      JsonTree value = updated.get(index);
      List<StoredPart> origins = matcher.getOrigins(index);
      if (origins.isEmpty()) {
        hasNewObject |= value.containsObject();
        merged.addNewElement(removedForms.restoreElement(value));
      }
      for (StoredPart origin : origins) {
        merged.addStoredElement(
            origin,
            origin.known.equalsInKeyOrder(value)
                ? origin.stored
                : mergeChangedPart(origin, value, false));
      }
    }
    return merged.buildArray();
  }

  private void recordRemoval(StoredPart part) throws IOException {
    if (removedPart == null && part.stored.containsObject() && part.hasUnknownData()) {
      removedPart = part;
    }
  }

  private static IOException createRefusal(StoredPart part) {
    return new IOException(
        "'%s' holds %s that the class does not know, and without an equal id the put could be an edit or a replacement of it; remove it in one put and add its successor in a second"
            .formatted(
                part.path,
                part.findUnknownName().map(name -> "a member '" + name + "'").orElse("data")));
  }
}
