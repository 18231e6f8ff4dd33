package io.revmirror.server.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AssertedFormatsTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      textBlock =
          """
          uri | http://depot.example:port/ | false
          uri | http://ann:x@depot.example:/a%2F;b?c=/?#/? | true
          uri | http://a@b@depot.example | false
          uri | http://[2001:db8::1.2.3.4]:80 | true
          uri | http://[fe80::1%25eth0] | false
          uri | http://[v1.a:b]/ | true
          uri | http://[::1]x | false
          uri | http://depot.example/?a[]=1 | false
          uri | http://depot.example/%4 | false
          uri | http://depot.example/#a#b | false
          uri | urn: | true
          uri | /a | false
          uri-reference | a/b:c | true
          uri-reference | a_b:c | false
          uri-reference | :a | false
          uri-reference | ///a | true
          uri-reference | //a:b | false
          hostname | r3--depot.0.example | true
          hostname | depot.example. | false
          hostname | depot-.example | false
          hostname | XN--mnchen-3YA.example | true
          hostname | xn--strae-oqa.example | true
          hostname | xn--a.example | false
          hostname | xn--abc-.example | false
          hostname | xn--ls8h.example | false
          hostname | xn--a-0hc.example | false
          email | ann@[ipv6:::1] | true
          email | ann@[IPv6:1:2:3:4:5:6:7::] | false
          email | ann@[10.0.0.1] | true
          email | ann@depot.example. | false
          email | ann@xn--a.example | false
          ipv4 | 10.0.0.255 | true
          ipv4 | 10.0.0.01 | false
          ipv4 | 10.0.0.1\\n | false
          ipv6 | 1:2:3:4:5:6:7:: | true
          ipv6 | 1:2:3:4:5:6:1.2.3.4 | true
          ipv6 | 1:2:3:4:5:6:7::8 | false
          ipv6 | 1::2::3 | false
          ipv6 | :::1 | false
          ipv6 | 1.2.3.4 | false
          ipv6 | 1.2.3.4:: | false
          ipv6 | fe80::1%eth0 | false
          uuid | 0123abcd-0000-F000-f000-0123456789ab | true
          uuid | 0123abcd-0000-4000-8000-0123456789ab\\n | false
          """)
  void valueFollowsItsRfc(String format, String text, boolean expected) {
    assertThat(isValid(format, text)).isEqualTo(expected);
  }

  @Test
  void hostnameHasAtMost253Characters() {
    String labels = ("a".repeat(63) + ".").repeat(3);

    assertThat(isValid("hostname", labels + "a".repeat(61))).isTrue();
    assertThat(isValid("hostname", labels + "a".repeat(62))).isFalse();
    assertThat(isValid("email", "a@" + labels + "a".repeat(62))).isFalse();
  }

  @Test
  void longestUriNeedsNeitherBacktrackingNorRecursion() {
    assertThat(isValid("uri", "a://" + "b:".repeat(250_000) + "@c" + "/%20".repeat(100_000)))
        .isTrue();
    assertThat(isValid("uri", "a://" + "b:".repeat(500_000))).isFalse();
    assertThat(isValid("uri", "a://[" + "1:".repeat(500_000) + "]")).isFalse();
  }

  private static boolean isValid(String format, String text) {
    return CompiledSchema.compileDocument("{\"format\":\"" + format + "\"}")
            .checkValue(('"' + text + '"').getBytes(UTF_8), Long.MAX_VALUE)
            .violation()
        == null;
  }
}
