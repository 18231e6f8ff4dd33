package io.revmirror.client.internal.codec.decoder;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The checks of the scalars for which Jackson reads more than one encoding. */
final class ScalarChecks {
  /** Returns the text, without quotes, that the mapper writes for a value of one member. */
  @FunctionalInterface
  interface TextWriter {
    String writeText(Object value) throws IOException;
  }

  /** Comparing more constants in place would be slower than copying the text for a lookup. */
  private static final int MAX_LITERAL_COUNT = 8;

  private static final Pattern CANONICAL_INTEGER = Pattern.compile("0|-?[1-9]\\d*");
  private static final Pattern DECIMAL = Pattern.compile("[+-]?\\d++(\\.\\d*+)?([eE][+-]?\\d++)?");
  private static final Pattern ORDINAL = Pattern.compile("\\s*[+-]?\\d+\\s*");
  private static final Pattern UUID_DIGITS = Pattern.compile("\\p{XDigit}{32}");
  private static final Set<Class<?>> INTEGER_CLASSES =
      Set.of(
          Short.class,
          Integer.class,
          Long.class,
          BigInteger.class,
          AtomicInteger.class,
          AtomicLong.class,
          OptionalInt.class,
          OptionalLong.class);

  private ScalarChecks() {}

  /** Returns the check of a scalar other than a UUID or an enum. */
  static EncodingCheck createCoercionCheck(Class<?> boxedClass) {
    if (boxedClass == Boolean.class || boxedClass == AtomicBoolean.class) {
      return ScalarChecks::checkBoolean;
    }
    if (boxedClass == Byte.class) {
      return ScalarChecks::checkByte;
    }
    if (INTEGER_CLASSES.contains(boxedClass)) {
      return ScalarChecks::checkInteger;
    }
    if (boxedClass == Float.class) {
      return scan -> checkRange(scan, Float::parseFloat);
    }
    if (boxedClass == Double.class || boxedClass == OptionalDouble.class) {
      return scan -> checkRange(scan, Double::parseDouble);
    }
    return Number.class.isAssignableFrom(boxedClass)
        ? ScalarChecks::checkDecimal
        : EncodingCheck.NONE;
  }

  /** A UUID also appears in keys, so another encoding fails even without an index. */
  static EncodingCheck createUuidCheck(TextWriter writer, boolean isCustom, MapperInspector mapper)
      throws IOException {
    boolean isStandard =
        writer.writeText(ValueReaders.SAMPLE_UUID).equals(ValueReaders.SAMPLE_UUID.toString());
    return scan -> {
      if (isStandard && scan.input.trySkipStandardUuid()) {
        return;
      }
      int start = scan.input.getPosition();
      String text = scan.readText();
      UUID uuid = parseUuid(text);
      boolean isOwnFormat = uuid == null && !isStandard && isCustom;
      if (uuid == null
          && tryRead(mapper, UUID.class, scan.input.copyText(start)) instanceof UUID decoded) {
        uuid = decoded;
      }
      if (!isOwnFormat && (uuid == null || !text.equals(writer.writeText(uuid)))) {
        scan.reject("is '" + text + "', but a query needs the UUID as the mapper writes it");
      }
    };
  }

