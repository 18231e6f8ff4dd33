package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonProperty.Access;
import io.revmirror.client.internal.codec.decoder.Spellings;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The members of a value that an encoding contains. */
public enum MemberScope {
  /** Those that the application's mapper writes. */
  CONFIGURED,

  /** Also those that it omits because of their value, as under {@code @JsonInclude}. */
  UNFILTERED,

  /**
   * Also those declared {@code WRITE_ONLY}, or by a class's {@code allowSetters}. Such an encoding
   * is compared, and never stored.
   */
  DECLARED,

  /** Also the others that it only reads, such as a private field with a setter. */
  COMPLETE;

  public static final JsonInclude.Value INCLUDE_ALWAYS =
      JsonInclude.Value.construct(JsonInclude.Include.ALWAYS, JsonInclude.Include.ALWAYS);

  /**
   * Returns the access of a property in this scope. Under {@code READ_WRITE}, Jackson writes even a
   * private field that has only a setter or a creator parameter.
   */
  public @Nullable Access widenAccess(@Nullable Access configured, boolean isMutator) {
    boolean isAdded =
        configured == Access.WRITE_ONLY
            ? hasUnwrittenMembers()
            : this == COMPLETE && isMutator && configured != Access.READ_ONLY;
    return isAdded ? Access.READ_WRITE : configured;
  }

  public boolean hasUnwrittenMembers() {
    return this == DECLARED || this == COMPLETE;
  }

  /**
   * Returns whether this scope can have a {@code @JsonIgnore} field of {@code fieldType} that the
   * mapper decodes. Only strings, primitives, their wrappers and arrays of these qualify: the
   * encoding of another type may vary, or fail and thereby disable the comparison of all members.
   */
  public boolean canIncludeIgnoredField(Class<?> fieldType) {
    Class<?> type = fieldType.isArray() ? fieldType.getComponentType() : fieldType;
    return hasUnwrittenMembers()
        && (type == String.class || MethodType.methodType(type).unwrap().hasPrimitives());
  }

  /**
   * Returns the ignored properties in this scope. On a property, {@code allowSetters} usually marks
   * a back reference, which is the application's own state.
   */
  public JsonIgnoreProperties.@Nullable Value widenIgnoral(
      JsonIgnoreProperties.@Nullable Value configured, boolean isOnClass) {
    boolean isAdded = isOnClass ? hasUnwrittenMembers() : this == COMPLETE;
    return isAdded && configured != null && configured.getAllowSetters()
        ? configured.withAllowGetters()
        : configured;
  }

  /**
   * Returns the member name of the creator parameter that {@code field} holds under a resembling
   * name, such as {@code owner_email} for {@code ownerEmail}. Jackson does not link the two.
   */
  public @Nullable String findParameterName(Field field) {
    if (this != COMPLETE
        || (field.getModifiers() & (Modifier.PUBLIC | Modifier.STATIC | Modifier.TRANSIENT)) != 0) {
      return null;
    }
    Class<?> owner = field.getDeclaringClass();
    List<String> names =
        Stream.<Executable[]>of(owner.getDeclaredConstructors(), owner.getDeclaredMethods())
            .flatMap(Stream::of)
            .flatMap(executable -> Stream.of(executable.getParameters()))
            .map(parameter -> parameter.getAnnotation(JsonProperty.class))
            .filter(Objects::nonNull)
            .map(JsonProperty::value)
            .toList();
    return names.contains(field.getName())
        ? null
        : Spellings.findResembling(field.getName(), names);
  }
}
