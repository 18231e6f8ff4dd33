package io.revmirror.engine.extract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the table, {@code '} stands for a double quote, and {@code =} for a marked colon. */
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
          {'a'=0}                              | {'a':0,'b':1e9999999999}
          {'a'=0}                              | {'a':0,'b\\/':1}
          """)
  void unchangedMembersOfACompactValueKeepTheirMarkers(String previous, String expected) {
    byte[] previousValue = toJson(previous);
    byte[] value = toJson(expected.replace('=', ':'));
    byte[] stored =
        MarkerTransfer.mayLackMarkers(previousValue, value)
            ? MarkerTransfer.restoreMarkers(previousValue, value)
            : value;
    assertThat(stored).asString(UTF_8).isEqualTo(new String(toJson(expected), UTF_8));
  }

  @Test
  void markersNeverMakeAValueExceedItsLimit() {
    byte[] value = toJson("{'a':0,'b':'" + "x".repeat(Limits.MAX_VALUE_BYTES - 14) + "'}");

    assertThat(MarkerTransfer.restoreMarkers(toJson("{'a'=0}"), value).length)
        .isEqualTo(Limits.MAX_VALUE_BYTES);
  }

  private static byte[] toJson(String text) {
    return text.replace('\'', '"').replace("=", "  :").getBytes(UTF_8);
  }
}
