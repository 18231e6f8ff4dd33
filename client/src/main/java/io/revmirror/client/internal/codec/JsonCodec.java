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

  private static final String MERGE_FAILURE =
      "merging with the stored JSON would change the new value, for example through a member under an alias; delete the row before the put to replace it whole";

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
      known = reencodeValue(previousBytes);
    } catch (IOException _) {
      // The caller cannot have derived the new value from an undecodable one: this is a repair.
      return updated;
    }
    if (Arrays.equals(known, previousBytes)) {
      return updated;
    }
    byte[] merged = JsonMerge.mergeUpdate(previousBytes, known, updated);
    requireSameValue(merged, updated);
    return merged;
  }

  /** The merge sees only JSON, so only decoding its result shows that it kept the new value. */
  private void requireSameValue(byte[] merged, byte[] updated) throws IOException {
    byte[] expected = reencodeValue(updated);
    byte[] actual;
    try {
      actual = reencodeValue(merged);
    } catch (IOException e) {
      throw new IOException(MERGE_FAILURE, e);
    }
    // A class whose own round trips differ, for example by a timestamp, cannot be compared.
    if (!JsonMerge.hasSameContent(actual, expected)
        && JsonMerge.hasSameContent(reencodeValue(updated), expected)) {
      throw new IOException(MERGE_FAILURE);
    }
  }

  private byte[] reencodeValue(byte[] bytes) throws IOException {
    return encode(decode(bytes));
  }
}
