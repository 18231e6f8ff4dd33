package io.revmirror.client.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A time reads back with its zone and its fraction of a second, or its put fails. */
class TimeRoundTripTest {
  record InstantRow(Instant time) {}

  record OffsetRow(OffsetDateTime time) {}

  record ZonedRow(ZonedDateTime time) {}

  record LocalRow(LocalDateTime time) {}

  record DurationRow(Duration time) {}

  private static final ZonedDateTime TIME =
      ZonedDateTime.parse("2030-05-06T14:00:00.123456789+02:00[Europe/Berlin]");
  private static final ZonedDateTime TRUNCATED_TIME = TIME.truncatedTo(ChronoUnit.MILLIS);
  private static final ObjectMapper MILLIS_MAPPER =
      new ObjectMapper()
          .registerModule(new JavaTimeModule())
          .disable(SerializationFeature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS)
          .disable(DeserializationFeature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS);

  static List<Object> listInexactRows() {
    return List.of(
        new InstantRow(TIME.toInstant()),
        new OffsetRow(TRUNCATED_TIME.toOffsetDateTime()),
        new ZonedRow(TRUNCATED_TIME),
        new LocalRow(TIME.toLocalDateTime()),
        new DurationRow(Duration.ofNanos(1_000_001)));
  }

  @ParameterizedTest
  @MethodSource("listInexactRows")
  void refusesALostZoneOrFraction(Object row) {
    assertThatThrownBy(() -> writeAndRead(MILLIS_MAPPER, row))
        .hasMessageContaining("field /time would read back as another time or in another zone");
  }

  @ParameterizedTest
  @MethodSource("listInexactRows")
  void settingsInTheRefusalKeepEachTime(Object row) throws IOException {
    ObjectMapper mapper =
        new ObjectMapper()
            .registerModule(new JavaTimeModule())
            .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
            .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
            .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID);

    assertThat(writeAndRead(mapper, row)).isEqualTo(row);
  }

  @Test
  void acceptsATruncatedTimeUnderAnotherNameOfTheMappersZone() throws IOException {
    ZonedDateTime time = TRUNCATED_TIME.withZoneSameInstant(ZoneId.of("Etc/UTC"));

    assertThat(writeAndRead(MILLIS_MAPPER, new ZonedRow(time)).time().toOffsetDateTime())
        .hasToString("2030-05-06T12:00:00.123Z");
  }

  @SuppressWarnings("unchecked") // The codec is used only for row.
  private static <T> T writeAndRead(ObjectMapper mapper, T row) throws IOException {
    Class<T> type = (Class<T>) row.getClass();
    JsonCodec<T> codec = new JsonCodec<>(type, new Jackson2Binding<>(type, mapper));
    return codec.decode(codec.encode(row));
  }
}
