package io.revmirror.client.internal.codec;

import java.lang.reflect.Member;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a mapper knows about a class.
 *
 * @param properties the properties that the mapper can write
 * @param relatedClasses the declared and registered subtypes, the mix-in and element classes
 * @param ignoresCase whether the mapper matches member names case-insensitively
 */
public record ClassDescription(
    List<Property> properties, List<Class<?>> relatedClasses, boolean ignoresCase) {
  static final ClassDescription EMPTY = new ClassDescription(List.of(), List.of(), false);

  /**
   * One property of the class.
   *
   * @param name the member name that the mapper writes
   * @param aliases the other member names that it reads
   * @param valueClass the declared class or, for collections and maps, that of the innermost values
   * @param referencedClasses all classes in the declared type, and subtypes that the property lists
   * @param toUnwrappedName for {@code @JsonUnwrapped}, maps a stored name to that in {@code
   *     valueClass}, or to null
   * @param isComputed whether it has only a getter: no field, setter or creator parameter
   * @param accessor the getter or field that the mapper writes it from
   * @param javaName the name that its accessors imply, before any annotation or naming strategy
   * @param isCollection whether it is declared as a collection or map
   */
  public record Property(
      String name,
      List<String> aliases,
      Class<?> valueClass,
      List<Class<?>> referencedClasses,
      @Nullable Function<String, @Nullable String> toUnwrappedName,
      boolean isComputed,
      @Nullable Member accessor,
      String javaName,
      boolean isCollection) {
    @Nullable String findUnwrappedName(String memberName) {
      return toUnwrappedName == null ? null : toUnwrappedName.apply(memberName);
    }
  }

  /** Returns the property that the mapper reads from member {@code memberName}, or null. */
  @Nullable Property findProperty(String memberName) {
    Property indirectMatch = null;
    for (Property property : properties) {
      if (property.name().equals(memberName)) {
        return property;
      }
      if (property.aliases().contains(memberName)
          || (ignoresCase && property.name().equalsIgnoreCase(memberName))) {
        indirectMatch = property;
      }
    }
    return indirectMatch;
  }
}
