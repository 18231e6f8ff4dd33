package io.revmirror.engine.extract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.model.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the tables, an empty cell is an absent row, and JSON is {@link MarkedJson}. */
class JsonUpdatesTest {
  private static final byte[] KEY = {'k'};

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'x':1,'y':2}          | {'x':3}                    | {'x':3,'y':2}
          {'x':1,'y':2}          | {'x':null,'z':null}        | {'y':2}
          {'x':{'p':1,'q':2}}    | {'x':{'p':null,'r':[null]}} | {'x':{'q':2,'r':[null]}}
          {'x':[{'p':1}]}        | {'x':[2]}                  | {'x':[2]}
          {'x':5}                | {'x':{'p':{'q':null}}}     | {'x':{'p':{}}}
          {'x':null}             | {'y':'null'}               | {'x':null,'y':'null'}
          [1]                    | {'x':1}                    | {'x':1}
                                 | {'x':1,'y':null}           | {'x':1}
          { 'é\\'' : 1.50E+3, 'y' : '\\u00e9\\\\' } | {}       | {'é\\'':1.50E+3,'y':'\\u00e9\\\\'}
          """)
  void patchIsMergedByRfc7396(String value, String patch, String expected) {
    assertThat(JsonUpdates.applyPatch(KEY, toJson(value), toJson(patch)))
        .asString(UTF_8)
        .isEqualTo(expected.replace('\'', '"'));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'{\\'x\\':2}'", "[{'op':'remove','path':'/x'}]", "null", "1"})
  void patchThatWouldReplaceTheRowIsRefused(String patch) {
    assertThatThrownBy(() -> JsonUpdates.applyPatch(KEY, toJson("{'x':1}"), toJson(patch)))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContaining("must be a JSON object");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'s':['a']}           | /s     | 'b'           | {'s':['a','b']}       | {'s':['a']}
          {'s':['a','b','a']}   | /s     | '\\u0061'     | {'s':['a','b','a']}   | {'s':['b']}
          {'s':[100,'1e2']}     | /s     | 1.0e2         | {'s':[100,'1e2']}     | {'s':['1e2']}
          {'s':[0,true]}        | /s     | -0.0          | {'s':[0,true]}        | {'s':[true]}
          {'s':[true]}          | /s     | 'true'        | {'s':[true,'true']}   | {'s':[true]}
          {'s':[9007199254740993]} | /s  | 9007199254740992 | {'s':[9007199254740993,9007199254740992]} | {'s':[9007199254740993]}
          {'s':[{'p':1,'q':2}]} | /s     | {'q':2,'p':1} | {'s':[{'p':1,'q':2}]} | {'s':[]}
          {'s':[{'p':1,'q':null}]} | /s  | {'p':1}       | {'s':[{'p':1,'q':null}]} | {'s':[]}
          {'s':[[{'p':{}}]]}    | /s     | [{'p':{'q':null}}] | {'s':[[{'p':{}}]]} | {'s':[]}
          {'s':[[null]]}        | /s     | []            | {'s':[[null],[]]}     | {'s':[[null]]}
          {'s':[{'q'=0},{'q':0}]} | /s | {}            | {'s':[{'q'=0},{'q':0}]} | {'s':[]}
          {'s':[{'q'=0}]}     | /s     | {'q':0}       | {'s':[{'q'=0}]}     | {'s':[]}
          {'s':[{'q'=0}]}     | /s     | {'q':1}       | {'s':[{'q'=0},{'q':1}]} | {'s':[{'q'=0}]}
          {'s':[{},{'q':0},{'q':1}]} | /s | {'q'=0}    | {'s':[{},{'q':0},{'q':1}]} | {'s':[{'q':1}]}
          {'s':[{'q'  : 0}]}    | /s     | {'q':null}    | {'s':[{'q':0},{'q':null}]} | {'s':[{'q'  : 0}]}
          {'s':[{'q'=1}]}       | /s     | {'q'=2}       | {'s':[{'q'=1},{'q'=2}]} | {'s':[{'q'=1}]}
          {'s':[{},{'q':1}]}    | /s     | {}            | {'s':[{},{'q':1}]}    | {'s':[{'q':1}]}
          {'s':[{}]}            | /s     | `  {'q':0}`   | {'s':[{},{'q':0}]}    | {'s':[{}]}
          {'s':[{'q':null}]}    | /s     | {'q':0}       | {'s':[{'q':null},{'q':0}]} | {'s':[{'q':null}]}
          {'s':[{'m':{'q':1}}]} | /s     | `  {'m':{}}`  | {'s':[{'m':{'q':1}},{'m':{}}]} | {'s':[{'m':{'q':1}}]}
          {'s':[{'q':0}]}       | /s     | {'q':null}    | {'s':[{'q':0},{'q':null}]} | {'s':[{'q':0}]}
          {'s':null}            | /s     | 1             | {'s':[1]}             | {'s':null}
          {'a':[{'s':[1]}]}     | /a/0/s | 1             | {'a':[{'s':[1]}]}     | {'a':[{'s':[]}]}
                                | /a~1b/s | 1            | {'a/b':{'s':[1]}}     |
          """)
  void arrayIsUpdatedAsASet(
      String value, String pointer, String element, String afterAddition, String afterRemoval) {
    assertThat(JsonUpdates.addToSet(KEY, toJson(value), pointer, toJson(element)))
        .isEqualTo(toJson(afterAddition));
    assertThat(JsonUpdates.removeFromSet(KEY, toJson(value), pointer, toJson(element)))
        .isEqualTo(toJson(afterRemoval));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'s':'a'}        | /s     | 1   | the member has type string, expected array
          {'s':1}          | /s/t   | 1   | the parent of /t has type integer, expected object
          {'s':[{'t':[]}]} | /s/t   | 1   | the array has no element t
          {'s':[[]]}       | /s/1   | 1   | the array has no element 1
          {'s':[],'s':[]}  | /s     | 1   | invalid JSON
          text             | /s     | 1   | invalid JSON
          {'s':[]}         | /s     | 1 2 | invalid JSON
          {'s':[]}         | s      | 1   | pointer
          """)
  void mismatchIsRefusedInsteadOfIgnored(
      String value, String pointer, String element, String expectedCause) {
    assertThatThrownBy(() -> JsonUpdates.addToSet(KEY, toJson(value), pointer, toJson(element)))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContainingAll("key k", expectedCause);
    assertThatThrownBy(
            () -> JsonUpdates.removeFromSet(KEY, toJson(value), pointer, toJson(element)))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContainingAll("key k", expectedCause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "0.0", "''", "[]", "{}"})
  void removalThatMayMeanAnElementWithAStoredDefaultIsRefused(String defaultValue) {
    byte[] value = toJson("{'s':[1,{'p':1,'q':" + defaultValue + "}]}");
    assertThatThrownBy(() -> JsonUpdates.removeFromSet(KEY, value, "/s", toJson("{'p':1}")))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContainingAll("key k", "element 1 differs only");
    assertThat(JsonUpdates.removeFromSet(KEY, value, "/s", toJson("{'p':2}"))).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'p':1,'q':true}         | {'p':1}
          {'p':{'q':'USER'}}       | {'p':{}}
          {'p':1,'q':true}         | `  {'p':1}`
          {'p':1,'q':0}            | `  {'p':1,'q'=null}`
          {'p':1}                  | {'p':1,'q':false}
          {'p':1,'q':0},{'p':1}    | {'p':1}
          """)
  void removalThatMayKeepAnotherFormOfTheObjectIsRefused(String elements, String element) {
    byte[] value = toJson("{'s':[" + elements + "]}");
    assertThatThrownBy(() -> JsonUpdates.removeFromSet(KEY, value, "/s", toJson(element)))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContaining("element 0 differs only");
  }

  @Test
  void additionThatMayDuplicateAnObjectIsRefused() {
    byte[] value = toJson("{'s':[{'p':1,'q':false}]}");
    assertThatThrownBy(() -> JsonUpdates.addToSet(KEY, value, "/s", toJson("{'p':1}")))
        .hasMessageContaining("element 0 differs only");
    assertThat(JsonUpdates.addToSet(KEY, value, "/s", toJson("  {'p':1}")))
        .isEqualTo(toJson("{'s':[{'p':1,'q':false},{'p':1}]}"));
    assertThat(JsonUpdates.addToSet(KEY, toJson("{'s':[{}]}"), "/s", toJson("{'q':0}")))
        .isEqualTo(toJson("{'s':[{},{'q':0}]}"));
  }

  /** The same bytes are a correct update if the member has no default value of true. */
  @Test
  void untypedUpdateCannotTellAnInitialValueFromAnotherOne() {
    byte[] omitted = toJson("{'s':[{'user':'bob'}]}");
    byte[] removal =
        JsonUpdates.removeFromSet(KEY, omitted, "/s", toJson("{'user':'bob','on':true}"));
    ExpectedFailure.assertFails(
        "not to contain", () -> assertThat(removal).asString(UTF_8).doesNotContain("bob"));

    byte[] stored = toJson("{'s':[{'user':'bob','on':true}]}");
    byte[] addition = JsonUpdates.addToSet(KEY, stored, "/s", toJson("{'user':'bob'}"));
    ExpectedFailure.assertFails(
        "only once", () -> assertThat(addition).asString(UTF_8).containsOnlyOnce("bob"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'q'=false}                | false | true
          {'q'=true}                 | true  | false
          {'q'=0}                    | 0     | 10
          {'q'=10}                   | 10    | 20
          {'q'='USER'}               | USER  | ADMIN
          {'q'={'r':[1]}}            | 1     | 2
          {'type'~'allow','q'=true}  | allow | deny
          {'q'=true,'type'~'allow'}  | allow | deny
          """)
  void editOfTheTextInvalidatesAMarker(String row, String text, String replacement) {
    byte[] edited = new String(toJson(row), UTF_8).replace(text, replacement).getBytes(UTF_8);

    assertThat(JsonUpdates.hasMember(KEY, toJson(row), "/q", toJson("null"))).isTrue();
    assertThat(JsonUpdates.hasMember(KEY, edited, "/q", toJson("null"))).isFalse();
  }

  /** No member holds these type ids, so no marker protects them. */
  @Test
  void editOfATypeWrapperKeepsTheMarkersInIt() {
    String row =
        new String(toJson("{'s':[['allow',{'on'=true}]]}"), UTF_8).replace("allow", "deny");
    byte[] result = JsonUpdates.removeFromSet(KEY, toJson(row), "/s", toJson("['deny',{}]"));
    ExpectedFailure.assertFails(
        "to contain", () -> assertThat(result).asString(UTF_8).contains("deny"));
  }

  @Test
  void patchOfATypeIdRemovesTheMarkersOfItsObject() {
    String row = "{'p':{'t'~'a','r':{'q'=0}},'q'=0}";
    assertThat(JsonUpdates.applyPatch(KEY, toJson(row), toJson("{'p':{'t':'a'}}")))
        .isEqualTo(toJson(row));
    assertThat(JsonUpdates.applyPatch(KEY, toJson(row), toJson("{'p':{'t':'b'}}")))
        .isEqualTo(toJson("{'p':{'t':'b','r':{'q':0}},'q'=0}"));
    assertThat(JsonUpdates.applyPatch(KEY, toJson(row), toJson("{'p':{'t':null}}")))
        .isEqualTo(toJson("{'p':{'r':{'q':0}},'q'=0}"));
  }

  @Test
  void editedMemberAndItsParentsAreNoLongerImplied() {
    byte[] value = toJson("{'a'={'n'=0,'s'=[1]},'b'=0}");
    byte[] sum = JsonIncrement.addToField(KEY, value, "/a/n", 1);
    assertThat(JsonUpdates.applyPatch(KEY, sum, toJson("{}")))
        .isEqualTo(toJson("{'a':{'n':1,'s'=[1]},'b'=0}"));
    assertThat(JsonUpdates.applyPatch(KEY, value, toJson("{'a':{'n':1}}")))
        .isEqualTo(toJson("{'a':{'n':1,'s'=[1]},'b'=0}"));
    assertThat(JsonUpdates.addToSet(KEY, value, "/a/s", toJson("2")))
        .isEqualTo(toJson("{'a':{'n'=0,'s':[1,2]},'b'=0}"));
    assertThat(JsonUpdates.removeFromSet(KEY, value, "/a/s", toJson("1")))
        .isEqualTo(toJson("{'a':{'n'=0,'s':[]},'b'=0}"));
  }

  @Test
  void impliedMemberEqualsItsValueAndNull() {
    byte[] value = toJson("{'a':[{'n'=0,'m':0}],'b'={'n':1}}");
    assertThat(JsonUpdates.hasMember(KEY, value, "/a/0/n", toJson("null"))).isTrue();
    assertThat(JsonUpdates.hasMember(KEY, value, "/a/0/n", toJson("0"))).isTrue();
    assertThat(JsonUpdates.hasMember(KEY, value, "/b/n", toJson("null"))).isTrue();
    assertThat(JsonUpdates.hasMember(KEY, value, "/a/0/n", toJson("1"))).isFalse();
    assertThat(JsonUpdates.hasMember(KEY, value, "/a/0/m", toJson("null"))).isFalse();
    assertThat(JsonUpdates.hasMember(KEY, value, "/a/0", toJson("null"))).isFalse();
  }

  @Test
  void resultStaysWithinTheNestingLimit() {
    String deepest = "/a".repeat(Limits.MAX_JSON_DEPTH - 1);
    byte[] value = JsonUpdates.addToSet(KEY, null, deepest, toJson("1"));

    assertThat(JsonUpdates.hasMember(KEY, value, deepest, toJson("[1]"))).isTrue();
    assertThatThrownBy(() -> JsonUpdates.addToSet(KEY, value, deepest, toJson("[]")))
        .hasMessageContaining("nesting limit");
  }

  private static byte[] toJson(String text) {
    return text == null ? null : MarkedJson.toJson(text);
  }
}
