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
import org.jspecify.annotations.Nullable;

/** Refuses the text of a date, time or zone that does not exist, and that Jackson would replace. */
final class TimeChecks {
  private TimeChecks() {}

  /** Returns null unless {@code type} is a date, a time or a {@code TimeZone}. */
  static @Nullable EncodingCheck findCheck(
      Class<?> type, JsonFormat.@Nullable Value memberFormat, MapperInspector mapper) {
    if (type == TimeZone.class) {
      // The JDK returns GMT for every id that it does not know.
      return createCheck(
          "time zone",
          text -> text.matches("GMT0?") || !TimeZone.getTimeZone(text).getID().equals("GMT"));
    }
    boolean isLegacy = Date.class.isAssignableFrom(type) || Calendar.class.isAssignableFrom(type);
    if (!isLegacy && (type.isEnum() || !TemporalAccessor.class.isAssignableFrom(type))) {
      return null;
    }
    JsonFormat.Value format = mapper.getDefaultFormat(type).withOverrides(memberFormat);
    DateFormat defaultFormat = mapper.getDateFormat();
    Locale locale = format.hasLocale() ? format.getLocale() : mapper.getLocale();
    if (!isLegacy) {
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
      return createCheck("time", text -> isValidDate(new SimpleDateFormat("H:m:s", locale), text));
    }
    DateFormat dateFormat =
        format.hasPattern() ? new SimpleDateFormat(format.getPattern(), locale) : defaultFormat;
    return createCheck("date", text -> isValidDate((DateFormat) dateFormat.clone(), text));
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

  /** By default a {@code DateFormat} carries an excess into the next field, and skips a suffix. */
  private static boolean isValidDate(DateFormat format, String text) {
    format.setLenient(false);
    format.setTimeZone(TimeZone.getTimeZone(ZoneOffset.UTC));
    ParsePosition position = new ParsePosition(0);
    try {
      return format.parse(text, position) != null
          && (position.getIndex() == text.length() || !(format instanceof SimpleDateFormat));
    } catch (IllegalArgumentException _) {
      return false;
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
