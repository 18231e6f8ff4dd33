package io.revmirror.client.internal.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import io.revmirror.engine.model.IndexCatalog;
import java.io.IOException;
import java.util.function.Consumer;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/** Codecs that tolerate absent members and unknown enum constants, and single-quoted JSON. */
final class TestCodecs {
  private static final ObjectMapper JACKSON_2_MAPPER =
      new ObjectMapper()
          .enable(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE);
  private static final JsonMapper JACKSON_3_MAPPER =
      JsonMapper.builder()
          .enable(EnumFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
          .disable(tools.jackson.databind.DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private TestCodecs() {}

  static <T> JsonCodec<T> createCodec(JacksonVersion version, Class<T> type) {
    return new JsonCodec<>(
        type,
        version == JacksonVersion.JACKSON_2
            ? new Jackson2Binding<>(type, JACKSON_2_MAPPER)
            : new Jackson3Binding<>(type, JACKSON_3_MAPPER));
  }

  static <T> T readRow(JsonCodec<T> codec, String stored) throws IOException {
    return codec.decodeRow(new byte[] {'k'}, toJson(stored), () -> IndexCatalog.EMPTY);
  }

  static <T> String mergeRow(JsonCodec<T> codec, String stored, T value) throws IOException {
    return toSingleQuoted(
        codec.mergeRow(new byte[] {'k'}, toJson(stored), value, () -> IndexCatalog.EMPTY));
  }

  /** Reads {@code stored}, applies {@code edit} to the value, and merges it. */
  static <T> String updateRow(JsonCodec<T> codec, String stored, Consumer<T> edit)
      throws IOException {
    T value = readRow(codec, stored);
    edit.accept(value);
    return mergeRow(codec, stored, value);
  }

  static byte[] toJson(String singleQuoted) {
    return singleQuoted.replace('\'', '"').getBytes(UTF_8);
  }

  static String toSingleQuoted(byte[] json) {
    return new String(json, UTF_8).replace('"', '\'');
  }
}
