package io.revmirror.client.internal.codec.decoder;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Type;
import java.text.DateFormat;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports how a mapper of either Jackson version decodes. {@link StandardBindings} judges it. */
public interface MapperInspector {
  /** The parser's limits. A {@code documentLength} or {@code tokenCount} below 1 is unlimited. */
  record ParserLimits(
      int depth,
      int stringLength,
      int nameLength,
      int numberLength,
      long documentLength,
      long tokenCount) {}

  /** Returns the features of {@code family} for which {@code isChanged} holds. */
  static <F extends Enum<F>> Stream<Enum<?>> filterFeatures(F[] family, Predicate<F> isChanged) {
    return Stream.of(family).filter(isChanged).map(feature -> feature);
  }

  /** Returns the replaceable objects that take part in building or running every deserializer. */
  Stream<Object> streamComponents();

  /** Returns the changed features of every family that decoding can read. */
  Stream<Enum<?>> streamChangedFeatures();

  /**
   * Returns whether there is an input decorator, a problem handler, a root name, a view, default
   * typing, or a default for merging or for nulls.
   */
  boolean hasGlobalOverride();

  boolean hasDefaultTyping();

  boolean hasRootName();

  ParserLimits getParserLimits();

  /** Returns whether {@code type} has a mix-in or a configuration override. */
  boolean hasOverride(Class<?> type);

  TypeDescription describeType(Type type);

  Object findDeserializer(Type type) throws IOException;

  Object findKeyDeserializer(Class<?> type) throws IOException;

  /**
   * Returns the member name of each parameter of {@code constructor}, whose class has a standard
   * bean deserializer. Returns no names unless that deserializer only passes optional members to
   * {@code constructor}.
   */
  List<String> findMemberNames(Constructor<?> constructor) throws IOException;

  /**
   * Returns the subtype of {@code type} that the mapper always creates instead, or {@code type}.
   */
  Type findDecodedType(Type type) throws IOException;

  /** Returns {@code subclass} with the type arguments that {@code type} implies for it. */
  Type specializeType(Type type, Class<?> subclass);

  /** Returns the class, without its type arguments, that a class name as a type id selects. */
  @Nullable Class<?> findClass(String typeId);

  /**
   * Returns the subtype of {@code type} that {@code typeId} selects under the {@code JsonTypeInfo}
   * of property {@code name} of {@code owner}, or else the default subtype, or else {@code type}.
   * It fails for a class that the mapper does not permit.
   */
  Type resolveTypeId(Class<?> owner, String name, Type type, @Nullable String typeId)
      throws IOException;

  /** Returns whether the mapper has default typing, and reads a type id for {@code type}. */
  boolean hasDefaultTypeId(Type type) throws IOException;

  /** Returns the format of {@code type} in a member that declares none. */
  JsonFormat.Value getDefaultFormat(Class<?> type);

  /** Returns the mapper's own instance, which must be cloned before use. */
  DateFormat getDateFormat();

  Locale getLocale();

  TimeZone getTimeZone();

  Object readValue(Type type, String json) throws IOException;

  /** Decodes {@code json} as in a row, where unknown members are ignored. */
  @Nullable Object readRowPart(Type type, String json) throws IOException;

  String writeValue(Object value) throws IOException;
}
