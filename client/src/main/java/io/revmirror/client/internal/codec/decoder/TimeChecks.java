package io.revmirror.client.internal.codec.decoder;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.text.DateFormat;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.Month;
import java.time.Year;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Calendar;
import java.util.Date;
import java.util.Locale;
import java.util.TimeZone;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses the text of a date, time or zone that does not exist, and that Jackson would replace. */
final class TimeChecks {
  private static final String ZERO_OFFSET = "(Z|[+-]00(:?00)?)";
  private static final Pattern UTC_ID = Pattern.compile(ZERO_OFFSET + "|GMT0?|UT|UTC[+-]00?(:00)?");

  /** The suffixes that a pattern can skip without a change of the time. */
  private static final Pattern ZERO_SUFFIX = Pattern.compile("[T :.0]*+");

  private static final Pattern ZERO_SUFFIX_IN_UTC =
      Pattern.compile(ZERO_SUFFIX + ZERO_OFFSET + "?");

  /** ISO 8601 allows 24:00 for the end of a day. */
  private static final Pattern END_OF_DAY = Pattern.compile("(?<=^|[T ])24:00(?![:.0]*+[1-9])");

  private TimeChecks() {}

  static boolean isTime(Class<?> type) {
    return isLegacyTime(type) || (!type.isEnum() && TemporalAccessor.class.isAssignableFrom(type));
  }

  private static boolean isLegacyTime(Class<?> type) {
    return Date.class.isAssignableFrom(type) || Calendar.class.isAssignableFrom(type);
  }

  /** Returns null unless {@code type} is a date, a time or a {@code TimeZone}. */
  static @Nullable EncodingCheck findCheck(
      Class<?> type, JsonFormat.@Nullable Value memberFormat, MapperInspector mapper) {
    if (type == TimeZone.class) {
      // The JDK returns GMT for every id that it does not know.
      return createCheck(
          "time zone",
          text ->
              UTC_ID.matcher(text).matches() || !TimeZone.getTimeZone(text).getID().equals("GMT"));
    }
    if (!isTime(type)) {
      return null;
    }
    JsonFormat.Value format = mapper.getDefaultFormat(type).withOverrides(memberFormat);
    Locale locale = format.hasLocale() ? format.getLocale() : mapper.getLocale();
    if (!isLegacyTime(type)) {
      // A formatter that was passed to a deserializer is unknown, but usually starts like this.
      DateTimeFormatter formatter =
          new DateTimeFormatterBuilder()
              .parseCaseInsensitive()
              .appendPattern(format.hasPattern() ? format.getPattern() : "uuuu-MM-dd")
              .toFormatter(locale);
      return createCheck("date", text -> hasValidDay(formatter, text));
    }
    // The class is not named, because the module may be absent. It ignores every format.
    if (type.getName().equals("java.sql.Time")) {
      return createCheck("time", new SimpleDateFormat("H:m:s", locale), ZERO_SUFFIX);
    }
    DateFormat dateFormat =
        format.hasPattern()
            ? new SimpleDateFormat(format.getPattern(), locale)
            : mapper.getDateFormat();
    if (dateFormat.getClass() != SimpleDateFormat.class
        && !StandardBindings.isJacksonClass(dateFormat.getClass())) {
      return EncodingCheck.NONE; // The application's own parser decides what is valid.
    }
    TimeZone zone =
        format.hasTimeZone()
            ? format.getTimeZone()
            : format.hasPattern() ? mapper.getTimeZone() : dateFormat.getTimeZone();
    boolean isUtc = zone != null && zone.getRawOffset() == 0 && !zone.observesDaylightTime();
    return createCheck("date", dateFormat, isUtc ? ZERO_SUFFIX_IN_UTC : ZERO_SUFFIX);
  }

  /** If {@code format} cannot read the text at all, the mapper has used another one. */
  private static EncodingCheck createCheck(String description, DateFormat format, Pattern suffix) {
    Predicate<String> isValid =
        text -> {
          String rest = parseDate(format, text, /* isLenient= */ false);
          return rest != null && suffix.matcher(rest).matches();
        };
    return createCheck(
        description,
        text ->
            isValid.test(text)
                || isValid.test(END_OF_DAY.matcher(text).replaceFirst("00:00"))
                || parseDate(format, text, /* isLenient= */ true) == null);
  }

  private static EncodingCheck createCheck(String description, Predicate<String> isValid) {
    return scan -> {
      if (scan.input.peekByte() != '"') {
        scan.skipValue();
        return;
      }
      String text = scan.readText();
      if (!isValid.test(text.trim())) {
        scan.reject("is '%s', which is not a valid %s".formatted(text, description));
      }
    };
  }

  /**
   * Returns the suffix that {@code prototype} skips, or null if it cannot read {@code text}. A
   * lenient format carries an excess into the next field.
   */
  private static @Nullable String parseDate(DateFormat prototype, String text, boolean isLenient) {
    DateFormat format = (DateFormat) prototype.clone();
    format.setLenient(isLenient);
    format.setTimeZone(TimeZone.getTimeZone(ZoneOffset.UTC));
    ParsePosition position = new ParsePosition(0);
    try {
      if (format.parse(text, position) == null) {
        return null;
      }
      return format instanceof SimpleDateFormat ? text.substring(position.getIndex()) : "";
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  /** By default a {@code DateTimeFormatter} with a pattern reads February 31 as its last day. */
  private static boolean hasValidDay(DateTimeFormatter formatter, String text) {
    TemporalAccessor fields = formatter.parseUnresolved(text, new ParsePosition(0));
    if (fields == null
        || !fields.isSupported(ChronoField.DAY_OF_MONTH)
        || !fields.isSupported(ChronoField.MONTH_OF_YEAR)) {
      return true;
    }
    ChronoField yearField =
        fields.isSupported(ChronoField.YEAR) ? ChronoField.YEAR : ChronoField.YEAR_OF_ERA;
    boolean isLeapYear = !fields.isSupported(yearField) || Year.isLeap(fields.getLong(yearField));
    long month = fields.getLong(ChronoField.MONTH_OF_YEAR);
    return !ChronoField.MONTH_OF_YEAR.range().isValidValue(month)
        || fields.getLong(ChronoField.DAY_OF_MONTH) <= Month.of((int) month).length(isLeapYear);
  }
}
