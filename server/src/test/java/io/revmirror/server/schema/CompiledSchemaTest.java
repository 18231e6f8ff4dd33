package io.revmirror.server.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.model.SchemaDefinition;
import java.util.HexFormat;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CompiledSchemaTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
          {"additionalProperties":false} | {"expiresAT":1} | member /expiresAT breaks rule #/additionalProperties
          {"required":["a"]} | {} | member /a breaks rule #/required
          {"properties":{"a":{"items":{"type":"string"}}}} | {"a":["",1]} | member /a/1 breaks rule #/properties/a/items/type
          {"$ref":"#/$defs/a","$defs":{"a":{"maximum":1}}} | 2 | the value breaks rule #/$defs/a/maximum
          {"unevaluatedProperties":false} | {"a":1} | member /a breaks rule #/unevaluatedProperties
          {"format":"date-time"} | "2030-01-01 10:00" | #/format
          {"format":"date-time"} | "2030-02-30T10:00:00Z" | #/format
          {"format":"date-time"} | "2030-01-01T10:00:00.000000000Z" | valid
          {"format":"date-time"} | "2030-01-01T00:00:00Zjunk" | #/format
          {"format":"date-time"} | "2030-01-01T00:00:00Z\\n" | #/format
          {"format":"date-time"} | "2030-01-01 00:00:00Z" | #/format
          {"format":"date-time"} | "2030-01-01t00:00:00.123456789012-00:00" | valid
          {"format":"time"} | "15:59:60-08:00" | valid
          {"format":"time"} | "23:59:60+01:00" | #/format
          {"format":"duration"} | "P1Y2M3DT4H" | valid
          {"format":"duration"} | "PT" | #/format
          {"format":"duration"} | "P1W1D" | #/format
          {"format":"email"} | "ann.o'neil@corp.internal" | valid
          {"format":"email"} | "ann@[IPv6:::1]" | valid
          {"format":"email"} | "a..b@corp.example" | #/format
          {"format":"email"} | "\\u00e9@corp.example" | #/format
          {"type":"array","items":{"$dynamicRef":"#"}} | [[],1] | member /1 breaks rule #/type
          {"format":"uuid"} | "1" | #/format
          {"patternProperties":{"^([Tt]r|T[0-9])$":true},"additionalProperties":false} | {"t5":1} | #/additionalProperties
          {"patternProperties":{"^([Tt]r|T[0-9])$":true},"unevaluatedProperties":false} | {"t5":1} | #/unevaluatedProperties
          {"multipleOf":2} | 9007199254740993 | #/multipleOf
          {"multipleOf":0.01} | 19.99 | valid
          {"type":"integer","maximum":5} | 1e30 | #/maximum
          {"type":"integer","minimum":0} | 18446744073709551615.0 | valid
          {"maximum":0.1} | 0.10000000000000000001 | #/maximum
          {"const":{"a":1}} | {"a":1.0} | valid
          {"enum":[[{"a":10}]]} | [{"a":1e1}] | valid
          {"uniqueItems":true} | [{"a":1,"b":2},{"b":2.0,"a":1}] | #/uniqueItems
          {"uniqueItems":true} | [1,"1",[1],true,"true",null,"null",{},[]] | valid
          {"uniqueItems":true} | {"a":1,"b":1} | valid
          {"contains":{"const":1},"maxContains":0} | "no array" | valid
          {"contains":{"const":1},"maxContains":1} | [1,1] | #/contains
          {"contains":{"const":1},"minContains":2} | [1,2] | #/contains
          {"x-note":1,"description":""} | 1 | valid
          true | {"a":1,"a":1} | Duplicate field 'a'
          true | {"a":{"b":1,"\\u0062":2}} | Duplicate field 'b'
          true | text | invalid JSON
          true | `` | the value is empty
          true | {} {} | content follows
          true | NaN | invalid JSON
          true | 1e999999999 | exponent
          true | 1e99999999999 | exponent
          false | 1 | the value breaks
          """)
  void valueHasTheExpectedViolation(String document, String value, String expected) {
    String violation = findViolation(document, value);

    if (expected.equals("valid")) {
      assertThat(violation).isNull();
    } else {
      assertThat(violation).contains(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"22c1a122", "22eda08022", "22ff22", "efbbbf31", "fffe3100", "3100"})
  void valueThatIsNotPlainUtf8IsInvalid(String hex) {
    CompiledSchema schema = CompiledSchema.compileDocument("true");

    assertThat(schema.checkValue(HexFormat.of().parseHex(hex), Long.MAX_VALUE).violation())
        .contains("invalid JSON");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      textBlock =
          """
          ^a$ | a\\n | false
          ^.$ | \\r | false
          ^.$ | \\ud83d\\ude00 | true
          ^\\\\s$ | \\u00a0 | true
          ^\\\\S$ | \\ufeff | false
          ^[^\\\\S]$ | \\u2003 | true
          ^[\\\\s\\\\S]$ | \\n | true
          ^[^]$ | \\n | true
          [] | a | false
          ^[[:a]+$ | [:a | true
          ^\\\\d$ | \\u0660 | false
          ^\\\\u00e9\\\\u{1F600}\\\\ud83d\\\\ude00$ | \\u00e9\\ud83d\\ude00\\ud83d\\ude00 | true
          ^\\\\p{Letter}[\\\\P{Letter}]$ | \\u00e91 | true
          ^\\\\cC$ | \\u0003 | true
          ^(?<name>a{2}){2,}?$ | aaaaaa | true
          ^a{02,010}$ | aaaaaaaaaa | true
          b | abc | true
          ^([Tt]ruck|T[0-9])$ | t5 | false
          ^(T[0-9]|[Tt]ruck)$ | truck | true
          ^[^\\\\p{So}]+$ | \\ud83d\\ude00 | false
          ^\\\\p{Script=Greek}$ | \\u03b1 | true
          \\\\ud83d | \\ud83d\\ude00 | false
          \\\\B | a\\ud83d\\ude00a | false
          """)
  void patternHasItsEcmaMeaning(String pattern, String text, boolean matches) {
    assertThat(findViolation("{\"pattern\":\"" + pattern + "\"}", '"' + text + '"') == null)
        .isEqualTo(matches);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
          {"$ref":"other.json"} | leaves the document
          {"$defs":{"unused":{"$ref":"urn:example:other"}}} | leaves the document
          {"$dynamicRef":"urn:example:other#a"} | leaves the document
          {"$ref":"classpath:draft/2020-12/schema"} | leaves the document
          {"$ref":"#/$defs/missing"} | cannot be resolved
          {"$ref":"#/title","title":""} | must be object or boolean
          {"$ref":"#"} | cycle
          {"$defs":{"a":{"not":{"$ref":"#/$defs/b"}},"b":{"anyOf":[{"$ref":"#/$defs/a"}]}}} | cycle
          {"properties":{"a":{"requierd":["a"]}}} | 'requierd' is not a keyword
          {"additionalItems":false} | 'additionalItems' is not a keyword
          {"minLength":4294967296} | limit 2147483647
          {"$ref":"#/x-a","x-a":{"multipleOf":0}} | /x-a/multipleOf
          {"$ref":"#/x-a","x-a":{"required":"a"}} | /x-a/required
          {"type":"strng"} | /type
          {"required":"a"} | /required
          {"format":"datetime"} | format "datetime" is not one of
          {"pattern":"(?=a)"} | lookaround
          {"pattern":"(?<!a>)"} | lookaround
          {"pattern":"a\\\\-b"} | omit the backslash
          {"pattern":"\\\\p{Greek}"} | Script=Greek
          {"pattern":"[[:alpha:]]"} | a literal ]
          {"pattern":"(a)\\\\1"} | backreferences
          {"pattern":"((a{999}){999}){999}"} | repetitions
          {"patternProperties":{"(":true}} | missing closing )
          {"$schema":"http://json-schema.org/draft-07/schema#"} | omit it or use
          {"type":"object","type":"array"} | Duplicate field
          [] | array found
          """)
  void documentIsRefusedWithItsCause(String document, String expected) {
    assertThatThrownBy(() -> CompiledSchema.compileDocument(document))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContaining(expected);
  }

  @Test
  void patternThatWouldBacktrackIsLinear() {
    assertThat(findViolation("{\"pattern\":\"^(a+)+$\"}", '"' + "a".repeat(500_000) + "!\""))
        .contains("#/pattern");
  }

  @Test
  void exponentialReferencesEndAtTheCostLimit() {
    String definitions =
        IntStream.range(0, 60)
            .mapToObj(
                level ->
                    "\"%d\":{\"allOf\":[{\"$ref\":\"#/$defs/%2$d\"},{\"$ref\":\"#/$defs/%2$d\"}]},"
                        .formatted(level, level + 1))
            .collect(joining());
    String document = "{\"$ref\":\"#/$defs/0\",\"$defs\":{" + definitions + "\"60\":true}}";

    assertThat(findViolation(document, "1")).contains("exceeds the limit of 200 ms");
  }

  @Test
  void recursionFollowsTheDeepestValueAndNoFurther() {
    String recursive = "{\"anyOf\":[{\"items\":{\"$ref\":\"#\"}}]}";

    assertThat(findViolation(recursive, "[".repeat(64) + "]".repeat(64))).isNull();
    assertThat(findViolation(recursive, "[".repeat(9999) + "]".repeat(9999))).contains("depth");
    assertThat(findViolation("{\"$dynamicAnchor\":\"a\",\"$dynamicRef\":\"#a\"}", "1"))
        .contains("nests more than 256");
  }

  @Test
  void containsIsChargedForTheSubschemaThatItsErrorQuotes() {
    String document =
        "{\"items\":{\"not\":{\"contains\":{\"title\":\"" + "x".repeat(60_000) + "\"}}}}";

    assertThat(findViolation(document, "[[],[]]")).isNull();
    assertThat(findViolation(document, "[" + "[],".repeat(10_000) + "[]]"))
        .contains("exceeds the limit of 200 ms");
  }

  @Test
  void notIsChargedForTheSubschemaThatItsErrorQuotes() {
    String document =
        "{\"anyOf\":[{\"items\":{\"not\":{\"title\":\"" + "x".repeat(60_000) + "\"}}},true]}";

    assertThat(findViolation(document, "[1,1]")).isNull();
    assertThat(findViolation(document, "[" + "1,".repeat(1000) + "1]"))
        .contains("exceeds the limit of 200 ms");
  }

  @ParameterizedTest
  @ValueSource(strings = {"additionalProperties", "propertyNames"})
  void checkRetainsOneErrorOfAFailedSubschema(String keyword) {
    CostBudget budget = new CostBudget(Long.MAX_VALUE);
    String document = "{\"anyOf\":[{\"" + keyword + "\":{\"type\":\"null\"}}]}";

    SchemaCompiler.compileSchema(
            JsonTrees.parseTree(document.getBytes(UTF_8), budget),
            SchemaCompiler.Mode.STRICT,
            Long.MAX_VALUE)
        .schema()
        .validate(budget, JsonTrees.parseTree("{\"a\":1,\"b\":2}".getBytes(UTF_8), budget));

    assertThat(budget.getErrors())
        .singleElement()
        .extracting(error -> error.getInstanceLocation() + " " + error.getKeyword())
        .isEqualTo("/a type");
  }

  static Stream<Named<String>> listExpandingDocuments() {
    String references = joinElements(40, i -> "{\"$ref\":\"#" + "/not".repeat(i + 1) + "\"}");
    String nestedTarget =
        "{\"not\":".repeat(40) + "{\"enum\":[" + joinElements(9000, i -> "" + i) + "]}";
    return Stream.of(
        named("repetitions", createAllOf("", 300, _ -> "{\"pattern\":\"a{999}b{999}\"}")),
        named(
            "Unicode properties",
            createAllOf("", 30, _ -> "{\"pattern\":\"" + "\\\\p{L}".repeat(200) + "\"}")),
        named(
            "base IRI",
            createAllOf(
                "\"$id\":\"revmirror://a/" + "a".repeat(30_000) + "/\",",
                200,
                i -> "{\"$id\":\"" + i + "\"}")),
        named(
            "nested targets",
            createAllOf("\"not\":" + nestedTarget + "}".repeat(40) + ",", 1, _ -> references)));
  }

  @ParameterizedTest
  @MethodSource("listExpandingDocuments")
  void documentThatExpandsBeyondTheHeapLimitIsRefused(String document) {
    assertThat(document).hasSizeLessThan(SchemaDefinition.MAX_DOCUMENT_BYTES);
    assertThatThrownBy(() -> CompiledSchema.compileDocument(document))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContaining("expand to over 16 MiB");
  }

  @Test
  void largestOrdinaryDocumentFitsTheHeapLimit() {
    String document =
        createAllOf("", 1400, _ -> "{\"type\":\"string\",\"pattern\":\"^[a-z]{1,64}$\"}");

    assertThat(findViolation(document, "\"a\"")).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"$ref", "$dynamicRef"})
  void referenceThatWouldOverflowTheStackIsRefused(String keyword) {
    String document = "{\"" + keyword + "\":\"#" + "/a".repeat(30_000) + "\"}";

    assertThatThrownBy(() -> CompiledSchema.compileDocument(document))
        .hasMessageContaining("60001 characters, limit 1024");
  }

  @Test
  void largestValueFitsTheCostLimit() {
    String value =
        IntStream.range(0, 100_000)
            .mapToObj(id -> "\"u" + id + '"')
            .collect(joining(",", "[", "]"));
    String document =
        "{\"uniqueItems\":true,\"items\":{\"type\":\"string\",\"pattern\":\"^u[0-9]{1,9}$\"}}";

    assertThat(findViolation(document, value)).isNull();
  }

  @Test
  void checkThatStopsAtTheCallersLimitCostsMoreThanIt() {
    CompiledSchema schema = CompiledSchema.compileDocument("{\"items\":{\"type\":\"integer\"}}");
    byte[] value = ("[" + "1,".repeat(999) + "1]").getBytes(UTF_8);

    assertThat(RecentResults.checkValue(schema, value, 50_000).costNanos()).isGreaterThan(50_000);
    assertThat(RecentResults.checkValue(schema, value, Long.MAX_VALUE).violation()).isNull();
  }

  private static String createAllOf(String members, int count, IntFunction<String> subschema) {
    return "{" + members + "\"allOf\":[" + joinElements(count, subschema) + "]}";
  }

  private static String joinElements(int count, IntFunction<String> element) {
    return IntStream.range(0, count).mapToObj(element).collect(joining(","));
  }

  private static String findViolation(String document, String value) {
    return CompiledSchema.compileDocument(document)
        .checkValue(value.getBytes(UTF_8), Long.MAX_VALUE)
        .violation();
  }
}
