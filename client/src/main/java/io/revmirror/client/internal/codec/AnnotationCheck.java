package io.revmirror.client.internal.codec;

import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a value class that uses, at any depth, databind annotations of the other Jackson version.
 * The mapper would ignore them, and so decode a renamed member as null.
 */
final class AnnotationCheck {
  private final JacksonVersion version;
  private final ClassCatalog catalog;
  private final Set<Class<?>> visitedClasses = new HashSet<>();

  AnnotationCheck(JacksonVersion version, ClassCatalog catalog) {
    this.version = version;
    this.catalog = catalog;
  }

  /** Checks {@code type}, its subtypes and the classes of its properties. */
  void checkClass(Class<?> type) {
    if (type.isArray()) {
      checkClass(type.getComponentType());
    } else if (ClassCatalog.isApplicationClass(type) && visitedClasses.add(type)) {
      checkDeclarations(type);
      ClassDescription description = catalog.getDescription(type);
      description.relatedClasses().forEach(this::checkClass);
      description
          .properties()
          .forEach(property -> property.referencedClasses().forEach(this::checkClass));
      if (type.isSealed()) {
        Stream.of(type.getPermittedSubclasses()).forEach(this::checkClass);
      }
    }
  }

  private void checkDeclarations(@Nullable Class<?> type) {
    if (type == null || !ClassCatalog.isApplicationClass(type)) {
      return;
    }
    List<AnnotatedElement> elements = new ArrayList<>(List.of(type.getDeclaredFields()));
    elements.add(type);
    Stream.concat(Stream.of(type.getDeclaredMethods()), Stream.of(type.getDeclaredConstructors()))
        .forEach(
            executable -> {
              elements.add(executable);
              elements.addAll(List.of(executable.getParameters()));
            });
    elements.forEach(element -> checkElement(type, element));
    checkDeclarations(type.getSuperclass());
    Stream.of(type.getInterfaces()).forEach(this::checkDeclarations);
  }

  /** An element that has the same annotation from both versions works with either mapper. */
  private void checkElement(Class<?> owner, AnnotatedElement element) {
    Set<Class<?>> annotationTypes = new LinkedHashSet<>();
    collectAnnotationTypes(element, annotationTypes);
    List<String> honoredNames =
        annotationTypes.stream().filter(version::containsClass).map(Class::getSimpleName).toList();
    JacksonVersion otherVersion = version.getOtherVersion();
    for (Class<?> annotationType : annotationTypes) {
      if (otherVersion.containsClass(annotationType)
          && !honoredNames.contains(annotationType.getSimpleName())) {
        throw new IllegalArgumentException(
            "%s uses @%s, which the table's %s mapper would ignore; pass a %s mapper to Table.ofJson"
                .formatted(owner.getName(), annotationType.getName(), version, otherVersion));
      }
    }
  }

  /** Includes meta-annotations, because Jackson expands annotation bundles. */
  private static void collectAnnotationTypes(AnnotatedElement element, Set<Class<?>> types) {
    for (Annotation annotation : element.getDeclaredAnnotations()) {
      if (types.add(annotation.annotationType())) {
        collectAnnotationTypes(annotation.annotationType(), types);
      }
    }
  }
}
