package io.revmirror.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndpointTest {
  @Test
  void parsesNamesAndAddresses() {
    assertThat(Endpoint.parseList("store-1:80, 127.0.0.1,[::1]:9"))
        .map(Endpoint::toString)
        .containsExactly("store-1:80", "127.0.0.1:7400", "[::1]:9");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a:", ":1", "a:65536", "a:-1", "http://a:1", "a:1,", "::1"})
  void rejectsMalformedText(String text) {
    assertThatThrownBy(() -> Endpoint.parseList(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("endpoint");
  }
}
