package io.revmirror.client.internal.codec.decoder;

import static io.revmirror.client.internal.codec.decoder.UnsupportedBindingException.requireSupported;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.revmirror.engine.model.Limits;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The Jackson classes, features and annotations that are known not to change the result for the
 * input that {@link RecordDecoder} accepts. All are allowlists, and each check throws {@link
 * UnsupportedBindingException} for anything else.
 */
final class StandardBindings {
  static final int MAX_TYPE_DEPTH = 16;

  private static final List<String> JACKSON_PACKAGES =
      List.of("com.fasterxml.jackson.", "tools.jackson.");
  private static final String DEFAULT_MAPPER_CLASS =
      "io.revmirror.client.internal.codec.jackson2.DefaultMapper";

  private static final Set<String> COMPONENTS =
      Set.of(
          "ObjectMapper",
          "JsonMapper",
          "JsonFactory",
          "MappingJsonFactory",
          "BasicClassIntrospector",
          "BeanDeserializerFactory",
          "DefaultImpl", // Of DeserializationContexts.
          "TypeResolverProvider",
          "JacksonAnnotationIntrospector",
          "ParameterNamesAnnotationIntrospector",
          "JavaTimeDeserializerModifier");

  private static final Set<String> CONVERTERS =
      Set.of("StdDelegatingDeserializer", "StdConvertingDeserializer");

  static final Set<String> FEATURES =
      Set.of(
          // Every table sets these two.
          "FAIL_ON_UNKNOWN_PROPERTIES",
          "FAIL_ON_TRAILING_TOKENS",
          // These affect only input or types that the decoder declines.
          "ACCEPT_FLOAT_AS_INT",
          "ACCEPT_SINGLE_VALUE_AS_ARRAY",
          "ACCEPT_CASE_INSENSITIVE_ENUMS",
          "ADJUST_DATES_TO_CONTEXT_TIME_ZONE",
          "FAIL_ON_NUMBERS_FOR_ENUMS",
          "READ_DATE_TIMESTAMPS_AS_NANOSECONDS",
          "READ_UNKNOWN_ENUM_VALUES_AS_NULL",
          "READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE",
          "USE_BIG_DECIMAL_FOR_FLOATS",
          "ONE_BASED_MONTHS",
          "STRIP_TRAILING_BIGDECIMAL_ZEROES",
          // The decoder asks the mapper for the effect of these.
          "ALLOW_COERCION_OF_SCALARS",
          "ALLOW_FINAL_FIELDS_AS_MUTATORS",
          "FAIL_ON_NULL_FOR_PRIMITIVES",
          "READ_ENUMS_USING_TO_STRING",
          "USE_GETTERS_AS_SETTERS",
          // These affect only views, error messages and encoding.
          "DEFAULT_VIEW_INCLUSION",
          "INCLUDE_SOURCE_IN_LOCATION",
          "SORT_CREATOR_PROPERTIES_FIRST",
          "SORT_PROPERTIES_ALPHABETICALLY",
          "WRITE_DATES_AS_TIMESTAMPS",
          "WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS",
          "WRITE_DURATIONS_AS_TIMESTAMPS",
          "WRITE_ENUMS_USING_TO_STRING");

  private StandardBindings() {}

  static void checkMapper(MapperInspector mapper) {
    mapper.streamComponents().forEach(component -> checkImplementation(component, COMPONENTS));
    mapper
        .streamChangedFeatures()
        .forEach(
            feature -> requireSupported(FEATURES.contains(feature.name()), "changing " + feature));
    requireSupported(!mapper.hasGlobalOverride(), "a handler or default of the mapper");
    MapperInspector.ParserLimits limits = mapper.getParserLimits();
    requireSupported(
        limits.depth() > MAX_TYPE_DEPTH + JsonInput.MAX_SKIPPED_DEPTH
            && limits.stringLength() >= Limits.MAX_VALUE_BYTES
            && Math.min(limits.nameLength(), limits.numberLength()) > 2 * JsonInput.MAX_TOKEN_BYTES
            && Math.max(limits.documentLength(), limits.tokenCount()) <= 0,
        limits.toString());
  }

  /** Requires an instance of exactly one of Jackson's or the default mapper's named classes. */
  static void checkImplementation(Object instance, Set<String> simpleNames) {
    Class<?> type = instance.getClass();
    requireSupported(
        (isJacksonClass(type) || type.getNestHost().getName().equals(DEFAULT_MAPPER_CLASS))
            && simpleNames.contains(type.getSimpleName()),
        type.getName());
  }

  /** Returns whether the application's own code, or a converter, reads {@code type}. */
  static boolean hasCustomDeserializer(MapperInspector mapper, Type type) {
    try {
      Class<?> implementation = mapper.findDeserializer(type).getClass();
      return !isJacksonClass(implementation) || CONVERTERS.contains(implementation.getSimpleName());
    } catch (IOException | RuntimeException _) {
      return true; // The mapper has read the value, so its owner has a custom deserializer.
    }
  }

  /** Checks the overrides and annotations of {@code type}, including those that it inherits. */
  static void checkClass(MapperInspector mapper, Class<?> type) {
    requireSupported(!mapper.hasOverride(type), "the mix-in or override of " + type.getName());
    if (type.getClassLoader() != null) {
      checkAnnotations(type);
      Stream.<AnnotatedElement[]>of(
              type.getDeclaredFields(), type.getDeclaredMethods(), type.getDeclaredConstructors())
          .flatMap(Stream::of)
          .forEach(StandardBindings::checkAnnotations);
    }
    Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
        .forEach(supertype -> checkClass(mapper, supertype));
  }

  private static void checkAnnotations(AnnotatedElement element) {
    for (Annotation annotation : element.getDeclaredAnnotations()) {
      requireSupported(isSupported(annotation), annotation.annotationType() + " on " + element);
    }
    if (element instanceof Executable executable) {
      Stream.of(executable.getParameters()).forEach(StandardBindings::checkAnnotations);
    }
  }

  private static boolean isSupported(Annotation annotation) {
    Class<?> type = annotation.annotationType();
    return switch (annotation) {
      case JsonProperty property -> property.access() == JsonProperty.Access.AUTO;
      case JsonIgnoreProperties ignored -> ignored.value().length == 0;
      case JsonCreator _, JsonEnumDefaultValue _, JsonInclude _, JsonPropertyOrder _ -> true;
      default ->
          !isJacksonClass(type)
              && !type.getPackageName().equals("java.beans")
              && !type.isAnnotationPresent(JacksonAnnotationsInside.class);
    };
  }

  static boolean isJacksonClass(Class<?> type) {
    return JACKSON_PACKAGES.stream().anyMatch(type.getName()::startsWith);
  }
}
