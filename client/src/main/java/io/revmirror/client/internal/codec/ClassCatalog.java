package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A thread-safe cache of one mapper's class descriptions. */
final class ClassCatalog {
  private final JsonBinding<?> binding;
  private final Map<Type, ClassDescription> descriptions = new ConcurrentHashMap<>();

  ClassCatalog(JsonBinding<?> binding) {
    this.binding = binding;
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

  private ClassDescription describeClass(Class<?> rawClass, Type type) {
    try {
      return isApplicationClass(rawClass) ? binding.describeClass(type) : ClassDescription.EMPTY;
    } catch (IllegalArgumentException _) {
      // The class is not a valid bean. It has a custom serializer, or encoding reports the error.
      return ClassDescription.EMPTY;
    }
  }
}
