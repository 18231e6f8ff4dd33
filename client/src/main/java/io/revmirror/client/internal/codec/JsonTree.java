package io.revmirror.client.internal.codec;

import io.revmirror.engine.extract.ImpliedMarker;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** A JSON value that keeps the order of members and the exact text of numbers. */
sealed interface JsonTree {
  String ID_MEMBER = "id";

  /** Returns the members of an object, and none for any other value. */
  default Map<String, JsonTree> members() {
    return Map.of();
  }

  /** Returns the elements of an array, and none for any other value. */
  default List<JsonTree> elements() {
    return List.of();
  }

  default JsonTree getMember(String name) {
    return members().getOrDefault(name, Scalar.ABSENT);
  }

  default JsonTree getElement(int index) {
    return index < elements().size() ? elements().get(index) : Scalar.ABSENT;
  }

  default JsonTree getId() {
    return getMember(ID_MEMBER);
  }

  default boolean isNullOrAbsent() {
    return equals(Scalar.NULL) || equals(Scalar.ABSENT);
  }

  /** Returns whether this is absent, null, false, zero or empty, which a mapper may omit. */
  default boolean isDefaultValue() {
    return members().isEmpty() && elements().isEmpty();
  }

  /** Returns whether this value is or contains an object other than a map. */
  default boolean containsObject() {
    return (this instanceof ObjectTree object && !object.isMap())
        || members().values().stream().anyMatch(JsonTree::containsObject)
        || elements().stream().anyMatch(JsonTree::containsObject);
  }

  /** Returns whether this is a map whose order of keys the application may have chosen. */
  default boolean isOrderedMap() {
    return this instanceof ObjectTree object
        && object.isMap()
        && !ObjectTree.UNORDERED_MAP_CLASSES.contains(object.sourceClass());
  }

  /** Returns whether this equals {@code other}, and has the key order of its ordered maps. */
  default boolean equalsInKeyOrder(JsonTree other) {
    return equals(other) && hasKeyOrderOf(other);
  }

  /** Returns whether the keys shared with each ordered map of {@code other} are in its order. */
  default boolean hasKeyOrderOf(JsonTree other) {
    if (other.isOrderedMap() && !listSharedKeys(other).equals(other.listSharedKeys(this))) {
      return false;
    }
    for (Map.Entry<String, JsonTree> member : members().entrySet()) {
      if (!member.getValue().hasKeyOrderOf(other.getMember(member.getKey()))) {
        return false;
      }
    }
    for (int index = 0; index < elements().size(); index++) {
      if (!getElement(index).hasKeyOrderOf(other.getElement(index))) {
        return false;
      }
    }
    return true;
  }

  /** Applies {@code mapper} to each object before its members. */
  default JsonTree mapObjects(UnaryOperator<ObjectTree> mapper) {
    if (this instanceof ObjectTree object) {
      ObjectTree mapped = mapper.apply(object);
      Map<String, JsonTree> members = new LinkedHashMap<>(mapped.members());
      members.replaceAll((_, member) -> member.mapObjects(mapper));
      return new ObjectTree(members, mapped.sourceClass(), mapped.markers());
    }
    return this instanceof ArrayTree
        ? new ArrayTree(elements().stream().map(element -> element.mapObjects(mapper)).toList())
        : this;
  }

  /** Returns this value without markers at any depth. */
  default JsonTree removeMarkers() {
    return mapObjects(object -> new ObjectTree(object.members(), object.sourceClass(), Map.of()));
  }

  /** Returns whether a member at any depth is marked as a default value. */
  default boolean hasImpliedMember() {
    return (this instanceof ObjectTree object
            && object.markers().containsValue(ImpliedMarker.DEFAULT_VALUE))
        || members().values().stream().anyMatch(JsonTree::hasImpliedMember)
        || elements().stream().anyMatch(JsonTree::hasImpliedMember);
  }

  private List<String> listSharedKeys(JsonTree other) {
    return members().keySet().stream().filter(other.members()::containsKey).toList();
  }

  record Scalar(String text, boolean isString) implements JsonTree {
    static final JsonTree NULL = new Scalar("null", false);

    /** The value of a member that an object does not have. It is never written. */
    static final JsonTree ABSENT = new Scalar("", false);

    boolean isNumber() {
      return !isString && !text.isEmpty() && !Character.isLetter(text.charAt(0));
    }

    @Override
    public boolean isDefaultValue() {
      return isNumber()
          ? Double.parseDouble(text) == 0
          : text.isEmpty() || (!isString && !text.equals("true"));
    }
  }

  record ArrayTree(List<JsonTree> elements) implements JsonTree {}

  /**
   * A JSON object.
   *
   * @param sourceClass the class that it was encoded from, or {@code Object}; ignored by equality
   * @param markers by member name; ignored by equality
   */
  record ObjectTree(
      Map<String, JsonTree> members, Class<?> sourceClass, Map<String, ImpliedMarker> markers)
      implements JsonTree {
    private static final List<Class<?>> UNORDERED_MAP_CLASSES =
        List.of(HashMap.class, ConcurrentHashMap.class, Map.of().getClass());

    ObjectTree(Map<String, JsonTree> members) {
      this(members, Object.class, Map.of());
    }

    /**
     * Returns {@code edited} as an object in which each unchanged member keeps its marker, unless a
     * type id has changed.
     */
    JsonTree withMembers(Map<String, JsonTree> edited) {
      Map<String, ImpliedMarker> retained = new HashMap<>(markers);
      retained.keySet().removeIf(name -> !getMember(name).equals(edited.get(name)));
      ObjectTree result = new ObjectTree(edited, sourceClass, retained);
      return result.getTypeIds().equals(getTypeIds()) ? result : result.removeMarkers();
    }

    /** Returns the members that are marked as type ids. */
    Map<String, JsonTree> getTypeIds() {
      Map<String, JsonTree> typeIds = new HashMap<>();
      markers.forEach(
          (name, marker) -> {
            if (marker == ImpliedMarker.TYPE_ID) {
              typeIds.put(name, getMember(name));
            }
          });
      return typeIds;
    }

    boolean isMap() {
      return Map.class.isAssignableFrom(sourceClass);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof ObjectTree object && members.equals(object.members);
    }

    @Override
    public int hashCode() {
      return members.hashCode();
    }
  }
}
