package io.revmirror.client.internal.codec;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the fields and elements of any object by reflection, without calling its getters. */
final class ObjectFields {
  private enum Marker {
    NULL,
    COMPOSITE,
    UNORDERED_ELEMENT
  }

  /** The key of a value that is compared as a whole, by its {@code equals}. */
  private record OpaqueValue(Object value) {
    @Override
    public boolean equals(Object other) {
      try {
        return other instanceof OpaqueValue opaque && Objects.deepEquals(value, opaque.value);
      } catch (RuntimeException _) {
        return false;
      }
    }

    @Override
    public int hashCode() {
      return value.getClass().isArray() ? 0 : value.hashCode();
    }
  }

  private static final ClassValue<List<Field>> ACCESSIBLE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(
                  type, ClassCatalog::isApplicationClass, Class::getSuperclass)
              .filter(owner -> !owner.isHidden())
              .flatMap(owner -> Stream.of(owner.getDeclaredFields()))
              .filter(field -> !Modifier.isStatic(field.getModifiers()) && !field.isSynthetic())
              .filter(Field::trySetAccessible)
              .toList();
        }
      };

  private ObjectFields() {}

  /** Returns whether {@code value} is compared by its children. */
  static boolean isComposite(Object value) {
    return isContainer(value) || isBean(value);
  }

  static boolean isBean(Object value) {
    return !isContainer(value)
        && !(value instanceof Enum)
        && !ACCESSIBLE_FIELDS.get(value.getClass()).isEmpty();
  }

  private static boolean isContainer(Object value) {
    return value instanceof Collection
        || value instanceof Map
        || value instanceof Object[]
        || value instanceof Optional
        || value instanceof AtomicReference;
  }

  /** Returns an object whose equality is that of {@code value} without its children. */
  static Object toShallowKey(@Nullable Object value) {
    return switch (value) {
      case null -> Marker.NULL;
      case Object _ when isComposite(value) -> Marker.COMPOSITE;
      // The equals method of these is missing, depends on the class, or resolves host names.
      case Number _, CharSequence _, Pattern _, URL _ -> value.toString();
      case char[] characters -> new String(characters);
      case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
      default -> new OpaqueValue(value);
    };
  }

  /** Returns the text of the scalar that {@code key} stands for. Calls no application code. */
  static String getText(Object key) {
    Object value = key instanceof OpaqueValue opaque ? opaque.value() : key;
    return ClassCatalog.isApplicationClass(value.getClass()) ? "" : value.toString();
  }

  /**
   * Groups the children of {@code parents} by selector: a field, list index or map key. The
   * elements of any other collection share one selector.
   */
  static Map<Object, List<@Nullable Object>> groupChildren(
      List<? extends @Nullable Object> parents) {
    Map<Object, List<@Nullable Object>> children = new LinkedHashMap<>();
    for (Object parent : parents) {
      try {
        visitChildren(
            parent,
            (selector, child) ->
                children.computeIfAbsent(selector, _ -> new ArrayList<>(1)).add(child));
      } catch (IllegalAccessException | RuntimeException _) {
        // A lazy collection may be unable to load. The other parents are still compared.
      }
    }
    return children;
  }

  private static void visitChildren(
      @Nullable Object parent, BiConsumer<Object, @Nullable Object> visitor)
      throws IllegalAccessException {
    switch (parent) {
      case null -> {}
      case Object[] array -> visitChildren(Arrays.asList(array), visitor);
      case Optional<?> optional -> optional.ifPresent(content -> visitor.accept(0, content));
      case AtomicReference<?> reference -> visitor.accept(0, reference.get());
      case List<?> list -> {
        int index = 0;
        for (Object element : list) {
          visitor.accept(index++, element);
        }
      }
      case Collection<?> collection ->
          collection.forEach(element -> visitor.accept(Marker.UNORDERED_ELEMENT, element));
      case Map<?, ?> map ->
          map.forEach(
              (key, value) -> {
                visitor.accept(toShallowKey(key), value);
                if (key != null && isComposite(key)) {
                  visitor.accept(Marker.UNORDERED_ELEMENT, key);
                }
              });
      default -> {
        for (Field field : ACCESSIBLE_FIELDS.get(parent.getClass())) {
          visitor.accept(field, field.get(parent));
        }
      }
    }
  }
}
