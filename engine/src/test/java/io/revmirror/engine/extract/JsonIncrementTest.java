package io.revmirror.engine.extract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonIncrementTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"n":7}                         | /n     | {"n":12}
          { "é" : 1.50 , "n" : -105 }     | /n     | { "é" : 1.50 , "n" : -100 }
          {"n":-0}                        | /n     | {"n":5}
                                          | /a/n   | {"a":{"n":5}}
          {"x":{"n":1} }                  | /n     | {"x":{"n":1} ,"n":5}
          {"a":{},"b":1}                  | /a/n   | {"a":{"n":5},"b":1}
          {"a":null,"b":1}                | /a/n   | {"a":{"n":5},"b":1}
          {"a":[1, 2,3]}                  | /a/1   | {"a":[1, 7,3]}
          {}                              | /a~1"b | {"a/\\"b":5}
          """)
  void changesOnlyTheMember(String value, String pointer, String expected) {
    assertThat(addFive(value, pointer)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"n":"7"}                  | /n   | has type string, expected integer
          {"n":1.0}                  | /n   | floating-point
          {"n":9223372036854775807}  | /n   | overflow
          {"n":99223372036854775807} | /n   | out of range
          {"n":1,"n":2}              | /n   | Duplicate
          {"n":1                     | /n   | invalid JSON
          {"a":3}                    | /a/n | expected object
          {"a":[]}                   | /a/0 | no element 0
          {}                         | n    | not a JSON Pointer
          """)
  void namesKeyAndCause(String value, String pointer, String expectedCause) {
    assertThatThrownBy(() -> addFive(value, pointer))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContainingAll("counters/1", expectedCause);
  }

  @ParameterizedTest
  @CsvSource({
    "/n, /n, true",
    "/a/n, /a, true",
    "/a, /a/n, true",
    "/a/0/n, /a/n, true",
    "/a/n, /a/0/n, true",
    "/0/n, /n, true",
    "'', /n, true",
    "/n, /name, false",
    "/a/n, /a/m, false",
    "/a/0/n, /b/0/n, false"
  })
  void changesOnlyFieldsOnItsPath(String pointer, String fieldPointer, boolean expected) {
    IndexSpec index =
        IndexSpec.of("index", "", IndexField.ofJson("/owner"), IndexField.ofJson(fieldPointer));
    assertThat(JsonIncrement.mayChangeEntries(pointer, index)).isEqualTo(expected);
  }

  @Test
  void createdRowJoinsAnIndexThatStartsWithAKeySegment() {
    IndexSpec index = IndexSpec.of("index", "", IndexField.ofKeySegment(0, FieldType.STRING));
    assertThat(JsonIncrement.mayChangeEntries("/n", index)).isTrue();
  }

  private static String addFive(String value, String pointer) {
    byte[] document = value == null ? null : value.getBytes(UTF_8);
    return new String(
        JsonIncrement.addToField(Keys.fromString("counters/1"), document, pointer, 5), UTF_8);
  }
}
