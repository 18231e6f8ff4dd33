package io.revmirror.client.internal.codec.decoder;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How a mapper of either Jackson version reads a type. */
public sealed interface TypeDescription {
  static boolean isScalar(Class<?> type) {
    return type.isEnum()
        || type.getPackageName().startsWith("java.")
        || StandardBindings.isJacksonClass(type);
  }

  /** Returns false for the application's own serializer, and for one that runs its converter. */
  static boolean isStandardSerializer(Object serializer) {
    Class<?> type = serializer.getClass();
    return StandardBindings.isJacksonClass(type)
        && !List.of("StdDelegatingSerializer", "StdConvertingSerializer")
            .contains(type.getSimpleName());
  }

  static boolean ignoresCase(JsonFormat.@Nullable Value format) {
    return format != null
        && Boolean.TRUE.equals(
            format.getFeature(JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES));
  }

  /**
   * An enum, an array that is written as a string, or a non-container class of the JDK or of
   * Jackson.
   */
  record ScalarType(Class<?> rawClass) implements TypeDescription {}

  /** A collection, an array, a reference, or a class that is written as its {@code @JsonValue}. */
  record WrapperType(Type contentType, boolean isArray) implements TypeDescription {}

  record MapType(Type keyType, Type valueType) implements TypeDescription {}

  /**
   * A class with properties.
   *
   * @param subtypes by type id
   * @param anySetterType the type of the members that the class does not name, if it reads them
   */
  record BeanType(
      Class<?> rawClass,
      List<Member> members,
      boolean ignoresCase,
      JsonTypeInfo.@Nullable Value typeInfo,
      Map<String, Class<?>> subtypes,
      @Nullable Type anySetterType,
      boolean isArrayShaped)
      implements TypeDescription {
    /** Describes a class such as {@code Object}, for which only a member can list subtypes. */
    public static BeanType ofEmpty(Class<?> rawClass) {
      return new BeanType(rawClass, List.of(), false, null, Map.of(), null, false);
    }

    /** Returns the type information of a value of {@code parent}, or null if it has no type id. */
    public JsonTypeInfo.@Nullable Value findTypeInfo(@Nullable Member parent) {
      JsonTypeInfo.Value info =
          parent != null && parent.typeInfo() != null ? parent.typeInfo() : typeInfo;
      return info == null || info.getIdType() == JsonTypeInfo.Id.NONE ? null : info;
    }
  }

  /**
   * A property of {@code owner}.
   *
   * @param isCustom whether it has its own deserializer or converter
   * @param typeInfo the type information that the property itself declares
   * @param subtypes those that the property itself lists, by type id
   * @param toStoredName for {@code @JsonUnwrapped}, gives the stored name of a member of {@code
   *     type}
   */
  record Member(
      Class<?> owner,
      String name,
      List<String> aliases,
      Type type,
      boolean isCustom,
      JsonTypeInfo.@Nullable Value typeInfo,
      Map<String, Class<?>> subtypes,
      @Nullable UnaryOperator<String> toStoredName,
      JsonFormat.@Nullable Value format) {}
}
