package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
   * @param roundTrip returns such an encoding for a part of {@code stored}
   */
  static boolean hasStoredResult(
      ClassCatalog catalog, JsonTree stored, JsonTree known, String pointer, RoundTrip roundTrip) {
    List<String> path = new ArrayList<>();
    List<JsonTree> storedObjects = streamObjects(stored).toList();
    List<JsonTree> knownObjects = streamObjects(known).toList();
    boolean hasComputedMember = false;
    for (String name : IndexedPaths.splitPointer(pointer)) {
      List<JsonTree> otherObjects =
          knownObjects.stream().filter(object -> !isComputed(catalog, object, name)).toList();
      if (otherObjects.size() < knownObjects.size()) {
        ObjectProbe probe = new ObjectProbe(stored, List.copyOf(path), roundTrip);
        ObjectGroup objects = new ObjectGroup(storedObjects, knownObjects);
        if (hasAbsentResult(catalog, objects, name)
            || probeAbsentResult(catalog, objects, name, probe)) {
          return false;
        }
        hasComputedMember = true;
      }
      List<JsonTree> knownMembers = collectMemberObjects(otherObjects, name);
      // A segment without a member is an array index, which streamObjects has already passed.
      if (!knownMembers.isEmpty() || !name.chars().allMatch(Character::isDigit)) {
        path.add(name);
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
   * Returns whether the stored objects without member {@code name}, decoded without the others,
   * compute one of the known results. Counts miss that beside duplicate or outdated objects.
   */
  private static boolean probeAbsentResult(
      ClassCatalog catalog, ObjectGroup objects, String name, ObjectProbe probe) {
    Set<JsonTree> knownEncodings =
        objects.known().stream()
            .map(ComputedMembers::removeEmptyMembers)
            .collect(Collectors.toSet());
    List<JsonTree> candidates =
        objects.stored().stream()
            .filter(object -> !object.members().containsKey(name))
            .filter(object -> !knownEncodings.contains(removeEmptyMembers(object)))
            .toList();
    if (candidates.isEmpty()) {
      return false;
    }
    Set<JsonTree> results = new HashSet<>(collectResults(catalog, objects.known(), name));
    try {
      results.retainAll(collectResults(catalog, probe.reencodeObjects(candidates), name));
    } catch (IOException | RuntimeException _) {
      // The class rejects the partial row, and a dropped object makes the counts unreliable.
      return objects.stored().size() > objects.known().size();
    }
    try {
      // The class may add objects of its own to any row.
      return !results.isEmpty()
          && !collectResults(catalog, probe.reencodeObjects(List.of()), name).containsAll(results);
    } catch (IOException | RuntimeException _) {
      return true;
    }
  }

  private static JsonTree removeEmptyMembers(JsonTree object) {
    Map<String, JsonTree> members = new LinkedHashMap<>(object.members());
    members.keySet().removeIf(name -> isEmptyMember(object, name));
    return new ObjectTree(members);
  }

  private static Set<JsonTree> collectResults(
      ClassCatalog catalog, List<JsonTree> knownObjects, String name) {
    return knownObjects.stream()
        .filter(object -> isComputed(catalog, object, name) && !isEmptyMember(object, name))
        .map(object -> object.getMember(name))
        .collect(Collectors.toSet());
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

  /** Decodes {@code row} with only some of the objects that it stores at {@code path}. */
  private record ObjectProbe(JsonTree row, List<String> path, RoundTrip roundTrip) {
    List<JsonTree> reencodeObjects(List<JsonTree> retainedObjects) throws IOException {
      Set<JsonTree> retained = Set.copyOf(retainedObjects);
      return collectObjects(roundTrip.reencodeTree(retainElements(row, path, retained)), path);
    }

    /** Removes the array elements along {@code path} that lead to no {@code retained} object. */
    private static JsonTree retainElements(
        JsonTree tree, List<String> path, Set<JsonTree> retained) {
      if (tree instanceof ArrayTree) {
        return new ArrayTree(
            tree.elements().stream()
                .filter(
                    element ->
                        element instanceof Scalar
                            || collectObjects(element, path).stream().anyMatch(retained::contains))
                .map(element -> retainElements(element, path, retained))
                .toList());
      }
      if (tree instanceof Scalar || path.isEmpty()) {
        return tree;
      }
      Map<String, JsonTree> members = new LinkedHashMap<>(tree.members());
      members.computeIfPresent(
          path.getFirst(),
          (_, member) -> retainElements(member, path.subList(1, path.size()), retained));
      return new ObjectTree(members);
    }

    private static List<JsonTree> collectObjects(JsonTree tree, List<String> path) {
      List<JsonTree> objects = streamObjects(tree).toList();
      for (String name : path) {
        objects = collectMemberObjects(objects, name);
      }
      return objects;
    }
  }
}
