package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The encoding of a value in a wide {@link MemberScope}, with its unwritten members marked. */
final class MemberTree {
  static final MemberTree ABSENT = ofRow(Scalar.ABSENT);

  /** A scalar within an array element. {@code path} has no array indexes. */
  private record Leaf(String path, JsonTree value) {}

  private final JsonTree tree;
  private final String pointer;
  private final @Nullable Object source;
  private final boolean isWritten;

  /** The result of {@link ClassCatalog#findPropertyPath} for this member. */
  private final List<Property> propertyPath;

  /** By member name or array index, without computed members. */
  private final Map<String, MemberTree> children = new LinkedHashMap<>();

  private boolean isIgnored;

  private MemberTree(
      JsonTree tree,
      JsonTree written,
      String pointer,
      List<Property> propertyPath,
      Map<String, Object> sources,
      BiFunction<Class<?>, String, List<Property>> findPropertyPath) {
    this.tree = tree;
    this.pointer = pointer;
    this.source = sources.get(pointer);
    this.isWritten = !written.equals(Scalar.ABSENT);
    this.propertyPath = propertyPath;
    Map<String, JsonTree> writtenChildren = getChildren(written);
    for (Map.Entry<String, JsonTree> entry : getChildren(tree).entrySet()) {
      String name = entry.getKey();
      MemberTree child =
          new MemberTree(
              entry.getValue(),
              writtenChildren.getOrDefault(name, Scalar.ABSENT),
              ValueEncoder.appendName(pointer, name),
              source == null ? List.of() : findPropertyPath.apply(source.getClass(), name),
              sources,
              findPropertyPath);
      if (!child.isComputed()) {
        children.put(name, child);
      }
    }
  }

  /** {@code wide} and {@code written} encode one value, whose parts are in {@code sources}. */
  static MemberTree ofValue(
      JsonTree wide, JsonTree written, Map<String, Object> sources, ClassCatalog catalog) {
    return new MemberTree(wide, written, "", List.of(), sources, catalog::findPropertyPath);
  }

  static MemberTree ofRow(JsonTree row) {
    return new MemberTree(row, row, "", List.of(), Map.of(), (_, _) -> List.of());
  }

  /**
   * Excludes from {@link #findChange} each member that the mapper only reads and that is absent in
   * {@code row}, from which this value was decoded.
   */
  void ignoreAbsentMembers(
      MemberTree row, ClassCatalog configuredCatalog, ClassCatalog completeCatalog) {
    Class<?> type = source == null ? Object.class : source.getClass();
    Map<List<Property>, MemberTree> storedByProperty = new HashMap<>();
    row.children.forEach(
        (name, stored) ->
            storedByProperty.put(completeCatalog.findPropertyPath(type, name), stored));
    Map<MemberTree, MemberTree> pairs = pairChildren(row, true);
    children.forEach(
        (name, child) -> {
          boolean isProperty = !child.propertyPath.isEmpty();
          MemberTree stored =
              isProperty
                  ? storedByProperty.getOrDefault(child.propertyPath, ABSENT)
                  : pairs.getOrDefault(child, ABSENT);
          boolean isOnlyRead =
              isWritten
                  ? !child.isWritten
                  : isProperty && configuredCatalog.findPropertyPath(type, name).isEmpty();
          child.isIgnored = isOnlyRead && stored.tree.equals(Scalar.ABSENT);
          child.ignoreAbsentMembers(stored, configuredCatalog, completeCatalog);
        });
  }

  boolean hasComparedMember() {
    return !isIgnored
        && (!isWritten || children.values().stream().anyMatch(MemberTree::hasComparedMember));
  }

  /** Returns the JSON Pointer of an unwritten member that differs in {@code other}, or null. */
  @Nullable String findChange(MemberTree other) {
    if (!hasComparedMember()) {
      return null;
    }
    if (!isWritten && !toShallowKey().equals(other.toShallowKey())) {
      return pointer;
    }
    Map<MemberTree, MemberTree> pairs =
        pairChildren(other, source instanceof Set || other.source instanceof Set);
    for (MemberTree child : children.values()) {
      String changedPointer = child.findChange(pairs.getOrDefault(child, ABSENT));
      if (changedPointer != null) {
        return changedPointer;
      }
    }
    return null;
  }

