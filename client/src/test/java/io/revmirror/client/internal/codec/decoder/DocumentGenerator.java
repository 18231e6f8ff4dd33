package io.revmirror.client.internal.codec.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates one JSON document for a type, with boundary values, and mutations of it. */
final class DocumentGenerator {
  private static final List<String> BOUNDARY_VALUES =
      List.of(
          """
          null true false nul truex 0 -0 -0.0 00 01 - +1 1. .5 1.0 1.5 1e2 1E+2 1e 1e999 1e-999 NaN
          2147483647 2147483648 -2147483648 -2147483649 9007199254740993 9223372036854775807
          9223372036854775808 -9223372036854775808 18446744073709551617 123456789012345678901234567
          "" "1" "null" "true" "open" [] {} [1] [null] [1,] {"a":1,} "\\ud83d\\ude00" "\\ud800" "\\x"
          "\\u12" "1-1-1-1-1" "2026-02-30T00:00:00Z" "2026-12-31T23:59:60Z" "2026-01-01T24:00:00Z"
          "2026-01-01T00:00:00.Z" "2026-01-01T00:00:00.1Z" "2026-01-01T00:00:00.1234567891Z"
          "2026-01-01T00:00:00+01:00" "0000-01-01T00:00:00Z" "2026-01-01t00:00:00z"
          """
              .strip()
              .split("\\s+", -1));
  private static final List<String> TEXT_PARTS =
      List.of(
          "a",
          "owner-17",
          " ",
          "#!",
          "]}",
          "é",
          "日本",
          "😀",
          "\\\"",
          "\\\\",
          "\\/",
          "\\b\\f\\n\\r\\t",
          "\\u00E9",
          "\u007f");
  private static final byte[] MUTATION_BYTES = "\"\\{}[],: \n\f\0-+.eE019nu".getBytes(UTF_8);

  private final SplittableRandom random;
  private final boolean hasWhitespace;
  private final int boundaryPercent;

  DocumentGenerator(long seed, int boundaryPercent) {
    this.random = new SplittableRandom(seed);
    this.hasWhitespace = random.nextBoolean();
    this.boundaryPercent = boundaryPercent;
  }

  byte[] generateDocument(Class<?> type) {
    return padText(generateRecord(type)).getBytes(UTF_8);
  }

  /** Inserts, replaces or deletes one byte, or truncates {@code json}. */
  byte[] mutateDocument(byte[] json) {
    int index = random.nextInt(json.length);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(json, 0, index);
    if (drawChance(75)) {
      output.write(
          drawChance(70)
              ? MUTATION_BYTES[random.nextInt(MUTATION_BYTES.length)]
              : random.nextInt(256));
    }
    int resumeIndex = drawChance(5) ? json.length : index + random.nextInt(2);
    output.write(json, resumeIndex, json.length - resumeIndex);
    return output.toByteArray();
  }

  private String generateValue(Type type) {
    if (drawChance(boundaryPercent)) {
      return selectText(BOUNDARY_VALUES);
    }
    if (type instanceof ParameterizedType generic) {
      Type elementType = List.of(generic.getActualTypeArguments()).getLast();
      return generateContainer(
          generic.getRawType().equals(Map.class), () -> generateValue(elementType));
    }
    Class<?> valueClass = (Class<?>) type;
    if (!valueClass.isPrimitive() && drawChance(10)) {
      return "null";
    }
    if (valueClass.isEnum()) {
      return quoteText(selectText(List.of(valueClass.getEnumConstants())));
    }
    return valueClass.isRecord() ? generateRecord(valueClass) : generateScalar(valueClass);
  }

  private String generateScalar(Class<?> type) {
    return switch (type.getSimpleName()) {
      case "boolean", "Boolean" -> String.valueOf(random.nextBoolean());
      case "int", "Integer" -> String.valueOf(random.nextInt() >> random.nextInt(32));
      case "long", "Long" -> String.valueOf(random.nextLong() >> random.nextInt(64));
      case "double", "Double" ->
          drawChance(30)
              ? generateScalar(long.class)
              : String.valueOf(Math.scalb(random.nextGaussian(), random.nextInt(-60, 60)));
      case "UUID" -> quoteText(new UUID(random.nextLong(), random.nextLong()));
      case "Instant" ->
          quoteText(
              Instant.ofEpochMilli(random.nextLong(-1L << 45, 1L << 47) / 500 * 500)
                  .plusNanos(drawChance(50) ? random.nextInt() : 0));
      default -> quoteText(generateText());
    };
  }

  private String generateRecord(Class<?> type) {
    List<String> members = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      int copyCount = drawChance(boundaryPercent) ? random.nextInt(3) : 1;
      for (int copy = 0; copy < copyCount; copy++) {
        members.add(formatMember(component.getName(), generateValue(component.getGenericType())));
      }
    }
    while (drawChance(20)) {
      members.add(random.nextInt(members.size() + 1), formatMember("other", generateUnknown()));
    }
    if (drawChance(20)) {
      Collections.shuffle(members, random);
    }
    return joinItems(members.stream(), "{", "}");
  }

  private String generateUnknown() {
    return switch (random.nextInt(5)) {
      case 0 -> generateContainer(random.nextBoolean(), this::generateUnknown);
      case 1 -> generateValue(Double.class);
      case 2 -> generateValue(Boolean.class);
      default -> generateValue(String.class);
    };
  }

  private String generateContainer(boolean isObject, Supplier<String> valueGenerator) {
    Stream<String> values = Stream.generate(valueGenerator).limit(random.nextInt(4));
    return isObject
        ? joinItems(values.map(value -> formatMember(generateKey(), value)), "{", "}")
        : joinItems(values, "[", "]");
  }

  private String generateKey() {
    return boundaryPercent > 0 ? generateText() : generateText() + random.nextLong();
  }

  private String generateText() {
    return Stream.generate(() -> selectText(TEXT_PARTS))
        .limit(random.nextInt(4))
        .collect(Collectors.joining());
  }

  private String joinItems(Stream<String> items, String opening, String closing) {
    return opening + padText(items.map(this::padText).collect(Collectors.joining(","))) + closing;
  }

  private String formatMember(String name, String value) {
    return quoteText(name) + padText(":") + value;
  }

  private String padText(String text) {
    List<String> paddings = hasWhitespace ? List.of("", "", "", " ", "\r\n\t") : List.of("");
    return selectText(paddings) + text + selectText(paddings);
  }

  private String selectText(List<?> choices) {
    return choices.get(random.nextInt(choices.size())).toString();
  }

  private boolean drawChance(int percent) {
    return random.nextInt(100) < percent;
  }

  private static String quoteText(Object text) {
    return "\"" + text + "\"";
  }
}
