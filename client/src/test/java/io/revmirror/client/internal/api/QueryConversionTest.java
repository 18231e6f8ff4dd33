package io.revmirror.client.internal.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import io.revmirror.client.Query;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Table;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.InstantFormat;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class QueryConversionTest {
  enum Role {
    @JsonProperty("read-only")
    READER,
    ADMIN {}
  }

  record Grant(
      Role role,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Role rank,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) List<Role> ranks,
      UUID user) {}

  record Door(Map<String, List<Grant>> grants) {}

  record Event(Instant at) {}

  record FormattedEvent(
      @JsonFormat(pattern = "uuuu-MM-dd'T'HH:mm:ss.SSSX", timezone = "UTC") Instant text,
      @JsonFormat(
              shape = JsonFormat.Shape.NUMBER,
              without = {
                JsonFormat.Feature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS,
                JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS
              })
          Instant millis) {}

  private static final byte[] KEY = {1};
  private static final Instant NOON = Instant.parse("2030-05-06T12:00:00Z");
  private static final List<Instant> INSTANTS =
      Stream.of(-1_000_000_000, -1, 0, 1, 1_000, 1_000_000, 1_000_001, 500_000_000, 1_000_000_000)
          .map(NOON::plusNanos)
          .toList();
  private static final List<Object> ISO_MAPPERS =
      List.of(
          new ObjectMapper()
              .registerModule(new JavaTimeModule())
              .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS),
          new JsonMapper());

  @Test
  void valuesEqualWhatTheMapperWritesForTheMember() throws IOException {
    UUID user = new UUID(1, 2);
    for (Object mapper : ISO_MAPPERS) {
      Table<Door> table = Table.ofJson("", Door.class, mapper);
      for (Role role : Role.values()) {
        Door door = new Door(Map.of("a", List.of(new Grant(role, role, List.of(role), user))));
        for (var member :
            Map.of("role", role, "rank", role, "ranks/0", role, "user", user).entrySet()) {
          String pointer = "/grants/a/0/" + member.getKey();
          assertThat(convertValue(table, IndexField.ofJson(pointer), member.getValue()))
              .as(pointer)
              .isEqualTo(getStoredValue(table, door, pointer));
        }
      }
    }
  }

  @Test
  void keySegmentConvertsOnlyAUuid() {
    Table<Grant> table = Table.ofJson("", Grant.class);
    IndexField segment = IndexField.ofKeySegment(0, FieldType.STRING);
    assertThat(convertValue(table, segment, new UUID(0, 1)))
        .isEqualTo("00000000-0000-0000-0000-000000000001");
    assertThat(convertValue(table, segment, Role.READER)).isEqualTo(Role.READER);
  }

  @Test
  void boundsAreExactForAMemberThatTruncates() throws IOException {
    for (Object mapper : ISO_MAPPERS) {
      Table<FormattedEvent> table = Table.ofJson("", FormattedEvent.class, mapper);
      for (Instant instant : INSTANTS) {
        Instant truncated = instant.truncatedTo(ChronoUnit.MILLIS);
        Object stored = getStoredValue(table, new FormattedEvent(truncated, truncated), "/millis");
        assertBoundsAreExact(table, "/millis", stored, truncated);
      }
    }
  }

  @Test
  void boundBeyondTheYearsOfAnInstantFieldSelectsAllOrNothing() {
    Query<?> all = Table.ofJson("", Event.class).getIndex("index").select();
    List<IndexField> fields = List.of(IndexField.ofJson("/at", FieldType.INSTANT));
    DefaultQuery<?> unlimited =
        QueryConversion.convertBounds(
            DefaultQuery.from(all.greaterThan(Instant.MIN).lessThan(Instant.MAX)), fields, 0);
    DefaultQuery<?> empty =
        QueryConversion.convertBounds(
            DefaultQuery.from(all.atLeast(Instant.MAX).atMost(Instant.MIN)), fields, 0);

    assertThat(
            List.of(unlimited.lowerBound, unlimited.upperBound, empty.lowerBound, empty.upperBound))
        .containsExactly(
            new DefaultQuery.Bound(InstantFormat.MIN_INSTANT, true),
            new DefaultQuery.Bound(InstantFormat.MAX_INSTANT, true),
            new DefaultQuery.Bound(InstantFormat.MAX_INSTANT, false),
            new DefaultQuery.Bound(InstantFormat.MIN_INSTANT, false));
  }

  @Test
  void refusesFormatsThatAnIndexCannotOrder() {
    Table<Event> decimal =
        Table.ofJson("", Event.class, new ObjectMapper().registerModule(new JavaTimeModule()));
    assertThatThrownBy(
            () -> convertValue(decimal, IndexField.ofJson("/at", FieldType.INTEGER), NOON))
        .hasMessageContaining("as 1904299200.000000000");
    assertThatThrownBy(
            () ->
                DefaultTable.from(Table.ofJson("", Event.class))
                    .encodeValue(KEY, new Event(Instant.MAX)))
        .isInstanceOf(RejectedException.class)
        .hasMessageContaining("0000 to 9999");
  }

  @Test
  void defaultMapperRefusesAFormatThatItWouldIgnore() {
    assertThatThrownBy(
            () ->
                DefaultTable.from(Table.ofJson("", FormattedEvent.class))
                    .encodeValue(KEY, new FormattedEvent(NOON, NOON)))
        .isInstanceOf(RejectedException.class)
        .hasMessageContaining("@JsonFormat");
  }

  @Test
  void defaultMapperReadsTheInstantsOfJavaTimeModule() {
    for (String json :
        List.of(
            "\"2030-05-06T12:00:00.500Z\"",
            "\"2030-05-06T14:00:00.5+02:00\"",
            "1904299200.500000000")) {
      assertThat(decodeInstant(json)).isEqualTo(NOON.plusMillis(500));
    }
    for (String json : List.of("1904299200", "1e999999999", "1e-999999999", "\"noon\"")) {
      assertThatThrownBy(() -> decodeInstant(json)).isInstanceOf(RejectedException.class);
    }
  }

  private static Instant decodeInstant(String json) {
    return DefaultTable.from(Table.ofJson("", Event.class))
        .decodeRow(
            new StoredRow(KEY, Keys.fromString("{\"at\":" + json + "}"), 1, 1, 1),
            () -> IndexCatalog.EMPTY)
        .value()
        .at();
  }

  private static void assertBoundsAreExact(
      Table<?> table, String pointer, Object stored, Instant decoded) {
    Query<?> all = table.getIndex("index").select();
    for (Instant bound :
        Stream.concat(INSTANTS.stream(), Stream.of(Instant.MIN, Instant.MAX)).toList()) {
      int order = decoded.compareTo(bound);
      assertThat(
              Stream.of(
                      all.atLeast(bound),
                      all.greaterThan(bound),
                      all.atMost(bound),
                      all.lessThan(bound))
                  .map(query -> isSelected(query, pointer, stored)))
          .as("%s against bound %s", stored, bound)
          .containsExactly(order >= 0, order > 0, order <= 0, order < 0);
    }
  }

  private static boolean isSelected(Query<?> query, String pointer, Object stored) {
    DefaultQuery<?> converted =
        QueryConversion.convertBounds(
            DefaultQuery.from(query), List.of(IndexField.ofJson(pointer, FieldType.INTEGER)), 0);
    return satisfiesBound(stored, converted.lowerBound, 1)
        && satisfiesBound(stored, converted.upperBound, -1);
  }

  private static boolean satisfiesBound(Object stored, DefaultQuery.Bound bound, int expectedSign) {
    if (bound == null) {
      return true;
    }
    int order = Long.compare((Long) stored, (Long) bound.value());
    return order == 0 ? bound.inclusive() : Integer.signum(order) == expectedSign;
  }

  private static Object convertValue(Table<?> table, IndexField field, Object value) {
    return QueryConversion.convertValues(
        DefaultTable.from(table), List.of(field), new Object[] {value})[0];
  }

  private static <T> Object getStoredValue(Table<T> table, T value, String pointer)
      throws IOException {
    JsonNode node =
        new ObjectMapper()
            .readTree(DefaultTable.from(table).encodeValue(KEY, value))
            .requiredAt(pointer);
    return node.isTextual() ? node.textValue() : Long.valueOf(node.longValue());
  }
}