  private static Map<String, JsonTree> getChildren(JsonTree tree) {
    Map<String, JsonTree> children = new LinkedHashMap<>(tree.members());
    tree.elements().forEach(element -> children.put(Integer.toString(children.size()), element));
    return children;
  }

  /** A mapper may decode into the collection or map that a getter returns. */
  private boolean isComputed() {
    return propertyPath.stream().anyMatch(Property::isComputed)
        && !(source instanceof Collection || source instanceof Map);
  }

  /** Maps each child to its counterpart in {@code other}. An element may have none. */
  private Map<MemberTree, MemberTree> pairChildren(MemberTree other, boolean isUnordered) {
    if (tree instanceof ArrayTree) {
      return pairElements(other, isUnordered);
    }
    Map<MemberTree, MemberTree> pairs = new HashMap<>();
    children.forEach((name, child) -> pairs.put(child, other.children.getOrDefault(name, ABSENT)));
    return pairs;
  }

  /** A class may reorder or convert elements, so they are paired by successively weaker keys. */
  private Map<MemberTree, MemberTree> pairElements(MemberTree other, boolean isUnordered) {
    // A converted, default or random value occurs on one side only, and identifies no element.
    Map<Leaf, Long> sharedLeaves = countValues(streamLeaves(""));
    sharedLeaves.entrySet().retainAll(countValues(other.streamLeaves("")).entrySet());
    Function<MemberTree, Object> toSharedKey =
        element -> countValues(element.streamLeaves("").filter(sharedLeaves::containsKey));
    List<Function<MemberTree, Object>> keyFunctions =
        isUnordered
            ? List.of(toSharedKey, MemberTree::toWrittenKey, _ -> Scalar.NULL)
            : List.of(MemberTree::toWrittenKey, toSharedKey, _ -> Scalar.NULL);
    Map<MemberTree, MemberTree> pairs = new HashMap<>();
    Set<MemberTree> candidates = new LinkedHashSet<>(other.children.values());
    for (Function<MemberTree, Object> toKey : keyFunctions) {
      Map<Object, Deque<MemberTree>> candidatesByKey =
          candidates.stream()
              .collect(Collectors.groupingBy(toKey, Collectors.toCollection(ArrayDeque::new)));
      for (MemberTree element : children.values()) {
        Deque<MemberTree> matches =
            pairs.containsKey(element) ? null : candidatesByKey.get(toKey.apply(element));
        if (matches != null && !matches.isEmpty()) {
          candidates.remove(matches.element());
          pairs.put(element, matches.remove());
        }
      }
    }
    return pairs;
  }

  private Stream<Leaf> streamLeaves(String path) {
    return tree instanceof Scalar
        ? Stream.of(new Leaf(path, tree))
        : children.entrySet().stream()
            .flatMap(
                child ->
                    child
                        .getValue()
                        .streamLeaves(
                            tree instanceof ArrayTree
                                ? path
                                : ValueEncoder.appendName(path, child.getKey())));
  }

  /** Returns a scalar's value, or a container's kind with its map keys or array indexes. */
  private Object toShallowKey() {
    if (tree instanceof Scalar) {
      return tree.isNullOrAbsent() ? Scalar.NULL : tree;
    }
    // The properties of a class are left out, because an encoding omits back references.
    Set<String> keys =
        children.entrySet().stream()
            .filter(child -> child.getValue().propertyPath.isEmpty())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    return List.of(tree.getClass(), keys);
  }

  /** Returns an object whose equality is that of the written members, unordered for a set. */
  private Object toWrittenKey() {
    if (!isWritten || tree instanceof Scalar) {
      return isWritten ? tree : Scalar.ABSENT;
    }
    return source instanceof Set
        ? countValues(children.values().stream().map(MemberTree::toWrittenKey))
        : children.entrySet().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, child -> child.getValue().toWrittenKey()));
  }

  private static <V> Map<V, Long> countValues(Stream<V> values) {
    return values.collect(
        Collectors.groupingBy(Function.identity(), HashMap::new, Collectors.counting()));
  }
}
