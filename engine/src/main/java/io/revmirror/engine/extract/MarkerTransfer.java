package io.revmirror.engine.extract;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.engine.extract.JsonTree.JsonArray;
import io.revmirror.engine.extract.JsonTree.JsonObject;
import io.revmirror.engine.extract.JsonTree.Scalar;
import io.revmirror.engine.model.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Restores the {@link ImpliedMarker}s that the merge of a client before 0.7.0 drops from a row. An
 * unchanged object keeps its markers. A member of another object is marked if it was marked, with
 * the same value, in every changed or removed object at that path, and with no other value in any
 * object there: subtypes can have different defaults. Array indexes are no part of a path. It takes
 * linear time.
 */
public final class MarkerTransfer {
  /** An object of a document. Equal paths and equal values have equal ids. */
  private record Occurrence(JsonObject object, int pathId, int valueId) {
    long getId() {
      return ((long) pathId << Integer.SIZE) | valueId;
    }
  }

  private final Map<String, Integer> idsByText = new HashMap<>();
  private final IdentityHashMap<JsonTree, Integer> idsByValue = new IdentityHashMap<>();

  private MarkerTransfer() {}

  /** Returns whether {@code previous} may have a marker, and {@code value} is compact. */
  public static boolean mayLackMarkers(byte[] previous, byte[] value) {
    for (int offset = 0; offset < previous.length; offset++) {
      if (previous[offset] == ':' && ImpliedMarker.isMarked(previous, offset + 1)) {
        return isCompact(value);
      }
    }
    return false;
  }

  /**
   * Returns {@code value} itself if it gets no marker, if either argument is not JSON, or if the
   * result would be too large or differ in more than its markers.
   */
  public static byte[] restoreMarkers(byte[] previous, byte[] value) {
    try {
      JsonTree updated = JsonTree.parseDocument(value);
      if (!Arrays.equals(updated.encodeDocument(), value)
          || !new MarkerTransfer().markMembers(JsonTree.parseDocument(previous), updated)) {
        return value;
      }
      byte[] marked = updated.encodeDocument();
      return marked.length <= Limits.MAX_VALUE_BYTES ? marked : value;
    } catch (InvalidValueException | NumberFormatException _) {
      return value;
    }
  }

  /** A merge writes no space between tokens, so any other value is the writer's own text. */
  private static boolean isCompact(byte[] value) {
    boolean isInString = false;
    for (int offset = 0; offset < value.length; offset++) {
      byte character = value[offset];
      if (character == '"') {
        isInString = !isInString;
      } else if (character == '\\') {
        offset++;
      } else if (!isInString && character <= ' ') {
        return false;
      }
    }
    return true;
  }

  /** Returns whether it marked a member of {@code updated}. */
  private boolean markMembers(JsonTree previous, JsonTree updated) {
    List<Occurrence> previousObjects = new ArrayList<>();
    List<Occurrence> updatedObjects = new ArrayList<>();
    collectObjects(previous, getId(""), previousObjects);
    collectObjects(updated, getId(""), updatedObjects);
    Map<Long, Integer> removedCountsById = new HashMap<>();
    previousObjects.forEach(object -> removedCountsById.merge(object.getId(), 1, Integer::sum));
    Set<Long> previousIds = new HashSet<>(removedCountsById.keySet());
    updatedObjects.forEach(object -> removedCountsById.merge(object.getId(), -1, Integer::sum));

    Map<String, Boolean> isMarkedByKey = new HashMap<>();
    Map<String, Set<Integer>> defaultIdsByMember = new HashMap<>();
    for (Occurrence occurrence : previousObjects) {
      for (String name : occurrence.object().members().keySet()) {
        boolean isMarked = !occurrence.object().requiredNames().contains(name);
        JsonTree member = requireNonNull(occurrence.object().members().get(name));
        if (isMarked && member.getToken() != JsonToken.VALUE_NULL) {
          defaultIdsByMember
              .computeIfAbsent(occurrence.pathId() + ":" + name, _ -> new HashSet<>())
              .add(idsByValue.get(member));
        }
        isMarkedByKey.merge(
            buildMemberKey(occurrence, name, /* isUnchanged= */ true),
            isMarked,
            Boolean::logicalOr);
        if (removedCountsById.getOrDefault(occurrence.getId(), 0) > 0) {
          isMarkedByKey.merge(
              buildMemberKey(occurrence, name, /* isUnchanged= */ false),
              isMarked,
              Boolean::logicalAnd);
        }
      }
    }
    boolean hasMarker = false;
    for (Occurrence occurrence : updatedObjects) {
      boolean isUnchanged = previousIds.contains(occurrence.getId());
      hasMarker |=
          occurrence
              .object()
              .requiredNames()
              .removeIf(
                  name ->
                      isMarkedByKey.getOrDefault(
                              buildMemberKey(occurrence, name, isUnchanged), false)
                          && (isUnchanged
                              || defaultIdsByMember
                                      .getOrDefault(occurrence.pathId() + ":" + name, Set.of())
                                      .size()
                                  == 1));
    }
    return hasMarker;
  }

  private String buildMemberKey(Occurrence occurrence, String name, boolean isUnchanged) {
    return occurrence.pathId()
        + (isUnchanged
            ? "o" + occurrence.valueId()
            : "m" + idsByValue.get(occurrence.object().members().get(name)))
        + ":"
        + name;
  }

  /** Adds the objects in {@code value} to {@code objects}, and returns its id. */
  private int collectObjects(JsonTree value, int pathId, List<Occurrence> objects) {
    StringBuilder text = new StringBuilder().append(value.getToken().name()).append(':');
    switch (value) {
      case Scalar scalar -> text.append(scalar.canonicalText());
      case JsonArray(List<JsonTree> elements) -> {
        int elementPathId = getId("[" + pathId);
        for (JsonTree element : elements) {
          text.append(collectObjects(element, elementPathId, objects)).append(',');
        }
      }
      case JsonObject object ->
          object
              .members()
              .forEach(
                  (name, member) ->
                      text.append(getId("/" + name))
                          .append('=')
                          .append(collectObjects(member, getId("{" + pathId + "/" + name), objects))
                          .append(','));
    }
    int valueId = getId(text.toString());
    idsByValue.put(value, valueId);
    if (value instanceof JsonObject object) {
      objects.add(new Occurrence(object, pathId, valueId));
    }
    return valueId;
  }

  private int getId(String text) {
    return idsByText.computeIfAbsent(text, _ -> idsByText.size());
  }
}
