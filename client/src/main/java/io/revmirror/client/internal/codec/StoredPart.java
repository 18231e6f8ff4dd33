package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import io.revmirror.client.internal.codec.RoundTrip.ProbeLimitException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A value within a stored document, paired with what the application's class knows of it. */
final class StoredPart {
  /** The name of the only entry in the {@link #storedForm} of the root or of an array element. */
  static final String NO_NAME = "";

  /** The location in the stored document, for error messages. */
  final String path;

  /** The stored members of this property: none if it is absent, and several through aliases. */
  final Map<String, JsonTree> storedForm;

  /** The value that the mapper reads, which is the last of {@link #storedForm}. */
  final JsonTree stored;

  /** The round trip of {@link #stored} through the class. */
  final JsonTree known;

  private final boolean isEnum;

  /** Whether a getter computes this value or one that contains it, perhaps from the time. */
  private final boolean isComputed;

  private final ClassCatalog catalog;

  /** Gives what {@link #known} would be for a different stored value at this location. */
  private final RoundTrip roundTrip;

  private @Nullable Map<String, StoredPart> members;
  private @Nullable List<StoredPart> elements;
  private @Nullable Boolean hasUnknownData;

  private StoredPart(
      String path,
      Map<String, JsonTree> storedForm,
      JsonTree known,
      boolean isEnum,
      boolean isComputed,
      ClassCatalog catalog,
      RoundTrip roundTrip) {
    this.path = path;
    this.storedForm = storedForm;
    this.stored = storedForm.values().stream().reduce(Scalar.ABSENT, (_, last) -> last);
    this.known = known;
    this.isEnum = isEnum;
    this.isComputed = isComputed;
    this.catalog = catalog;
    this.roundTrip = roundTrip;
  }

  static StoredPart ofRoot(
      JsonTree stored, JsonTree known, ClassCatalog catalog, RoundTrip roundTrip) {
    return new StoredPart("", Map.of(NO_NAME, stored), known, false, false, catalog, roundTrip);
  }

  /** Returns the members that the class knows, by the names under which it writes them. */
  Map<String, StoredPart> getMembers() {
    if (members == null) {
      Map<String, Map<String, JsonTree>> forms = new LinkedHashMap<>();
      stored
          .members()
          .forEach(
              (storedName, value) -> {
                String name = findKnownName(storedName);
                if (name != null) {
                  forms.computeIfAbsent(name, _ -> new LinkedHashMap<>()).put(storedName, value);
                }
              });
      known.members().keySet().forEach(name -> forms.putIfAbsent(name, Map.of()));
      Map<String, StoredPart> parts = new LinkedHashMap<>();
      forms.forEach((name, form) -> parts.put(name, createMember(name, form)));
      members = parts;
    }
    return members;
  }

  /** Returns member {@code name}, which may be absent both as stored and as known. */
  StoredPart getMember(String name) {
    StoredPart member = getMembers().get(name);
    return member != null ? member : createMember(name, Map.of());
  }

  /** Returns the id as the class reads it. A default that the class supplies counts as absent. */
  JsonTree getId() {
    boolean hasId =
        !known.getId().isNullOrAbsent() && !getMember(JsonTree.ID_MEMBER).stored.isNullOrAbsent();
    return hasId ? known.getId() : Scalar.ABSENT;
  }

  /** Returns the stored elements in order. One that the class skips is known as absent. */
  List<StoredPart> getElements() throws IOException {
    if (elements == null) {
      List<JsonTree> knownElements =
          StoredElements.findKnownElements(
              stored.elements(), known.elements(), this::reencodeElement);
      List<StoredPart> parts = new ArrayList<>();
      for (int index = 0; index < knownElements.size(); index++) {
        Map<String, JsonTree> form = Map.of(NO_NAME, stored.elements().get(index));
        parts.add(
            new StoredPart(
                path + "/" + index,
                form,
                knownElements.get(index),
                isEnum,
                isComputed,
                catalog,
                this::reencodeElement));
      }
      elements = parts;
    }
    return elements;
  }

