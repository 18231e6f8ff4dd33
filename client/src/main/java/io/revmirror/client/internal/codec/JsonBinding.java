package io.revmirror.client.internal.codec;

import io.revmirror.client.internal.codec.decoder.MapperInspector;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The application's JSON mapper, bound to the value class of a table. Only the implementations of
 * this interface refer to the application's Jackson, so the version that it does not use may be
 * missing from the class path. Implementations are thread-safe.
 */
public interface JsonBinding<T> {

  /** Decodes exactly one JSON document, ignoring the members that the class does not know. */
  @Nullable T readValue(byte[] json) throws IOException;

  byte[] writeValue(Object value, MemberScope scope) throws IOException;

  /**
   * Like {@link #writeValue(Object, MemberScope)}, and passes {@code sourceListener} the JSON
   * Pointer of each object and array with the Java value that it represents.
   */
  byte[] writeValue(
      Object value, MemberScope scope, BiConsumer<String, @Nullable Object> sourceListener)
      throws IOException;

  /** Encodes {@code value} with the annotations of property {@code name} of {@code owner}. */
  byte[] writeProperty(Class<?> owner, String name, Object value) throws IOException;

  /**
   * Returns the mapper's view of {@code type} in {@code scope}.
   *
   * @throws IllegalArgumentException if {@code type} has conflicting accessors
   */
  ClassDescription describeClass(Type type, MemberScope scope);

  MapperInspector createInspector();

  JacksonVersion getVersion();
}
