package io.revmirror.server.schema;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.networknt.schema.SchemaException;
import com.networknt.schema.regex.RegularExpression;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares patterns with those of Node.js. {@code -Dpatterns.scale=100} tries that many times more,
 * and every property.
 */
class EcmaPatternTest {
  private static final int SCALE = Integer.getInteger("patterns.scale", 1);
  private static final ObjectWriter WRITER =
      JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build().writer();

  private static final List<String> CHARACTERS =
      Stream.concat(
              Stream.of("\ud83d", "\ude00", "\ud83d\ude00", "\0", "\b"),
              "aaaAAbtTkKsS05_- ,{}]/\n\r\t\u000b\u0085\u00a0\u00e9\u017f\u03b1\u0660\u180e\u2028\u212a\ufeff"
                  .chars()
                  .mapToObj(Character::toString))
          .toList();

  private static final List<String> ESCAPES =
      splitWords(
          """
          \\d \\D \\s \\S \\w \\W \\b \\n \\r \\t \\v \\f \\0 \\cJ \\cj \\x41 \\u0061 \\u{1F600}
          \\u{0000061} \\ud83d \\ude00 \\ud83d\\ude00 \\u{d83d} \\. \\/ \\] \\{ \\\\ \\p{L} \\P{L}
          \\p{Lu} \\p{Nd} \\p{So} \\p{Cs} \\p{sc=Grek} \\P{Script_Extensions=Latin} \\p{White_Space}
          \\p{Any} \\P{Any} \\p{ASCII} \\p{gc=Ll}
          """);

  /** Syntax that is invalid in some places, or that RE2 reads otherwise. */
  private static final List<String> FRAGMENTS =
      splitWords(
          """
          ( ) (?: (?<n> (?<1> (?P<n> (?i) (?<$é> [ [^ ] [:alpha:] - ^ $ | * + ? { } {2} {,2} {2,1}
          {02,} \\ \\- \\_ \\, \\é \\a \\z \\A \\Q \\B \\c \\c1 \\x4 \\x{41} \\u12 \\u{110000} \\u{}
          \\00 \\012 \\08 \\pL \\p \\p{ \\p{Greek} \\p{^L} \\P{^Lu} \\p{l} \\p{sc=greek} \\p{L&}
          """);

  private static final List<String> QUANTIFIERS =
      splitWords("* + ? *? +? ?? {0} {1} {2} {0,} {2,} {0,2} {1,3}? {02}");

  private final Random random = new Random(1);
  @TempDir Path directory;

  @Test
  void randomPatternsAnswerOrAreRefusedAsInNodeJs() throws Exception {
    List<List<String>> requests = generateRequests(20_000 * SCALE, CHARACTERS, ESCAPES);
    List<String> answers = runNodeJs(requests);

    int matchCount = 0;
    for (int index = 0; index < requests.size(); index++) {
      List<String> request = requests.get(index);
      String answer = answerRequest(request, source -> PatternParser.parsePattern(source, false));
      assertThat(answer).as(WRITER.writeValueAsString(request)).isEqualTo(answers.get(index + 1));
      if (!answer.equals("error")) {
        assertThat(answerRequest(request, source -> PatternParser.parsePattern(source, true)))
            .isEqualTo(answer);
      }
      matchCount += answer.contains("0") && answer.contains("1") ? 1 : 0;
    }
    assertThat(matchCount).isGreaterThan(requests.size() / 4);
  }

  /** The inputs avoid the faults of RE2/J: letters in both cases, surrogates and new characters. */
  @Test
  void storedPatternsKeepTheMeaningOfTheirLegacySyntax() throws IOException {
    List<String> characters = splitWords("a a b 0 5 _ - , { } ] : é α");
    List<String> escapes = splitWords("\\d \\W \\- \\_ \\x{61} \\pL \\p{Greek} \\P{^Nd} \\055");

    int comparedCount = 0;
    for (List<String> request : generateRequests(10_000 * SCALE, characters, escapes)) {
      String expected = answerRequest(request, LinearPattern::new);
      if (!expected.equals("error")) {
        comparedCount++;
        assertThat(answerRequest(request, source -> PatternParser.parsePattern(source, true)))
            .as(WRITER.writeValueAsString(request))
            .isEqualTo(expected);
      }
    }
    assertThat(comparedCount).isGreaterThan(5000);
  }