  /**
   * Returns whether the class does not decode this element, so the application cannot remove it.
   */
  boolean isSkipped() {
    return known.equals(Scalar.ABSENT);
  }

  /** Returns the name of a member of this object that the class does not know. */
  Optional<String> findUnknownName() {
    return stored.members().keySet().stream()
        .filter(name -> findKnownName(name) == null)
        .findFirst();
  }

  /**
   * Returns whether there is, at any depth, an unknown or ignored member, enum constant or subtype.
   */
  boolean hasUnknownData() throws IOException {
    if (hasUnknownData == null) {
      hasUnknownData =
          !stored.equals(known)
              && ((!stored.isDefaultValue() && detectUnknownData()) || isIgnored());
    }
    return hasUnknownData;
  }

  private boolean detectUnknownData() throws IOException {
    if (stored instanceof Scalar) {
      return isEnum || known.isNullOrAbsent();
    }
    if (stored.getClass() != known.getClass() || findUnknownName().isPresent()) {
      return true;
    }
    for (StoredPart child : stored instanceof ArrayTree ? getElements() : getMembers().values()) {
      if (child.hasUnknownData()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the class writes this member but does not read it, as under READ_ONLY. */
  private boolean isIgnored() throws IOException {
    if (isComputed
        || storedForm.containsKey(NO_NAME)
        || stored.isNullOrAbsent()
        || stored.containsObject()
        || known.isNullOrAbsent()
        || isSameValue(stored, known)) {
      return false;
    }
    try {
      return roundTrip.reencodeTree(Scalar.ABSENT).equals(known);
    } catch (ProbeLimitException e) {
      throw e;
    } catch (IOException _) {
      return false; // The class requires the member.
    }
  }

  private static boolean isSameValue(JsonTree first, JsonTree second) {
    if (first instanceof Scalar firstScalar && second instanceof Scalar secondScalar) {
      if (firstScalar.text().equals(secondScalar.text())
          || (firstScalar.isNumber()
              && secondScalar.isNumber()
              && Double.parseDouble(firstScalar.text())
                  == Double.parseDouble(secondScalar.text()))) {
        return true;
      }
    }
    return first.isDefaultValue() && second.isDefaultValue();
  }

  private @Nullable String findKnownName(String storedName) {
    if (known.members().containsKey(storedName)) {
      return storedName;
    }
    Property property = catalog.findProperty(known, storedName);
    return property == null ? null : property.name();
  }

  private StoredPart createMember(String name, Map<String, JsonTree> form) {
    Property property = catalog.findProperty(known, name);
    boolean isEnumMember = property == null ? isEnum : property.valueClass().isEnum();
    RoundTrip memberRoundTrip =
        value -> {
          // The other members may be required or select a subtype; other map entries cannot.
          boolean isMap = known instanceof ObjectTree object && object.isMap();
          Map<String, JsonTree> probe = new LinkedHashMap<>(isMap ? Map.of() : stored.members());
          probe.keySet().removeAll(form.keySet());
          if (!value.equals(Scalar.ABSENT)) {
            probe.put(name, value);
          }
          return roundTrip.reencodeTree(new ObjectTree(probe)).getMember(name);
        };
    return new StoredPart(
        path + "/" + name,
        form,
        known.getMember(name),
        isEnumMember,
        isComputed || (property != null && property.isComputed()),
        catalog,
        memberRoundTrip);
  }

  private JsonTree reencodeElement(JsonTree element) throws IOException {
    List<JsonTree> result = roundTrip.reencodeTree(new ArrayTree(List.of(element))).elements();
    if (result.size() > 1) {
      throw new IOException("the class decodes one element of " + path + " as " + result.size());
    }
    return result.isEmpty() ? Scalar.ABSENT : result.getFirst();
  }
}
