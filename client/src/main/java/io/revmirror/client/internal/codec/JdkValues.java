package io.revmirror.client.internal.codec;

import java.math.BigDecimal;
import java.net.URL;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.zone.ZoneRules;
import java.util.Calendar;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Compares instances of the JDK's classes, whose fields cannot be opened. */
final class JdkValues {
  private static final String GUAVA_NATURAL_ORDER = "com.google.common.collect.NaturalOrdering";

  /** A name, because the module {@code java.sql} may be absent. */
  private static final String SQL_TIMESTAMP = "java.sql.Timestamp";

  private JdkValues() {}

  /** Returns the content of an optional or atomic reference, and any other value itself. */
  static @Nullable Object unwrapReference(@Nullable Object value) {
    return switch (value) {
      case Optional<?> optional -> unwrapReference(optional.orElse(null));
      case AtomicReference<?> reference -> unwrapReference(reference.get());
      case AtomicBoolean flag -> flag.get();
      case OptionalInt number -> number.isPresent() ? number.getAsInt() : null;
      case OptionalLong number -> number.isPresent() ? number.getAsLong() : null;
      case OptionalDouble number -> number.isPresent() ? number.getAsDouble() : null;
      case null, default -> value;
    };
  }

  /** Returns whether {@code value} has one of the most frequent classes with an exact equals. */
  static boolean isCommonScalar(Object value) {
    return value instanceof String
        || value instanceof Long
        || value instanceof Integer
        || value instanceof Boolean
        || value instanceof UUID;
  }

  /** Returns whether a mapper gives such a value for the declared type {@code Object}. */
  static boolean isUntyped(Object value) {
    return value instanceof String
        || value instanceof Number
        || value instanceof Boolean
        || value instanceof List
        || value instanceof Map;
  }

  /** Returns whether the class of {@code value} lets it equal the {@link #isUntyped} value. */
  static boolean hasSameUntypedClass(Object value, Object untyped) {
    return switch (untyped) {
      case List<?> _ -> value instanceof List;
      case Map<?, ?> _ -> value instanceof Map;
      default -> value.getClass() == untyped.getClass();
    };
  }

  /** Returns whether {@code actual} equals {@code expected}, or is the same number or time. */
  static boolean isEquivalent(Object expected, Object actual) {
    if (expected instanceof URL) {
      return actual instanceof URL && haveEqualText(expected, actual); // URL.equals resolves hosts.
    }
    if (Objects.deepEquals(expected, actual)) {
      return true;
    }
    if (expected instanceof Number && actual instanceof Number) {
      return haveEqualText(expected, actual) || isSameNumber(expected, actual);
    }
    Instant expectedTime = toInstant(expected);
    if (expectedTime != null) {
      return expectedTime.equals(toInstant(actual))
          && Objects.equals(findZoneRules(expected), findZoneRules(actual));
    }
    // These classes do not implement equals, or not for every instance of one value.
    return switch (expected) {
      case Pattern pattern when actual instanceof Pattern other ->
          pattern.flags() == other.flags() && haveEqualText(pattern, other);
      case TimeZone zone when actual instanceof TimeZone other ->
          zone.getID().equals(other.getID());
      case CharSequence _ -> actual instanceof CharSequence && haveEqualText(expected, actual);
      default -> expected.getClass() == Object.class && actual.getClass() == Object.class;
    };
  }

  /**
   * Returns the class of the comparator that sorts {@code collection}, or null for none or natural
   * order. The spliterator reveals it also through an unmodifiable view.
   */
  static @Nullable Class<?> findComparatorClass(Collection<?> collection) {
    Comparator<?> comparator =
        switch (collection) {
          case SortedSet<?> set -> set.comparator();
          case PriorityQueue<?> queue -> queue.comparator();
          case PriorityBlockingQueue<?> queue -> queue.comparator();
          default -> findComparator(collection.spliterator());
        };
    return comparator == null
            || comparator.equals(Comparator.naturalOrder())
            || comparator.getClass().getName().equals(GUAVA_NATURAL_ORDER)
        ? null
        : comparator.getClass();
  }

  private static @Nullable Comparator<?> findComparator(Spliterator<?> spliterator) {
    return spliterator.hasCharacteristics(Spliterator.SORTED) ? spliterator.getComparator() : null;
  }

  static boolean isTime(Object value) {
    return toInstant(value) != null;
  }

  /** Returns a hash that is usually equal for equivalent values. */
  static int computeHash(Object value) {
    if (value instanceof Number number) {
      return Long.hashCode(number.longValue());
    }
    Instant time = toInstant(value);
    if (time != null) {
      return Long.hashCode(time.getEpochSecond());
    }
    return value.getClass().isArray() ? 0 : value.toString().hashCode();
  }

  private static boolean haveEqualText(Object first, Object second) {
    return first.toString().equals(second.toString());
  }

  private static boolean isSameNumber(Object first, Object second) {
    try {
      return new BigDecimal(first.toString()).compareTo(new BigDecimal(second.toString())) == 0;
    } catch (NumberFormatException _) {
      return false; // NaN or an infinity.
    }
  }

  /** Zones with equal rules, such as {@code UTC} and {@code Z}, give the same local times. */
  private static @Nullable ZoneRules findZoneRules(Object value) {
    return switch (value) {
      case OffsetDateTime time -> time.getOffset().getRules();
      case OffsetTime time -> time.getOffset().getRules();
      case ZonedDateTime time -> time.getZone().normalized().getRules();
      case Calendar calendar -> calendar.getTimeZone().toZoneId().normalized().getRules();
      default -> null;
    };
  }

  /** Maps a time or duration to the time line, so that all of them compare alike. */
  @SuppressWarnings("JavaUtilDate") // The application chooses the class.
  private static @Nullable Instant toInstant(Object value) {
    return switch (value) {
      case Instant time -> time;
      case OffsetDateTime time -> time.toInstant();
      case ZonedDateTime time -> time.toInstant();
      case LocalDateTime time -> time.toInstant(ZoneOffset.UTC);
      case LocalTime time -> Instant.EPOCH.plusNanos(time.toNanoOfDay());
      case OffsetTime time ->
          Instant.ofEpochSecond(
              -time.getOffset().getTotalSeconds(), time.toLocalTime().toNanoOfDay());
      case Duration duration when Math.abs(duration.toDays()) < Integer.MAX_VALUE ->
          Instant.EPOCH.plus(duration);
      case Date date when date.getClass().getName().equals(SQL_TIMESTAMP) -> date.toInstant();
      case Date date -> Instant.ofEpochMilli(date.getTime());
      case Calendar calendar -> calendar.toInstant();
      default -> null;
    };
  }
}
