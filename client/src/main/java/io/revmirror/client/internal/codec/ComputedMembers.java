package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
   * Returns whether {@code pointer} leads through a computed member, and {@code stored} has it in
   * each object whose getter returns neither null nor an empty array.
   *
   * @param known the encoding of the value that {@code stored} decodes to, with its source classes
   */
  static boolean hasStoredResult(
      ClassCatalog catalog, JsonTree stored, JsonTree known, String pointer) {
    List<JsonTree> storedObjects = streamObjects(stored).toList();
    List<JsonTree> knownObjects = streamObjects(known).toList();
    boolean hasComputedMember = false;
    for (String name : IndexedPaths.splitPointer(pointer)) {
      List<JsonTree> otherObjects =
          knownObjects.stream().filter(object -> !isComputed(catalog, object, name)).toList();
      if (otherObjects.size() < knownObjects.size()) {
        if (hasAbsentResult(catalog, new ObjectGroup(storedObjects, knownObjects), name)) {
          return false;
        }
        hasComputedMember = true;
      }
      List<JsonTree> knownMembers = collectMemberObjects(otherObjects, name);
      // A segment without a member is an array index, which streamObjects has already passed.
      if (!knownMembers.isEmpty() || !name.chars().allMatch(Character::isDigit)) {
        knownObjects = knownMembers;
        storedObjects = collectMemberObjects(storedObjects, name);
      }
    }
    return hasComputedMember;
  }

  /** Returns a copy of {@code known} without computed members at any depth. */
  static JsonTree removeResults(ClassCatalog catalog, JsonTree known) {
    return switch (known) {
      case Scalar _ -> known;
      case ArrayTree _ ->
          new ArrayTree(
              known.elements().stream().map(element -> removeResults(catalog, element)).toList());
      case ObjectTree _ -> {
        Map<String, JsonTree> members = new LinkedHashMap<>(known.members());
        members.keySet().removeIf(name -> isComputed(catalog, known, name));
        members.replaceAll((_, member) -> removeResults(catalog, member));
        yield new ObjectTree(members);
      }
    };
  }

  private static boolean isComputed(ClassCatalog catalog, JsonTree object, String name) {
    Property property = catalog.findProperty(object, name);
    return property != null && property.isComputed();
  }

  /** Also counts by subgroup, so that one object's member does not offset another's absent one. */
  private static boolean hasAbsentResult(ClassCatalog catalog, ObjectGroup objects, String name) {
    return hasExcessResults(catalog, objects, name)
        || (objects.hasStoredObjectWithout(name)
            && objects
                .splitByValues((object, member) -> isComputed(catalog, object, member))
                .stream()
                .filter(group -> group.hasStoredObjectWithout(name))
                .anyMatch(group -> hasExcessResults(catalog, group, name)));
  }

  /**
   * Returns whether more known than stored objects have member {@code name}. It may be absent once
   * for each null or empty array that a getter returns and that the stored objects lack.
   */
  private static boolean hasExcessResults(ClassCatalog catalog, ObjectGroup group, String name) {
    List<JsonTree> knownObjects =
        group.known().stream()
            .filter(object -> isComputed(catalog, object, name) || !isEmptyMember(object, name))
            .toList();
    List<JsonTree> storingObjects =
        group.stored().stream().filter(object -> object.members().containsKey(name)).toList();
    long omittedCount =
        countEmptyMembers(knownObjects, name) - countEmptyMembers(storingObjects, name);
    return knownObjects.size() > storingObjects.size() + Math.max(0, omittedCount);
  }

  private static long countEmptyMembers(List<JsonTree> objects, String name) {
    return objects.stream().filter(object -> isEmptyMember(object, name)).count();
  }

  /** Returns whether member {@code name} has no index key: it is absent, null or an empty array. */
  private static boolean isEmptyMember(JsonTree object, String name) {
    JsonTree member = object.getMember(name);
    return member.isNullOrAbsent() || (member instanceof ArrayTree && member.elements().isEmpty());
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
