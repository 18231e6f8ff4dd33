package io.revmirror.client.internal.codec.decoder;

import java.lang.invoke.MethodHandle;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the values that are neither records nor JSON's own scalars. */
final class ValueReaders {
  static final UUID SAMPLE_UUID = UUID.fromString("01234567-89ab-cdef-0123-456789abcdef");

  // In the pattern, 0 stands for a decimal digit.
  private static final String INSTANT_PATTERN = "0000-00-00T00:00:00.000000000";
  private static final int DECIMAL_POINT_INDEX = INSTANT_PATTERN.indexOf('.');

  private ValueReaders() {}

  static Collection<@Nullable Object> readCollection(
      Supplier<Collection<@Nullable Object>> factory,
      MethodHandle elementReader,
      boolean isEditable,
      JsonInput input)
      throws Throwable {
    Collection<@Nullable Object> elements = factory.get();
    for (boolean hasItem = input.seekFirstItem('[', ']');
        hasItem;
        hasItem = input.seekNextItem(']')) {
      elements.add((Object) elementReader.invokeExact(input));
    }
    if (isEditable) {
      input.recordContents(elements);
    }
    return elements;
  }

  static Map<String, @Nullable Object> readMap(
      MethodHandle valueReader, boolean isEditable, JsonInput input) throws Throwable {
    Map<String, @Nullable Object> entries = new LinkedHashMap<>();
    int memberCount = 0;
    for (boolean hasItem = input.seekFirstItem('{', '}');
        hasItem;
        hasItem = input.seekNextItem('}')) {
      entries.put(input.readKey(), (Object) valueReader.invokeExact(input));
      input.declineUnless(entries.size() == ++memberCount);
    }
    if (isEditable) {
      input.recordContents(entries.keySet());
      input.recordContents(entries.values());
    }
    return entries;
  }

  static @Nullable Object readEnum(byte[][] names, Object[] constants, JsonInput input) {
    int index = input.readName(names, 0);
    input.declineUnless(index >= 0);
    return index < 0 ? null : constants[index];
  }

  static @Nullable UUID readUuid(JsonInput input) {
    int start = input.getPosition();
    input.declineUnless(input.trySkipStandardUuid());
    return input.isDeclined()
        ? null
        : UUID.fromString(input.copyAscii(start + 1, input.getPosition() - 1));
  }

  /** Reads ISO 8601 in UTC. Throws for a leap second, hour 24 or a date that does not exist. */
  static @Nullable Instant readInstant(JsonInput input) {
    String text = input.readString();
    int zoneIndex = text.length() - 1;
    input.declineUnless(
        (zoneIndex == DECIMAL_POINT_INDEX || zoneIndex > DECIMAL_POINT_INDEX + 1)
            && zoneIndex <= INSTANT_PATTERN.length()
            && text.charAt(zoneIndex) == 'Z'
            && matchesInstantPattern(text, zoneIndex));
    if (input.isDeclined()) {
      return null;
    }
    return LocalDateTime.of(
            parseField(text, 0, 4),
            parseField(text, 5, 7),
            parseField(text, 8, 10),
            parseField(text, 11, 13),
            parseField(text, 14, 16),
            parseField(text, 17, 19),
            parseField(text, 20, 29))
        .toInstant(ZoneOffset.UTC);
  }

  /** Digits from the zone designator on count as zeros. */
  private static int parseField(String instant, int start, int end) {
    int value = 0;
    for (int index = start; index < end; index++) {
      value = value * 10 + (index < instant.length() - 1 ? instant.charAt(index) - '0' : 0);
    }
    return value;
  }

  private static boolean matchesInstantPattern(String text, int length) {
    for (int index = 0; index < length; index++) {
      char actual = text.charAt(index);
      char expected = INSTANT_PATTERN.charAt(index);
      if (expected == '0' ? actual < '0' || actual > '9' : actual != expected) {
        return false;
      }
    }
    return true;
  }
}
