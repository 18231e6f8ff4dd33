package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import io.revmirror.engine.extract.ImpliedMarker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How the array elements that a put edits or removes were stored. They have no unknown data, but
 * may lack members or encode them differently from the class.
 *
 * <p>Without an id, an edited element may come from any of them. A member therefore gets the stored
 * form that all elements with the same known value share, and is refused if they differ.
 */
final class StoredForms {
  private record StoredMember(Class<?> owner, String name, JsonTree value) {}

  private final String arrayPath;
  private final Map<StoredMember, ImpliedMarker> markersByMember = new HashMap<>();

  /** The marked type ids of each stored object that has any. */
  private final Set<Map<String, JsonTree>> typeIds = new HashSet<>();

  private final Set<StoredMember> unmarkedMembers = new HashSet<>();
  private final Map<JsonTree, Set<Map<String, JsonTree>>> formsByKnownValue = new HashMap<>();
  private final Map<String, StoredForms> members = new HashMap<>();

  /** The stored members that the class omits, such as a null under {@code NON_NULL}. */
  private final Set<String> omittedNames = new LinkedHashSet<>();

  private @Nullable StoredForms elements;
  private int partCount;
  private int objectCount;

  StoredForms(String arrayPath) {
    this.arrayPath = arrayPath;
  }

  static IOException createAmbiguityException(String arrayPath) {
    return new IOException(
        "the changed elements of array '%s' have no unique id, and are stored differently where the class reads equal values"
            .formatted(arrayPath));
  }

  void addPart(StoredPart part) throws IOException {
    partCount++;
    addForm(part.known, part.storedForm);
    if (part.stored instanceof ObjectTree stored && part.known instanceof ObjectTree known) {
      objectCount++;
      stored
          .members()
          .forEach(
              (name, value) -> {
                StoredMember member = new StoredMember(known.sourceClass(), name, value);
                if (stored.markers().containsKey(name)) {
                  markersByMember.put(member, stored.markers().get(name));
                } else {
                  unmarkedMembers.add(member);
                }
              });
      if (stored.markers().containsValue(ImpliedMarker.TYPE_ID)) {
        typeIds.add(stored.getTypeIds());
      }
      for (Map.Entry<String, StoredPart> member : part.getMembers().entrySet()) {
        getMember(member.getKey()).addPart(member.getValue());
        if (member.getValue().known.equals(Scalar.ABSENT)) {
          omittedNames.add(member.getKey());
        }
      }
    } else if (part.stored instanceof ArrayTree && part.known instanceof ArrayTree) {
      if (elements == null) {
        elements = new StoredForms(arrayPath);
      }
      for (StoredPart element : part.getElements()) {
        elements.addPart(element);
      }
    }
  }

  /** Returns {@code updated} with each unchanged member in its stored form. */
  JsonTree restoreElement(JsonTree updated) throws IOException {
    return restoreForm(StoredPart.NO_NAME, updated).values().iterator().next();
  }

  private Map<String, JsonTree> restoreForm(String name, JsonTree updated) throws IOException {
    Set<Map<String, JsonTree>> forms = formsByKnownValue.get(updated);
    if (forms == null) {
      return updated.equals(Scalar.ABSENT) ? Map.of() : Map.of(name, restoreChildren(updated));
    }
    if (forms.size() > 1) {
      throw createAmbiguityException(arrayPath);
    }
    Map<String, JsonTree> form = forms.iterator().next();
    return form.values().stream().allMatch(stored -> stored.hasKeyOrderOf(updated))
        ? form
        : Map.of(name, restoreChildren(updated));
  }

  private JsonTree restoreChildren(JsonTree updated) throws IOException {
    if (updated instanceof ObjectTree object && objectCount > 0) {
      Set<String> names = new LinkedHashSet<>(updated.members().keySet());
      names.addAll(omittedNames);
      Map<String, JsonTree> restored = new LinkedHashMap<>();
      for (String name : names) {
        StoredForms member = getMember(name);
        if (member.partCount < objectCount) {
          member.addForm(Scalar.ABSENT, Map.of());
        }
        restored.putAll(member.restoreForm(name, updated.getMember(name)));
      }
      ObjectTree result = new ObjectTree(restored, Object.class, findMarkers(object, restored));
      // A marker holds only for the subtype that it was stored with.
      return typeIds.isEmpty() || typeIds.equals(Set.of(result.getTypeIds()))
          ? result
          : result.removeMarkers();
    }
    if (updated instanceof ArrayTree && elements != null) {
      List<JsonTree> restored = new ArrayList<>();
      for (JsonTree element : updated.elements()) {
        restored.add(elements.restoreElement(element));
      }
      return new ArrayTree(restored);
    }
    return updated;
  }

  private Map<String, ImpliedMarker> findMarkers(ObjectTree updated, Map<String, JsonTree> restored)
      throws IOException {
    Map<String, ImpliedMarker> markers = new HashMap<>();
    for (Map.Entry<String, JsonTree> entry : restored.entrySet()) {
      StoredMember member =
          new StoredMember(updated.sourceClass(), entry.getKey(), entry.getValue());
      ImpliedMarker marker = markersByMember.get(member);
      if (marker != null) {
        // The put itself decides the marker of a member that its class omits.
        if (marker == ImpliedMarker.DEFAULT_VALUE
            && unmarkedMembers.contains(member)
            && updated.members().containsKey(member.name())) {
          throw createAmbiguityException(arrayPath);
        }
        markers.put(member.name(), marker);
      }
    }
    return markers;
  }

  private void addForm(JsonTree known, Map<String, JsonTree> form) {
    formsByKnownValue.computeIfAbsent(known, _ -> new HashSet<>()).add(form);
  }

  private StoredForms getMember(String name) {
    return members.computeIfAbsent(name, _ -> new StoredForms(arrayPath));
  }
}
