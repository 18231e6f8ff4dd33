package io.revmirror.engine.extract;

import static io.revmirror.engine.extract.MarkedJson.toJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.Limits;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The table holds {@link MarkedJson}. */
class MarkerTransferTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'n':1,'s':[{'u':1,'a'=true}]}         | {'n':2,'s':[{'u':1,'a'=true}]}
          {'s':[{'u':1,'a'=true,'b'=0}]}         | {'s':[{'u':2,'a'=true,'b':1}]}
          {'s':[{'u':1,'a'=true},{'u':2,'a':true}]} | {'s':[{'u':2,'a':true},{'u':1,'a'=true}]}
          {'s':[{'u':1,'a'=true}]}               | {'s':[{'u':1,'a'=true},{'u':2,'a':true}]}
          {'s':[{'u':1,'a'=true},{'u':2,'a':true}]} | {'s':[{'u':3,'a':true}]}
          {'p':{'a'=true},'q':{'a':true}}        | {'p':{'a'=true,'é':'x y'},'q':{'a':true}}
          {'a'={'b':[1]},'c':null}               | {'a'={'b':[1]},'c':null,'d':1}
          {'a'=true}                             | {'a': true}
          {'s':[{'a'=true},{'a'=true}]}          | {'s':[{'a'=true},{'a'=true,'u':1}]}
          {'a'=true}                             | text
          x'=true                                | {'a':true}
          [{'t':1,'a'=true},{'t':2,'a'=false}] | [{'t':2,'a':true}]
          [{'t'~'x','u':1,'a'=true}]           | [{'t'~'x','u':2,'a'=true}]
          [{'t'~'x','u':1,'a'=true}]           | [{'t':'y','u':1,'a':true}]
          [{'t'~'x','p':{'a'=true}}]           | [{'t':'y','p':{'a':true}}]
          [{'t'~'x','a'=true},{'t'~'y','a'=false}] | [{'t'~'y','a':true},{'t'~'x','a'=true,'u':1}]
          [['x',{'a'=true}]]                   | [['y',{'a':true}]]
          {'a'=0}                              | {'a'=0,'b':1e9999999999}
          {'a'=0}                              | {'a'=0,'b\\/':1}
          """)
  void unchangedMembersOfACompactValueKeepTheirMarkers(String previous, String expected) {
    byte[] previousValue = toJson(previous);
    byte[] value = toJson(expected.replace('=', ':').replace('~', ':'));
    byte[] stored =
        MarkerTransfer.mayLackMarkers(previousValue, value)
            ? MarkerTransfer.restoreMarkers(previousValue, value)
            : value;
    assertThat(stored).asString(UTF_8).isEqualTo(new String(toJson(expected), UTF_8));
  }

  @Test
  @Timeout(20)
  void manyObjectsAndManyMarkersTakeLinearTime() {
    String members =
        IntStream.range(0, 30_000).mapToObj("'m%d'  :0"::formatted).collect(joining(","));
    byte[] previous = toJson("[{'a'=0," + members + "}," + "{'a'  :0},".repeat(40_000) + "0]");
    byte[] value = toJson("[" + "{'a':0,'b':1},".repeat(60_000) + "0]");

    assertThat(MarkerTransfer.restoreMarkers(previous, value).length)
        .isEqualTo(value.length + 2 * 60_000);
  }

  @Test
  void markersNeverMakeAValueExceedItsLimit() {
    byte[] value = toJson("{'a':0,'b':'" + "x".repeat(Limits.MAX_VALUE_BYTES - 14) + "'}");

    assertThat(MarkerTransfer.restoreMarkers(toJson("{'a'=0}"), value).length)
        .isEqualTo(Limits.MAX_VALUE_BYTES);
  }
}
