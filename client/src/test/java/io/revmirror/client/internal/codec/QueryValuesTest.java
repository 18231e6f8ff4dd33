package io.revmirror.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import java.io.IOException;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.Calendar;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A query uses the encoding of the indexed member, or is refused. */
@SuppressWarnings("UnusedVariable") // Jackson uses them.
class QueryValuesTest {
  enum Role {
    ADMIN
  }

  interface Holder {}

  static final class LowerCaseSerializer extends JsonSerializer<Role> {
    @Override
    public void serialize(Role role, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeString(role.name().toLowerCase(Locale.ROOT));
    }
  }

  static final class SecondsSerializer extends JsonSerializer<Instant> {
    @Override
    public void serialize(Instant instant, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeNumber(instant.getEpochSecond());
    }
  }

  @ParameterizedTest
  @EnumSource(JacksonVersion.class)
  void unknownEncodingIsRefused(JacksonVersion version) {
    record Ordinal(@JsonValue @JsonFormat(shape = JsonFormat.Shape.NUMBER) Role role) {}
    record Name(@JsonValue Role role) {}
    record Row(Holder holder, Ordinal ordinal, Name name) {}
    QueryValues values = TestCodecs.createCodec(version, Row.class).getQueryValues();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> values.convertValue("/holder/role", Role.ADMIN))
        .withMessageContaining("neither sealed");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> values.convertValue("/ordinal", Role.ADMIN))
        .withMessageContaining("@JsonValue");
    assertThat(values.convertValue("/name", Role.ADMIN)).isEqualTo("ADMIN");
  }

  @ParameterizedTest
  @EnumSource(JacksonVersion.class)
  void queryBelowAValueDeclaredAsObjectIsRefused(JacksonVersion version) {
    record Row(Object part, Map<String, Object> attributes) {}
    QueryValues values = TestCodecs.createCodec(version, Row.class).getQueryValues();

    for (String pointer : List.of("/part/role", "/attributes/part/role")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> values.convertValue(pointer, Role.ADMIN))
          .withMessageContaining("declared as Object");
    }
    for (String pointer : List.of("/part", "/part/0", "/attributes/role")) {
      assertThat(values.convertValue(pointer, Role.ADMIN)).isEqualTo("ADMIN");
    }
  }

  @Test
  void referencesAndTimesUseTheEncodingOfTheirMember() {
    record Row(
        @JsonSerialize(contentUsing = LowerCaseSerializer.class) AtomicReference<Role> role,
        Timestamp timestamp,
        Calendar calendar) {}
    ObjectMapper mapper =
        new ObjectMapper()
            .registerModule(
                new SimpleModule().addSerializer(Instant.class, new SecondsSerializer()));
    QueryValues values =
        new JsonCodec<>(Row.class, new Jackson2Binding<>(Row.class, mapper)).getQueryValues();

    assertThat(values.convertValue("/role", Role.ADMIN)).isEqualTo("admin");
    assertThat(values.convertValue("/timestamp", Instant.ofEpochSecond(2))).isEqualTo(2000L);
    assertThat(values.convertValue("/calendar", Instant.ofEpochSecond(2))).isEqualTo(2000L);
  }
}
