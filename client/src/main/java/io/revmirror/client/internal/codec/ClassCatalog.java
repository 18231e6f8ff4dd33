package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A thread-safe cache of one mapper's class descriptions. */
final class ClassCatalog {
  private final JsonBinding<?> binding;
  private final MemberScope scope;
  private final Map<Type, ClassDescription> descriptions = new ConcurrentHashMap<>();

  ClassCatalog(JsonBinding<?> binding, MemberScope scope) {
    this.binding = binding;
    this.scope = scope;
  }

  static boolean isApplicationClass(Class<?> type) {
    return !type.isArray() && !type.getPackageName().startsWith("java.");
  }

  ClassDescription getDescription(Class<?> type) {
    return getDescription(type, type);
  }

  /** Describes {@code rawClass} with the type arguments of {@code type}. */
  ClassDescription getDescription(Class<?> rawClass, Type type) {
    return descriptions.computeIfAbsent(type, _ -> describeClass(rawClass, type));
  }

  /**
   * Returns the property that the class of {@code tree} reads from member {@code name}, or null.
   */
  @Nullable Property findProperty(JsonTree tree, String name) {
    return tree instanceof JsonTree.ObjectTree object && !object.isMap()
        ? getDescription(object.sourceClass()).findProperty(name)
        : null;
  }

  /**
   * Returns the property that {@code type} reads from member {@code name}, preceded by the
   * {@code @JsonUnwrapped} properties that lead to it. The list is empty if there is none.
   */
  List<Property> findPropertyPath(Class<?> type, String name) {
    // The members of a map or JsonNode are keys, even if a getter has the same name.
    return Map.class.isAssignableFrom(type) || binding.getVersion().containsClass(type)
        ? List.of()
        : findPropertyPath(type, name, new HashSet<>());
  }

  private List<Property> findPropertyPath(Class<?> type, String name, Set<Property> visited) {
    ClassDescription description = getDescription(type);
    Property property = description.findProperty(name);
    if (property != null && property.toUnwrappedName() == null) {
      return List.of(property);
    }
    for (Property outer : description.properties()) {
      String innerName = outer.findUnwrappedName(name);
      if (innerName != null && visited.add(outer)) {
        List<Property> innerPath = findPropertyPath(outer.valueClass(), innerName, visited);
        if (!innerPath.isEmpty()) {
          return Stream.concat(Stream.of(outer), innerPath.stream()).toList();
        }
      }
    }
    return List.of();
  }

  private ClassDescription describeClass(Class<?> rawClass, Type type) {
    try {
      return isApplicationClass(rawClass)
          ? binding.describeClass(type, scope)
          : ClassDescription.EMPTY;
    } catch (IllegalArgumentException _) {
      // The class is not a valid bean. It has a custom serializer, or encoding reports the error.
      return ClassDescription.EMPTY;
    }
  }
}
