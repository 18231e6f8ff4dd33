package io.revmirror.client.internal.codec;

import static io.revmirror.client.internal.codec.TestCodecs.readRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.jsontype.BasicPolymorphicTypeValidator;
import com.fasterxml.jackson.databind.util.StdDateFormat;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.fasterxml.jackson.datatype.jsr310.deser.LocalDateDeserializer;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.engine.ExpectedFailure;
import java.io.IOException;
import java.sql.Time;
import java.sql.Timestamp;
import java.text.DateFormat;
import java.text.FieldPosition;
import java.text.ParseException;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.Instant;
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
  record Day(@JsonValue @JsonFormat(pattern = "dd.MM.yyyy") Date value) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Day {}
  }

  record Moment(@JsonValue Date value) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Moment {}
  }

  /** It has no calendar, so {@code setLenient} throws. */
  private static final class DelegatingFormat extends DateFormat {
    private static final long serialVersionUID = 1;

    @Override
    public StringBuffer format(Date date, StringBuffer buffer, FieldPosition position) {
      return new StdDateFormat().format(date, buffer, position);
    }

    @Override
    public Date parse(String text, ParsePosition position) {
      position.setIndex(text.length());
      return new StdDateFormat().parse(text, new ParsePosition(0));
    }

    @Override
    public Object clone() {
      return this;
    }
  }

  private static final class FallbackFormat extends SimpleDateFormat {
    private static final long serialVersionUID = 1;

    FallbackFormat() {
      super("yyyy-MM-dd", Locale.ROOT);
    }

    @Override
    public Date parse(String text) throws ParseException {
      return text.contains("T") ? new StdDateFormat().parse(text) : super.parse(text);
    }
  }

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
      @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ss", timezone = "Europe/Berlin") Date berlin,
      @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) @JsonFormat(pattern = "dd.MM.yyyy") Date typed,
      Day wrapped,
      @JsonFormat(pattern = "dd.MM.yyyy") Moment moment,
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
          date       | '2030-02-28T24:00:00Z'        | '2030-02-28T24:00:01Z'
          date       | '2030-02-28T24:00'            | '2030-02-29T24:00'
          calendar   | '2030-02-28T10:00'            | '2030-02-31T10:00'
          timestamp  | '2030-02-28T10:00:00.5+0200'  | '2030-02-31T10:00:00Z'
          day        | '2030-02-28'                  | '2030-02-31'
          time       | '23:59:59'                    | '23:61:00'
          dates      | ['2030-02-28']                | ['2030-02-31']
          keys       | {'2030-02-28':1}              | {'2030-02-31':1}
          dotted     | '1.2.2030'                    | '31.02.2030'
          dotted     | '28.02.2030'                  | '28.02.2030 23:00'
          dotted     | '28.02.2030 00:00:00.0'       | '31.02.2030 00:00:00.0'
          dotted     | '28.02.2030T00:00:00.000Z'    | '28.02.2030T00:00:00+01:00'
          dotted     | '28.02.2030 00:00 +0000'      | '28.02.2030T00:00:00.001Z'
          berlin     | '2030-02-28T10:00:00'         | '2030-02-28T10:00:00Z'
          typed      | ['java.util.Date','28.02.2030'] | ['java.util.Date','31.02.2030']
          german     | '31 März 2030'                | '32 März 2030'
          localDate  | '29.02.2032'                  | '29.02.2030'
          localTime  | '2030-04-30 24:00'            | '2030-04-31 10:00'
          offsetTime | '2030/04/30 01:00+02:00'      | '2030/04/31 01:00+02:00'
          zone       | 'GMT+2'                       | 'Europe/Berln'
          zone       | 'GMT'                         | 'CEST'
          zone       | 'Z'                           | 'UTC+2'
          zone       | '+00:00'                      | '+02:00'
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
  void dateInAJsonValueIsReadByItsOwnFormat() throws IOException {
    for (JsonCodec<Row> codec : CODECS) {
      Row row = readRow(codec, "{'wrapped':'28.02.2030','moment':'2030-02-28'}");
      assertThat(row.wrapped().value()).isEqualTo(row.moment().value());
      ExpectedFailure.assertFails(
          "to raise a throwable",
          () -> assertThatThrownBy(() -> readRow(codec, "{'wrapped':'31.02.2030'}")));
    }
  }

  @Test
  void dateFormatOfTheApplicationDecidesWhatIsValid() throws IOException {
    record Dates(Date date) {}
    for (DateFormat format : List.of(new DelegatingFormat(), new FallbackFormat())) {
      JsonCodec<Dates> codec =
          new JsonCodec<>(
              Dates.class,
              new Jackson2Binding<>(Dates.class, new ObjectMapper().setDateFormat(format)));
      assertThat(readRow(codec, "{'date':'2030-02-28T10:00:00Z'}").date())
          .isEqualTo(Instant.parse("2030-02-28T10:00:00Z"));
    }
  }

  @Test
  void patternAppliesUnderDefaultTyping() throws IOException {
    record Dates(@JsonFormat(pattern = "dd.MM.yyyy") Date date) {}
    ObjectMapper mapper =
        new ObjectMapper()
            .activateDefaultTyping(
                BasicPolymorphicTypeValidator.builder().allowIfSubType(Date.class).build(),
                ObjectMapper.DefaultTyping.NON_FINAL);
    JsonCodec<Dates> codec =
        new JsonCodec<>(Dates.class, new Jackson2Binding<>(Dates.class, mapper));

    assertThat(readRow(codec, "{'x':1,'date':['java.util.Date','28.02.2030']}").date())
        .isEqualTo(Instant.parse("2030-02-28T00:00:00Z"));
    assertThatThrownBy(() -> readRow(codec, "{'date':['java.util.Date','31.02.2030']}"))
        .hasMessageContaining("not a valid date");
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
