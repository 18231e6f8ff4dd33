package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import io.revmirror.client.ValueCodec;
import java.io.IOException;
import java.util.Arrays;

/** JSON values bound to a class. An update keeps the members that the class does not know. */
public final class JsonCodec<T> implements ValueCodec<T> {
  private static final ObjectMapper DEFAULT_MAPPER =
      new ObjectMapper()
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private final ObjectReader reader;
  private final ObjectWriter writer;

  public JsonCodec(Class<T> type) {
    this(type, DEFAULT_MAPPER);
  }

  public JsonCodec(Class<T> type, ObjectMapper mapper) {
    reader =
        mapper
            .readerFor(type)
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    writer = mapper.writer();
  }

  @Override
  public T decode(byte[] bytes) throws IOException {
    T value = reader.readValue(bytes);
    if (value == null) {
      throw new IOException("the value is JSON null");
    }
    return value;
  }

  @Override
  public byte[] encode(T value) throws IOException {
    return writer.writeValueAsBytes(value);
  }

  @Override
  public byte[] encodeUpdate(byte[] previousBytes, T value) throws IOException {
    byte[] updated = encode(value);
    byte[] known;
    try {
      known = encode(decode(previousBytes));
    } catch (IOException _) {
      // The caller cannot have derived the new value from an undecodable one: this is a repair.
      return updated;
    }
    return Arrays.equals(known, previousBytes)
        ? updated
        : JsonMerge.mergeUpdate(previousBytes, known, updated);
  }
}
