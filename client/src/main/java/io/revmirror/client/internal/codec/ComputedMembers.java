package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.util.List;
import java.util.stream.Stream;

/** Finds the members that a getter computes. Their value may depend on the time of the call. */
final class ComputedMembers {
  private ComputedMembers() {}

  /**
   * Returns whether the non-recursive record {@code type} has, at any depth, a member that the
   * mapper writes from another method than a component's accessor.
   */
  static boolean hasCustomGetter(ClassCatalog catalog, Class<?> type) {
    return type.isRecord()
        && catalog.getDescription(type).properties().stream()
            .anyMatch(
                property ->
                    Stream.of(type.getRecordComponents())
                            .noneMatch(
                                component -> component.getName().equals(property.accessorName()))
                        || hasCustomGetter(catalog, property.valueClass()));
  }

  /**
   * Returns whether {@code pointer} leads through a computed member that {@code stored} has.
   *
   * @param known the encoding of the value that {@code stored} decodes to, with its source classes
   */
  static boolean hasStoredResult(
      ClassCatalog catalog, JsonTree stored, JsonTree known, String pointer) {
    List<JsonTree> storedObjects = streamObjects(stored).toList();
    List<JsonTree> knownObjects = streamObjects(known).toList();
    for (String name : IndexedPaths.splitPointer(pointer)) {
      long computedCount =
          knownObjects.stream()
              .flatMap(object -> Stream.ofNullable(catalog.findProperty(object, name)))
              .filter(Property::isComputed)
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
