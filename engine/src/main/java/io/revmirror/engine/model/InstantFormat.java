package io.revmirror.engine.model;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;

/**
 * An instant in an index key and in the default mapper's JSON: ISO 8601 of fixed width, so that
 * text order is time order.
 */
public final class InstantFormat {
  private static final int FRACTION_DIGITS = 9;
  private static final int MAX_SECOND_DIGITS = 17;
  private static final Instant MIN_INSTANT = Instant.parse("0000-01-01T00:00:00Z");
  private static final Instant MAX_INSTANT = Instant.parse("9999-12-31T23:59:59.999999999Z");
  private static final DateTimeFormatter FORMATTER =
      new DateTimeFormatterBuilder().appendInstant(FRACTION_DIGITS).toFormatter(Locale.ROOT);

  /** Reads what {@link Instant#parse} does not: no seconds, or an offset without a colon. */
  private static final DateTimeFormatter SHORT_FORM_PARSER =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private InstantFormat() {}

  public static String formatInstant(Instant instant) {
    requireFourDigitYear(instant);
    return FORMATTER.format(instant);
  }

  /**
   * Parses an ISO 8601 date and time with an offset: {@code Z}, {@code +02}, {@code +0200} or
   * {@code +02:00}. The seconds are optional.
   *
   * @throws DateTimeException for any other text, such as a local time
   */
  public static Instant parseInstant(String text) {
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException _) {
      return SHORT_FORM_PARSER.parse(text, Instant::from);
    }
  }

  /** Converts the decimal epoch seconds that Jackson 2's {@code JavaTimeModule} writes. */
  public static Instant convertSeconds(BigDecimal seconds) {
    if (seconds.scale() > FRACTION_DIGITS
        || (long) seconds.precision() - seconds.scale() > MAX_SECOND_DIGITS) {
      throw new DateTimeException(seconds + " epoch seconds are not a valid Instant");
    }
    long nanos = seconds.remainder(BigDecimal.ONE).movePointRight(FRACTION_DIGITS).longValue();
    return Instant.ofEpochSecond(seconds.longValue(), nanos);
  }

  /** Any other year is written with a sign, so {@code Instant.MAX} would sort first. */
  private static void requireFourDigitYear(Instant instant) {
    if (instant.isBefore(MIN_INSTANT) || instant.isAfter(MAX_INSTANT)) {
      throw new IllegalArgumentException(
          "instant "
              + instant
              + " is outside the years 0000 to 9999, so its text does not sort in time order");
    }
  }
}
