package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.engine.extract.ImpliedMarker;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Decides which members of one JSON value get the {@code ImpliedMarker}: those without which it
 * decodes to the same Java value. Equal members of objects of one class are decided together.
 */
final class MarkerCandidates {
  /** Compares the decoding of a tree with the Java value that is being encoded. */
  interface ValueCheck {
    /** Throws {@code IOException} if {@code tree} does not decode. */
    boolean isSameValue(JsonTree tree) throws IOException;
  }

  private record Candidate(Class<?> owner, String name, JsonTree value) {}

  private final Map<Candidate, Boolean> isOmittedByCandidate = new HashMap<>();

  /** {@code isOmitted} tells whether the mapper omits the member. */
  void addMember(Class<?> owner, String name, JsonTree value, boolean isOmitted) {
    isOmittedByCandidate.merge(new Candidate(owner, name, value), isOmitted, Boolean::logicalOr);
  }

  /** Returns {@code tree} with the implied candidates marked, and the other candidates unmarked. */
  JsonTree markMembers(JsonTree tree, ValueCheck check) {
    Set<Candidate> candidates = isOmittedByCandidate.keySet();
    if (candidates.isEmpty()) {
      return tree;
    }
    Set<Candidate> implied = new HashSet<>(candidates);
    if (!isImplied(tree, candidates, check, /* resultIfRequired= */ false)) {
      // No other value lacks a member that the class requires, so the mapper's form means this one.
      isOmittedByCandidate.forEach(
          (candidate, isOmitted) -> {
            if (!isImplied(tree, Set.of(candidate), check, isOmitted)) {
              implied.remove(candidate);
            }
          });
    }
    return tree.mapObjects(
        object -> {
          Map<String, ImpliedMarker> markers = new HashMap<>(object.markers());
          findNames(object, candidates)
              .forEach(name -> markers.remove(name, ImpliedMarker.DEFAULT_VALUE));
          findNames(object, implied)
              .forEach(name -> markers.put(name, ImpliedMarker.DEFAULT_VALUE));
          return new ObjectTree(object.members(), object.sourceClass(), markers);
        });
  }

  private static boolean isImplied(
      JsonTree tree, Set<Candidate> candidates, ValueCheck check, boolean resultIfRequired) {
    try {
      return check.isSameValue(
          tree.mapObjects(
              object -> {
                Map<String, JsonTree> members = new LinkedHashMap<>(object.members());
                members.keySet().removeAll(findNames(object, candidates));
                return new ObjectTree(members);
              }));
    } catch (IOException _) {
      return resultIfRequired;
    }
  }

  private static Set<String> findNames(ObjectTree object, Set<Candidate> candidates) {
    Set<String> names = new HashSet<>(object.members().keySet());
    names.removeIf(
        name ->
            !candidates.contains(
                new Candidate(object.sourceClass(), name, object.getMember(name))));
    return names;
  }
}
