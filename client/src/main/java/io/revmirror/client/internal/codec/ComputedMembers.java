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
   * Returns whether {@code pointer} leads through a computed member that {@code stored} has. It may
   * be absent in one object for each null or empty array that the getter returns and that {@code
   * stored} lacks.
   *
   * @param known the encoding of the value that {@code stored} decodes to, with its source classes
   */
  static boolean hasStoredResult(
      ClassCatalog catalog, JsonTree stored, JsonTree known, String pointer) {
    List<JsonTree> storedObjects = streamObjects(stored).toList();
    List<JsonTree> knownObjects = streamObjects(known).toList();
    for (String name : IndexedPaths.splitPointer(pointer)) {
      List<JsonTree> computingObjects =
          knownObjects.stream()
              .filter(
                  object ->
                      Stream.ofNullable(catalog.findProperty(object, name))
                          .anyMatch(Property::isComputed))
              .toList();
      if (!computingObjects.isEmpty()) {
        List<JsonTree> storingObjects =
            storedObjects.stream()
                .filter(object -> !object.getMember(name).equals(Scalar.ABSENT))
                .toList();
        long omittedCount =
            countEmptyMembers(computingObjects, name) - countEmptyMembers(storingObjects, name);
        return computingObjects.size() <= storingObjects.size() + Math.max(0, omittedCount);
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

  /** Counts the members named {@code name} that have no index key: null or an empty array. */
  private static long countEmptyMembers(List<JsonTree> objects, String name) {
    return objects.stream()
        .map(object -> object.getMember(name))
        .filter(
            member ->
                member.isNullOrAbsent()
                    || (member instanceof ArrayTree && member.elements().isEmpty()))
        .count();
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
