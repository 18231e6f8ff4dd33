package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the members that a getter computes. Their value may depend on the time of the call. */
final class ComputedMembers {
  private ComputedMembers() {}

  /** Returns whether the non-recursive {@code type} has a computed member at any depth. */
  static boolean hasComputedMember(ClassCatalog catalog, Class<?> type) {
    return type.isRecord()
        && catalog.getDescription(type).properties().stream()
            .anyMatch(
                property ->
                    property.isComputed() || hasComputedMember(catalog, property.valueClass()));
  }

  /**
   * Returns whether {@code pointer} leads through a computed member that {@code stored} has.
   *
   * @param known the encoding of the value that {@code stored} decodes to, with its source classes
   */
  static boolean isStored(ClassCatalog catalog, JsonTree stored, JsonTree known, String pointer) {
    List<JsonTree> storedObjects = streamObjects(stored).toList();
    List<JsonTree> knownObjects = streamObjects(known).toList();
    for (String name : IndexedPaths.splitPointer(pointer)) {
      long computedCount =
          knownObjects.stream()
              .map(object -> catalog.findProperty(object, name))
              .filter(ComputedMembers::isComputed)
              .count();
      if (computedCount > 0) {
        return computedCount
            <= storedObjects.stream()
                .filter(object -> !object.getMember(name).equals(Scalar.ABSENT))
                .count();
      }
      List<JsonTree> knownMembers = collectMemberObjects(knownObjects, name);
      // A segment without a member is an array index, which streamObjects has already passed.
      if (!knownMembers.isEmpty() || !name.chars().allMatch(Character::isDigit)) {
        knownObjects = knownMembers;
        storedObjects = collectMemberObjects(storedObjects, name);
      }
    }
    return false;
  }

  private static boolean isComputed(@Nullable Property property) {
    return property != null && property.isComputed();
  }

  private static List<JsonTree> collectMemberObjects(List<JsonTree> objects, String name) {
    return objects.stream().flatMap(object -> streamObjects(object.getMember(name))).toList();
  }

  private static Stream<JsonTree> streamObjects(JsonTree tree) {
    return switch (tree) {
      case ObjectTree _ -> Stream.of(tree);
      case ArrayTree _ -> tree.elements().stream().flatMap(ComputedMembers::streamObjects);
      case Scalar _ -> Stream.empty();
    };
  }
}
