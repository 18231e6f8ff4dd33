package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.decoder.MapperInspector;
import java.io.IOException;
import java.lang.reflect.Member;
import java.lang.reflect.Type;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The application's JSON mapper, bound to the value class of a table. Only the implementations of
 * this interface refer to the application's Jackson, so the version that it does not use may be
 * missing from the class path. Implementations are thread-safe.
 */
public interface JsonBinding<T> {

  /**
   * Returns a binding whose reads keep the stored order of a {@code Set}, and pass {@code
   * beanCheck} each class that the mapper is about to decode by its properties, also below a custom
   * deserializer. A read fails if {@code beanCheck} throws {@code IllegalArgumentException}.
   */
  JsonBinding<T> withBeanCheck(Consumer<Class<?>> beanCheck);

  /** Decodes exactly one JSON document, ignoring the members that the class does not know. */
  @Nullable T readValue(byte[] json) throws IOException;

  /** Like {@link #readValue(byte[])}, for a part of a value, which has no root name. */
  @Nullable Object readValue(byte[] json, Type type) throws IOException;

  byte[] writeValue(Object value, Inclusion inclusion) throws IOException;

  /**
   * Like {@link #writeValue(Object, Inclusion)}, and passes {@code sourceListener} the JSON Pointer
   * of each object and array with the Java value that it represents, and again with a {@link
   * TypeIdSource} if a member of the object is a type id.
   *
   * @param skippedMembers the members that a wider inclusion than the configured one leaves out
   * @throws MemberEncodingException if the value of a bean's member cannot be encoded
   */
  byte[] writeValue(
      Object value,
      Inclusion inclusion,
      Set<MemberName> skippedMembers,
      BiConsumer<String, @Nullable Object> sourceListener)
      throws IOException;

  /** Returns whether the {@code JsonValue} of {@code type} has its own serializer or format. */
  boolean hasCustomJsonValue(Type type);

  /** Returns whether {@link #writeValue} wraps each value in an object with one member. */
  boolean hasRootName();

  /**
   * Encodes {@code value} with the annotations of property {@code name} of {@code owner}, if any.
   *
   * @throws IOException if the application's own serializer writes an object that contains it
   */
  byte[] writeProperty(Class<?> owner, String name, Object value) throws IOException;

  /**
   * Returns the mapper's view of {@code type}.
   *
   * @throws IllegalArgumentException if {@code type} has conflicting accessors
   */
  ClassDescription describeClass(Type type);

  /** Throws {@code IllegalArgumentException} if {@code type} has conflicting accessors. */
  MemberAccess describeAccess(Class<?> type);

  /**
   * Makes {@code member} accessible as the mapper does, so that a module needs to open its package
   * only to Jackson.
   *
   * @throws IllegalArgumentException if the package is not open
   */
  void openMember(Member member);

  /** Returns whether {@code value} is a {@code JsonNode}. */
  boolean isTree(Object value);

  MapperInspector createInspector();

  JacksonVersion getVersion();
}