  static EncodingCheck createEnumCheck(Class<?> type, TextWriter writer, MapperInspector mapper)
      throws IOException {
    Map<String, Object> written = new HashMap<>();
    Map<String, Object> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      written.put(writer.writeText(constant), constant);
      constants.put(((Enum<?>) constant).name(), constant);
    }
    constants.putAll(written);
    JsonInput.Literal[] literals =
        written.keySet().stream()
            .filter(text -> text.indexOf('"') < 0 && text.indexOf('\\') < 0)
            .limit(MAX_LITERAL_COUNT)
            .map(text -> JsonInput.Literal.of('"' + text + '"'))
            .toArray(JsonInput.Literal[]::new);
    return scan -> {
      for (JsonInput.Literal literal : literals) {
        if (scan.input.trySkipLiteral(literal)) {
          return;
        }
      }
      int start = scan.input.getPosition();
      boolean isObject = scan.input.peekByte() == '{';
      String text = scan.readText();
      if (written.containsKey(text) || isObject) {
        return;
      }
      Object decoded = tryRead(mapper, type, scan.input.copyText(start));
      String similar = SimilarNames.findResembling(text, constants.keySet());
      if (similar != null
          ? !Objects.equals(constants.get(similar), decoded)
          : text.isBlank() || ORDINAL.matcher(text).matches()) {
        scan.reject("is '%s', which is not a constant of %s".formatted(text, type.getName()));
      } else if (decoded != null) {
        scan.rejectIfIndexed(text);
      }
    };
  }

  /** An unknown type id may select the default subtype, but a similar one must not. */
  static void checkTypeId(EncodingScan scan, String text, Set<String> typeIds) throws IOException {
    String similar = typeIds.contains(text) ? null : SimilarNames.findResembling(text, typeIds);
    if (similar != null) {
      scan.reject("is '%s', expected type id '%s'".formatted(text, similar));
    }
  }

  private static void checkBoolean(EncodingScan scan) throws IOException {
    int firstByte = scan.input.peekByte();
    if (firstByte == 't' || firstByte == 'f') {
      scan.skipValue();
      return;
    }
    String text = scan.readText();
    if (firstByte == '"' ? isNullText(text) : !text.equals("0") && !text.equals("1")) {
      scan.reject("is '" + text + "', expected a boolean");
    } else if (firstByte == '"' && !text.equals("true") && !text.equals("false")) {
      scan.rejectIfIndexed(text);
    }
  }

  private static void checkInteger(EncodingScan scan) throws IOException {
    if (scan.input.trySkipInteger()) {
      return;
    }
    boolean isString = scan.input.peekByte() == '"';
    String text = scan.readText();
    if (isString ? isNullText(text) : !isWholeNumber(text)) {
      scan.reject("is '" + text + "', expected an integer");
    } else if (isString && !CANONICAL_INTEGER.matcher(text).matches()) {
      scan.rejectIfIndexed(text);
    }
  }

  /** Jackson reads 128 to 255 as negative bytes. */
  private static void checkByte(EncodingScan scan) throws IOException {
    int start = scan.input.getPosition();
    checkInteger(scan);
    scan.input.setPosition(start);
    String text = scan.readText().trim();
    if (isWholeNumber(text) && new BigDecimal(text).intValue() > Byte.MAX_VALUE) {
      scan.reject("is '" + text + "', expected a byte of at most " + Byte.MAX_VALUE);
    }
  }

  /** Jackson reads a number beyond the range of its type as infinity. */
  private static void checkRange(EncodingScan scan, ToDoubleFunction<String> parser)
      throws IOException {
    int start = scan.input.getPosition();
    checkDecimal(scan);
    scan.input.setPosition(start);
    String text = scan.readText().trim();
    if (DECIMAL.matcher(text).matches() && Double.isInfinite(parser.applyAsDouble(text))) {
      scan.reject("is '" + text + "', which exceeds the range of its type");
    }
  }

  private static void checkDecimal(EncodingScan scan) throws IOException {
    if (scan.input.peekByte() != '"') {
      scan.skipValue();
    } else if (isNullText(scan.readText())) {
      scan.reject("is a string without a number");
    }
  }

  /** Jackson reads these strings as null, zero or false. */
  static boolean isNullText(String text) {
    return text.isBlank() || text.trim().isEmpty() || text.trim().equals("null");
  }

  private static boolean isWholeNumber(String text) {
    try {
      return new BigDecimal(text).stripTrailingZeros().scale() <= 0;
    } catch (NumberFormatException | ArithmeticException _) {
      return false;
    }
  }

  private static @Nullable UUID parseUuid(String text) {
    String digits = text.replace("-", "");
    if (!UUID_DIGITS.matcher(digits).matches()) {
      return null;
    }
    BigInteger bits = new BigInteger(digits, 16);
    return new UUID(bits.shiftRight(Long.SIZE).longValue(), bits.longValue());
  }

  /** Returns {@code type} itself if only an annotation of the member lets the mapper read it. */
  private static @Nullable Object tryRead(MapperInspector mapper, Class<?> type, String json) {
    try {
      return mapper.readValue(type, json);
    } catch (IOException | RuntimeException _) {
      return type;
    }
  }
}
