package io.revmirror.client.internal.codec.decoder;

import io.revmirror.engine.model.Limits;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shortcut past the mapper for records of common types. Thread-safe. See
 * journal/record-decoder.md.
 *
 * <p>Safety: it never rejects a value. It returns what the mapper would return, or declines, and
 * the caller then asks the mapper. It exists only if {@link StandardBindings} knows every class,
 * feature and annotation that the mapper would use. Member names, enum names and collection classes
 * are taken from the mapper. It declines every row that {@link EncodingVerifier} could fail, and
 * every row in which an absent member or a constructor gives another value than the stored one.
 */
public final class RecordDecoder<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordDecoder.class);

  private final MethodHandle reader;

  private RecordDecoder(MethodHandle reader) {
    this.reader = reader;
  }

  /** Returns null unless the result of {@code mapper} for {@code type} is known. */
  public static <T> @Nullable RecordDecoder<T> tryCreate(Class<T> type, MapperInspector mapper) {
    try {
      StandardBindings.checkMapper(mapper);
      return new RecordDecoder<>(new ReaderCompiler(mapper).compileObjectReader(type));
    } catch (IOException | ReflectiveOperationException | RuntimeException | LinkageError e) {
      // A LinkageError means that the application's Jackson lacks a method of the inspection.
      LOGGER.debug("Jackson decodes every value of {}: {}", type.getName(), e.getMessage());
      return null;
    }
  }

  /** Returns null if only the mapper can decode or reject {@code json}. */
  @SuppressWarnings("unchecked") // The reader was compiled for T.
  public @Nullable T tryDecode(byte[] json) {
    JsonInput input = new JsonInput(json, /* declinesUnusualText= */ true);
    input.declineUnless(json.length <= Limits.MAX_VALUE_BYTES);
    input.skipWhitespace();
    try {
      Object value = (Object) reader.invokeExact(input);
      return input.finishDocument() ? (T) value : null;
    } catch (Throwable _) {
      // A constructor has refused its arguments. The mapper repeats the call and reports it.
      return null;
    }
  }
}
