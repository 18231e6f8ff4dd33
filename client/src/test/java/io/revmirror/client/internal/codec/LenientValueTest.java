package io.revmirror.client.internal.codec;

import static io.revmirror.client.internal.codec.TestCodecs.readRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.fasterxml.jackson.datatype.jsr310.deser.LocalDateDeserializer;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import java.io.IOException;
import java.sql.Time;
import java.sql.Timestamp;
import java.text.SimpleDateFormat;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The values that do not exist, and that Jackson replaces by others. */
class LenientValueTest {
  record Row(
      Date date,
      Calendar calendar,
      Timestamp timestamp,
      java.sql.Date day,
      Time time,
      List<Date> dates,
      Map<Date, Integer> keys,
      @JsonFormat(pattern = "dd.MM.yyyy") Date dotted,
      @JsonFormat(pattern = "d MMMM yyyy", locale = "de") Date german,
      @JsonFormat(pattern = "dd.MM.yyyy") LocalDate localDate,
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm") LocalDateTime localTime,
      @JsonFormat(pattern = "uuuu/MM/dd HH:mmXXX") OffsetDateTime offsetTime,
      TimeZone zone,
      Float single,
      Double real) {}

  private static final List<JsonCodec<Row>> CODECS =
      List.of(
          new JsonCodec<>(
              Row.class,
              new Jackson2Binding<>(
                  Row.class, new ObjectMapper().registerModule(new JavaTimeModule()))),
          TestCodecs.createCodec(JacksonVersion.JACKSON_3, Row.class));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          date       | '2032-02-29T10:00:00+02:00'   | '2030-02-31T10:00:00Z'
          date       | '2030-02-28'                  | '2030-13-01'
          date       | '2030-02-28T23:59:59.123456Z' | '2030-02-28T25:00:00Z'
          date       | '1900000000000'               | '2030-02-28T10:61:00Z'
          date       | 'Thu, 28 Feb 2030 10:00:00 GMT' | 'Sun, 31 Feb 2030 10:00:00 GMT'
          date       | 1900000000000                 | '2030-00-10'
          calendar   | '2030-02-28T10:00'            | '2030-02-31T10:00'
          timestamp  | '2030-02-28T10:00:00.5+0200'  | '2030-02-31T10:00:00Z'
          day        | '2030-02-28'                  | '2030-02-31'
          time       | '23:59:59'                    | '23:61:00'
          dates      | ['2030-02-28']                | ['2030-02-31']
          keys       | {'2030-02-28':1}              | {'2030-02-31':1}
          dotted     | '1.2.2030'                    | '31.02.2030'
          dotted     | '28.02.2030'                  | '28.02.2030 23:00'
          german     | '31 März 2030'                | '32 März 2030'
          localDate  | '29.02.2032'                  | '29.02.2030'
          localTime  | '2030-04-30 24:00'            | '2030-04-31 10:00'
          offsetTime | '2030/04/30 01:00+02:00'      | '2030/04/31 01:00+02:00'
          zone       | 'GMT+2'                       | 'Europe/Berln'
          zone       | 'GMT'                         | 'CEST'
          single     | 1e38                          | 1e39
          real       | 'Infinity'                    | -1e309
          """)
  void valueThatDoesNotExistIsRefused(String name, String valid, String invalid)
      throws IOException {
    for (JsonCodec<Row> codec : CODECS) {
      assertThat(readRow(codec, "{'%s':%s}".formatted(name, valid))).isNotNull();
      assertThatThrownBy(() -> readRow(codec, "{'%s':%s}".formatted(name, invalid)))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(name);
    }
  }

  @Test
  void formatsOfTheMapperAreChecked() throws IOException {
    record Dates(Date date, LocalDate day) {}
    ObjectMapper mapper =
        new ObjectMapper()
            .setDateFormat(new SimpleDateFormat("MM/dd/yyyy", Locale.ROOT))
            .registerModule(
                new JavaTimeModule()
                    .addDeserializer(
                        LocalDate.class,
                        new LocalDateDeserializer(DateTimeFormatter.ofPattern("yyyy-MM-dd"))));
    JsonCodec<Dates> codec =
        new JsonCodec<>(Dates.class, new Jackson2Binding<>(Dates.class, mapper));

    assertThat(readRow(codec, "{'date':'2/28/2030','day':'2030-02-28'}").day())
        .isEqualTo("2030-02-28");
    for (String row : List.of("{'date':'02/31/2030'}", "{'day':'2030-02-31'}")) {
      assertThatThrownBy(() -> readRow(codec, row)).hasMessageContaining("not a valid date");
    }
  }
}
