package io.revmirror.client.internal.codec.decoder;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Type;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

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

  ParserLimits getParserLimits();

  /** Returns whether {@code type} has a mix-in or a configuration override. */
  boolean hasOverride(Class<?> type);

  TypeDescription describeType(Type type);

  Object findDeserializer(Type type) throws IOException;

  Object findStringKeyDeserializer() throws IOException;

  /**
   * Returns the member name of each parameter of {@code constructor}, whose class has a standard
   * bean deserializer. Returns no names unless that deserializer only passes optional members to
   * {@code constructor}.
   */
  List<String> findMemberNames(Constructor<?> constructor) throws IOException;

  Object readValue(Type type, String json) throws IOException;

  String writeValue(Object value) throws IOException;
}
