package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.ClassDescription.Property;
import io.revmirror.client.internal.codec.decoder.TypeDescription;
import io.revmirror.client.internal.codec.decoder.TypeDescription.BeanType;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A thread-safe cache of one mapper's class descriptions. */
final class ClassCatalog {
  private final JsonBinding<?> binding;
  private final Map<Class<?>, ClassDescription> descriptions = new ConcurrentHashMap<>();
  private final Map<Class<?>, ClassLayout> layouts = new ConcurrentHashMap<>();

  ClassCatalog(JsonBinding<?> binding) {
    this.binding = binding;
  }

  static boolean isApplicationClass(Class<?> type) {
    return !type.isArray()
        && type.getClassLoader() != null
        && !ClassLoader.getPlatformClassLoader().equals(type.getClassLoader());
  }

  ClassDescription getDescription(Class<?> type) {
    return descriptions.computeIfAbsent(type, this::describeClass);
  }

  /**
   * Returns the property that the class of {@code tree} reads from member {@code name}, or null.
   */
  @Nullable Property findProperty(JsonTree tree, String name) {
    return tree instanceof JsonTree.ObjectTree object && !object.isMap()
        ? getDescription(object.sourceClass()).findProperty(name)
        : null;
  }

  ClassLayout getLayout(Class<?> type) {
    ClassLayout layout = layouts.get(type);
    return layout != null ? layout : layouts.computeIfAbsent(type, this::createLayout);
  }

  /** Throws {@code IllegalArgumentException} if no table can read {@code type} correctly. */
  void checkReadable(Class<?> type) {
    String problem = getLayout(type).findReadProblem();
    if (problem != null) {
      throw new IllegalArgumentException(problem);
    }
  }

  /**
   * Returns whether the non-recursive record {@code type} has, at any depth, a member that the
   * mapper writes from another method than a component's accessor.
   */
  boolean hasCustomGetter(Class<?> type) {
    if (!type.isRecord()) {
      return false;
    }
    List<String> names =
        Stream.of(type.getRecordComponents()).map(RecordComponent::getName).toList();
    return getDescription(type).properties().stream()
        .anyMatch(
            property ->
                property.accessor() == null
                    || !names.contains(property.accessor().getName())
                    || hasCustomGetter(property.valueClass()));
  }

  /** Describes a class that is not a valid bean as a scalar. It has a custom deserializer. */
  TypeDescription describeType(Type type) {
    try {
      return binding.createInspector().describeType(type);
    } catch (IllegalArgumentException _) {
      return new TypeDescription.ScalarType(Object.class);
    }
  }

  /** Returns whether default typing gives the values of {@code type} a type id. */
  boolean hasDefaultTypeId(Type type) {
    try {
      return binding.createInspector().hasDefaultTypeId(type);
    } catch (IOException | RuntimeException _) {
      return false; // The mapper cannot read the type at all.
    }
  }

  /** Describes {@code subclass} with the type arguments that {@code type} implies for it. */
  TypeDescription describeSubtype(Type type, Class<?> subclass) {
    return describeType(binding.createInspector().specializeType(type, subclass));
  }

  /** Returns the other classes that a value of {@code bean} in {@code parent} is known to have. */
  Set<Class<?>> listSubtypes(BeanType bean, TypeDescription.@Nullable Member parent) {
    Set<Class<?>> subtypes = new LinkedHashSet<>(bean.subtypes().values());
    if (parent != null) {
      subtypes.addAll(parent.subtypes().values());
    }
    if (isApplicationClass(bean.rawClass())) {
      subtypes.add(getLayout(bean.rawClass()).decodedClass);
      addPermittedSubclasses(bean.rawClass(), subtypes);
    }
    subtypes.removeIf(type -> type == bean.rawClass() || !bean.rawClass().isAssignableFrom(type));
    return subtypes;
  }

  private static void addPermittedSubclasses(Class<?> type, Set<Class<?>> subtypes) {
    if (type.isSealed()) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        subtypes.add(subtype);
        addPermittedSubclasses(subtype, subtypes);
      }
    }
  }

  private ClassLayout createLayout(Class<?> type) {
    BeanType bean = describeType(type) instanceof BeanType description ? description : null;
    return new ClassLayout(type, bean, getDescription(type).properties(), binding);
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
