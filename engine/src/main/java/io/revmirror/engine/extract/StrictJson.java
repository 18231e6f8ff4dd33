package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import io.revmirror.engine.model.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Parses a value as exactly one UTF-8 JSON document of bounded depth with no duplicate member. */
public final class StrictJson {
  // The overflow check depends on the names that the factory has seen before. It is disabled
  // because a value that was accepted once must parse again when its index entries are removed.
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(Limits.MAX_JSON_DEPTH).build())
          .build();

  /** Consumes the JSON value that starts at the parser's current token. */
  @FunctionalInterface
  public interface ValueReader<T> {
    T readValue(JsonParser parser) throws IOException;
  }

  private StrictJson() {}

  /** Throws an {@link InvalidValueException} that names the cause, but no key. */
  public static <T> T parseDocument(byte[] document, ValueReader<T> rootReader) {
    return runParser(
        document,
        0,
        parser -> {
          if (parser.nextToken() == null) {
            throw new InvalidValueException("invalid JSON: the value is empty");
          }
          T result = rootReader.readValue(parser);
          if (parser.nextToken() != null) {
            throw new InvalidValueException("invalid JSON: content follows the root value");
          }
          return result;
        });
  }

  /** Parses what {@code reader} consumes of the value at {@code offset} in a valid document. */
  static <T> T parseFragment(byte[] document, int offset, ValueReader<T> reader) {
    return runParser(
        document,
        offset,
        parser -> {
          parser.disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION).nextToken();
          return reader.readValue(parser);
        });
  }

  static int getTokenOffset(JsonParser parser) {
    return (int) parser.currentTokenLocation().getByteOffset();
  }

  private static <T> T runParser(byte[] document, int offset, ValueReader<T> reader) {
    try (JsonParser parser = FACTORY.createParser(document, offset, document.length - offset)) {
      return reader.readValue(parser);
    } catch (JsonProcessingException e) {
      throw new InvalidValueException("invalid JSON: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static InvalidValueException createTypeError(String pointer, JsonToken token, String expected) {
    String actual =
        switch (token) {
          case START_OBJECT -> "object";
          case START_ARRAY -> "array";
          case VALUE_STRING -> "string";
          case VALUE_NUMBER_INT -> "integer";
          case VALUE_NUMBER_FLOAT -> "floating-point number";
          case VALUE_TRUE, VALUE_FALSE -> "boolean";
          default -> "null";
        };
    return new InvalidValueException(
        "%s has type %s, expected %s".formatted(pointer, actual, expected));
  }
}
