package io.revmirror.engine.extract;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Limits;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the scanner with Jackson. */
class PlainJsonScannerTest {
  private static final RowParser PARSER =
      new RowParser(
          Stream.of("/a", "/b/c", "/Aa/0/", "/é")
              .map(pointer -> IndexSpec.of("index", "rows/", IndexField.ofJson(pointer)))
              .toList());

  /** "Aa" and "BB" have equal hashes, and the escape is another spelling of "a". */
  private static final String[] NAMES =
      "a,a,b,b,c,c,Aa,Aa,BB,,0,d,e,f,g,h,é,\\u0061".split(",", -1);

  private static final String[] SCALARS =
      ("0 -0 7 -120 0.5 1e5 -1.25E-7 2e+30 true false null \"\" \"text\" \"é€😀\" "
              + "\"\\\"\\\\\\/\\b\\f\\n\\r\\t\" \"\\u00e9\\ud800\"")
          .split(" ", -1);
  private static final String[] WHITESPACE = {"", "", "", "", " ", "\t", "\r\n"};
  private static final String SYNTAX_CHARACTERS = "{}[]\",:\\ 019.eE+-tu";

  private final Random random = new Random(1);

  @Test
  void agreesWithJacksonOnRandomAndMutatedDocuments() {
    int documentCount = Integer.getInteger("documentCount", 100_000);
    int acceptedCount = 0;
    for (int index = 0; index < documentCount; index++) {
      byte[] document = createObject(0).getBytes(UTF_8);
      for (int count = random.nextInt(3); count > 0 && document.length > 0; count--) {
        document = mutateDocument(document);
      }
      acceptedCount += compareIfAccepted(document) ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(documentCount / 5, documentCount / 2);
  }

  @Test
  void agreesWithJacksonOnEveryBytePairInAString() {
    int acceptedCount = 0;
    for (String suffix : List.of("", "\u0080", "\u0080\u0080")) {
      for (int pair = 0; pair < 1 << 16; pair++) {
        String document = "{\"a\":\"" + (char) (pair >> 8) + (char) (pair & 0xFF) + suffix + "\"}";
        acceptedCount += compareIfAccepted(document.getBytes(ISO_8859_1)) ? 1 : 0;
      }
    }
    // Plain pairs, escapes, characters of 2, 3 and 4 bytes, and a plain one before a lead byte.
    assertThat(acceptedCount).isEqualTo(94 * 94 + 8 + 1920 + 960 + 256 + 94 * (30 + 15));
  }

  @Test
  void leavesDocumentsAboveItsLimitsToJackson() {
    int depth = Limits.MAX_JSON_DEPTH;
    for (String members :
        List.of(
            "\"d\":" + "[".repeat(depth) + "]".repeat(depth),
            "\"d\":" + "1".repeat(1001),
            "\"" + "d".repeat(50_001) + "\":1",
            IntStream.range(0, 200)
                .mapToObj(index -> "\"" + index + "\":1")
                .collect(Collectors.joining(",")))) {
      assertThat(PARSER.scanPlainValue(("{" + members + "}").getBytes(UTF_8), false)).isNull();
    }
  }

  private static boolean compareIfAccepted(byte[] document) {
    if (PARSER.scanPlainValue(document, false) == null) {
      return false;
    }
    for (boolean isValidJson : new boolean[] {false, true}) {
      assertThat(describeValue(PARSER.parseValue(document, isValidJson)))
          .as(() -> new String(document, ISO_8859_1))
          .isEqualTo(describeValue(PARSER.parseAnyValue(document, isValidJson)));
    }
    return true;
  }

  private static String describeValue(JsonValue value) {
    return value.children.stream()
        .map(PlainJsonScannerTest::describeValue)
        .collect(
            Collectors.joining(
                ",", value.name + ":" + value.token + "@" + value.offset + "[", "]"));
  }

  private byte[] mutateDocument(byte[] document) {
    StringBuilder text = new StringBuilder(new String(document, ISO_8859_1));
    int index = random.nextInt(text.length());
    char character =
        random.nextInt(4) == 0
            ? (char) random.nextInt(256)
            : SYNTAX_CHARACTERS.charAt(random.nextInt(SYNTAX_CHARACTERS.length()));
    switch (random.nextInt(7)) {
      case 0, 1 -> text.insert(index, character);
      case 2, 3 -> text.setCharAt(index, character);
      case 4, 5 -> text.deleteCharAt(index);
      default -> text.setLength(index);
    }
    return text.toString().getBytes(ISO_8859_1);
  }

  private String createObject(int depth) {
    return createSequence(
        "{",
        "}",
        () -> addWhitespace('"' + selectText(NAMES) + '"') + ":" + createValue(depth + 1));
  }

  private String createValue(int depth) {
    return switch (random.nextInt(4 * depth * depth)) {
      case 0 -> createObject(depth);
      case 1 -> createSequence("[", "]", () -> createValue(depth + 1));
      default -> addWhitespace(selectText(SCALARS));
    };
  }

  private String createSequence(String prefix, String suffix, Supplier<String> elements) {
    return addWhitespace(
        Stream.generate(elements)
            .limit(random.nextInt(6))
            .collect(Collectors.joining(",", prefix, suffix)));
  }

  private String addWhitespace(String text) {
    return selectText(WHITESPACE) + text + selectText(WHITESPACE);
  }

  private String selectText(String[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}
