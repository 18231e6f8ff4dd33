package io.revmirror.engine.model;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An instant in an index key and in the default mapper's JSON: ISO 8601 of fixed width, so that
 * text order is time order.
 */
public final class InstantFormat {
  private static final int FRACTION_DIGITS = 9;
  private static final String UTC_FORM = "0000-00-00T00:00:00.000000000";
  private static final int SECONDS_END = UTC_FORM.indexOf('.');
  private static final int MAX_SECOND_DIGITS = 17;
  public static final Instant MIN_INSTANT = Instant.parse("0000-01-01T00:00:00Z");
  public static final Instant MAX_INSTANT = Instant.parse("9999-12-31T23:59:59.999999999Z");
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
    Instant utcInstant = parseUtcForm(text);
    if (utcInstant != null) {
      return utcInstant;
    }
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException _) {
      return SHORT_FORM_PARSER.parse(text, Instant::from);
    }
  }

  /**
   * Parses the usual form, {@code 2030-05-06T12:00:00[.fraction]Z}, several times faster than a
   * formatter. Returns null for any other text.
   */
  private static @Nullable Instant parseUtcForm(String text) {
    int zoneIndex = text.length() - 1;
    if (zoneIndex < SECONDS_END || zoneIndex > SECONDS_END + 1 + FRACTION_DIGITS) {
      return null;
    }
    for (int index = 0; index < zoneIndex; index++) {
      char expected = UTC_FORM.charAt(index);
      char actual = text.charAt(index);
      if (expected == '0' ? actual < '0' || actual > '9' : actual != expected) {
        return null;
      }
    }
    int nanos = 0;
    for (int index = SECONDS_END + 1; index <= SECONDS_END + FRACTION_DIGITS; index++) {
      nanos = 10 * nanos + (index < zoneIndex ? text.charAt(index) - '0' : 0);
    }
    try {
      return text.charAt(zoneIndex) != 'Z'
          ? null
          : LocalDateTime.of(
                  Integer.parseInt(text, 0, 4, 10),
                  Integer.parseInt(text, 5, 7, 10),
                  Integer.parseInt(text, 8, 10, 10),
                  Integer.parseInt(text, 11, 13, 10),
                  Integer.parseInt(text, 14, 16, 10),
                  Integer.parseInt(text, 17, SECONDS_END, 10),
                  nanos)
              .toInstant(ZoneOffset.UTC);
    } catch (DateTimeException _) {
      return null; // Instant.parse accepts a leap second and 24:00.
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
