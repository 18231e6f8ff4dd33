package io.revmirror.client.internal.codec;

import static io.revmirror.client.internal.codec.TestCodecs.createCodec;
import static io.revmirror.client.internal.codec.TestCodecs.readRow;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read checks the classes that {@code ofJson} cannot see. Each would return a removed member. */
class NestedClassCheckTest {
  private static final String ROW = "{'members':['ann']}";
  private static final String REFUSAL = "is a collection or map with only a getter";

  static final class Team {
    private final List<String> names = new ArrayList<>(List.of("removed"));

    public List<String> getMembers() {
      return names;
    }
  }

  static final class Delegating {
    final Team team;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Delegating(Team team) {
      this.team = team;
    }
  }

  @JsonDeserialize(using = ContextDeserializer.class)
  record ReadByContext(Team team) {}

  @JsonDeserialize(using = ParserDeserializer.class)
  record ReadByParser(Team team) {}

  static final class ContextDeserializer extends JsonDeserializer<ReadByContext> {
    @Override
    public ReadByContext deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return new ReadByContext(context.readValue(parser, Team.class));
    }
  }

  static final class ParserDeserializer extends JsonDeserializer<ReadByParser> {
    @Override
    public ReadByParser deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return new ReadByParser(parser.readValueAs(Team.class));
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
  interface Group {}

  static final class Department implements Group {
    public Team team = new Team();
  }

  @ParameterizedTest
  @EnumSource(JacksonVersion.class)
  void checksTheArgumentOfADelegatingCreator(JacksonVersion version) {
    assertReadRefused(version, Delegating.class, ROW);
  }

  @ParameterizedTest
  @ValueSource(classes = {ReadByContext.class, ReadByParser.class})
  void checksTheClassesBelowACustomDeserializer(Class<?> type) {
    assertReadRefused(JacksonVersion.JACKSON_2, type, ROW);
  }

  @Test
  void checksASubtypeThatOnlyItsClassNameSelects() {
    assertReadRefused(
        JacksonVersion.JACKSON_2,
        Group.class,
        "{'@class':'%s','team':%s}".formatted(Department.class.getName(), ROW));
  }

  private static void assertReadRefused(JacksonVersion version, Class<?> type, String row) {
    JsonCodec<?> codec = createCodec(version, type);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> readRow(codec, row))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(REFUSAL);
    }
  }
}
