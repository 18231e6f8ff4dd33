package io.revmirror.client.internal.codec;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A thread-safe cache of one mapper's class descriptions. */
final class ClassCatalog {
  private final JsonBinding<?> binding;
  private final Map<Class<?>, ClassDescription> descriptions = new ConcurrentHashMap<>();

  ClassCatalog(JsonBinding<?> binding) {
    this.binding = binding;
  }

  static boolean isApplicationClass(Class<?> type) {
    return !type.isArray() && !type.getPackageName().startsWith("java.");
  }

  ClassDescription getDescription(Class<?> type) {
    return descriptions.computeIfAbsent(type, this::describeClass);
  }

  private ClassDescription describeClass(Class<?> type) {
    try {
      return isApplicationClass(type) ? binding.describeClass(type) : ClassDescription.EMPTY;
    } catch (IllegalArgumentException _) {
      // The class is not a valid bean. It has a custom serializer, or encoding reports the error.
      return ClassDescription.EMPTY;
    }
  }
}