  @Test
  void propertiesHaveTheNamesAndCodePointsOfNodeJs() throws Exception {
    List<String> escapes = new ArrayList<>(listPropertyEscapes());
    List<List<String>> requests = new ArrayList<>();
    escapes.forEach(escape -> requests.add(List.of(escape, "a")));
    Collections.shuffle(escapes, random);
    escapes.removeIf(escape -> findPattern(escape) == null);
    Stream.concat(Stream.of("\\s", "\\w", ".", "\\p{So}"), escapes.stream().limit(20L * SCALE))
        .forEach(source -> requests.add(List.of(source)));
    List<String> answers = runNodeJs(requests);
    assumeTrue(
        answers.getFirst().startsWith(UCharacter.getUnicodeVersion().getMajor() + "."),
        "Node.js has Unicode " + answers.getFirst());

    List<String> mismatches = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      List<String> request = requests.get(index);
      String answer =
          request.size() == 1
              ? listBoundaries(PatternParser.parsePattern(request.getFirst(), false))
              : answerRequest(request, source -> PatternParser.parsePattern(source, false));
      if (!answer.equals(answers.get(index + 1))) {
        mismatches.add(request.getFirst());
      }
    }
    assertThat(mismatches).isEmpty();
  }

  /** Returns every name that ICU has for a binary property, a category or a script. */
  @SuppressWarnings("deprecation") // The limits of ICU's enumerations change between its versions.
  private static List<String> listPropertyEscapes() {
    List<@Nullable String> names = new ArrayList<>(List.of("Any", "ASCII", "Assigned", "any"));
    for (int alias = 0; alias < 3; alias++) {
      int index = alias;
      for (int property : IntStream.range(0, UProperty.BINARY_LIMIT).toArray()) {
        names.add(findName(() -> UCharacter.getPropertyName(property, index)));
      }
      for (String name : splitWords("C L LC M N P S Z")) {
        int mask = UCharacter.getPropertyValueEnum(UProperty.GENERAL_CATEGORY_MASK, name);
        names.add(
            findName(
                () ->
                    UCharacter.getPropertyValueName(UProperty.GENERAL_CATEGORY_MASK, mask, index)));
      }
      for (int value : IntStream.range(0, 256).toArray()) {
        String category =
            findName(
                () -> UCharacter.getPropertyValueName(UProperty.GENERAL_CATEGORY, value, index));
        String script =
            findName(() -> UCharacter.getPropertyValueName(UProperty.SCRIPT, value, index));
        Stream.of("", "gc=", "General_Category=").forEach(prefix -> names.add(prefix + category));
        Stream.of("", "Script=", "scx=").forEach(prefix -> names.add(prefix + script));
      }
    }
    return names.stream().distinct().map(name -> "\\p{" + name + "}").toList();
  }

  private static @Nullable String findName(Supplier<String> lookup) {
    try {
      return lookup.get();
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private static @Nullable EcmaPattern findPattern(String source) {
    try {
      return PatternParser.parsePattern(source, false);
    } catch (SchemaException _) {
      return null;
    }
  }

  private static String listBoundaries(EcmaPattern pattern) {
    List<String> boundaries = new ArrayList<>();
    for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT + 1; codePoint++) {
      boolean matches =
          Character.isValidCodePoint(codePoint)
              && pattern.containsMatch(Character.toString(codePoint));
      if (matches != (boundaries.size() % 2 == 1)) {
        boundaries.add(Integer.toString(codePoint));
      }
    }
    return String.join(",", boundaries);
  }

  private static String answerRequest(
      List<String> request, Function<String, RegularExpression> compiler) {
    try {
      RegularExpression pattern = compiler.apply(request.getFirst());
      return ScopedValue.where(CostBudget.CURRENT, new CostBudget(Long.MAX_VALUE))
          .call(
              () ->
                  request.stream()
                      .skip(1)
                      .map(input -> pattern.matches(input) ? "1" : "0")
                      .collect(joining()));
    } catch (SchemaException _) {
      return "error";
    }
  }

  /** Returns the Unicode version, and then a line for each request. */
  private List<String> runNodeJs(List<List<String>> requests) throws Exception {
    List<String> lines = new ArrayList<>();
    for (List<String> request : requests) {
      lines.add(WRITER.writeValueAsString(request));
    }
    Process process =
        new ProcessBuilder("node", "src/test/js/match-patterns.mjs")
            .redirectInput(Files.write(directory.resolve("requests"), lines).toFile())
            .redirectErrorStream(true)
            .start();
    List<String> answers = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as(() -> String.join("\n", answers)).isZero();
    return answers;
  }

  /** Each request is a pattern and its inputs, which share a few characters so that some match. */
  private List<List<String>> generateRequests(
      int count, List<String> allCharacters, List<String> escapes) {
    List<List<String>> requests = new ArrayList<>();
    while (requests.size() < count) {
      List<String> characters = Stream.generate(() -> chooseText(allCharacters)).limit(4).toList();
      String source = generateDisjunction(2, characters, escapes);
      if (random.nextInt(4) == 0) {
        int offset = random.nextInt(source.length() + 1);
        source = source.substring(0, offset) + chooseText(FRAGMENTS) + source.substring(offset);
      }
      // Backreferences and large counts are refused. Newer versions of ECMA-262 have modifiers, and
      // admit some repeated names.
      if (!source.matches("(?s).*(\\\\[1-9k]|\\\\\\\\u\\{1|<n>.*<n>|\\(\\?i:).*")) {
        List<String> request = new ArrayList<>();
        request.add(random.nextBoolean() ? "^(" + source + ")$" : source);
        while (request.size() <= 16) {
          request.add(
              repeatText(
                  random.nextInt(6),
                  () -> chooseText(random.nextInt(8) == 0 ? allCharacters : characters)));
        }
        requests.add(request);
      }
    }
    return requests;
  }

  private String generateDisjunction(int depth, List<String> characters, List<String> escapes) {
    Supplier<String> alternative =
        () -> repeatText(random.nextInt(4), () -> generateTerm(depth, characters, escapes));
    return alternative.get() + repeatText(random.nextInt(5) / 2, () -> "|" + alternative.get());
  }

  private String generateTerm(int depth, List<String> characters, List<String> escapes) {
    Supplier<String> member =
        () ->
            switch (random.nextInt(8)) {
              case 0, 1 -> chooseText(escapes);
              case 2 -> "0-" + chooseText(characters);
              default -> chooseText(characters);
            };
    int choice = random.nextInt(depth == 0 ? 10 : 12);
    if (choice == 0) {
      return chooseText(List.of("^", "$", "\\b", "\\B"));
    }
    String atom =
        switch (choice) {
          case 1 -> ".";
          case 2 -> chooseText(escapes);
          case 3, 4 ->
              chooseText(List.of("[", "[", "[^")) + repeatText(random.nextInt(4), member) + "]";
          case 10, 11 ->
              chooseText(List.of("(", "(?:"))
                  + generateDisjunction(depth - 1, characters, escapes)
                  + ")";
          default -> chooseText(characters);
        };
    return random.nextInt(3) == 0 ? atom + chooseText(QUANTIFIERS) : atom;
  }

  private String chooseText(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String repeatText(int count, Supplier<String> generator) {
    return Stream.generate(generator).limit(count).collect(joining());
  }

  private static List<String> splitWords(String text) {
    return List.of(text.strip().split("\\s+"));
  }
}
