package io.revmirror.engine.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.codec.MalformedDataException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScopeTest {
  private static final Scope SCOPE = Scope.of("c/d/", "a/", "a0", "a/");

  @ParameterizedTest
  @CsvSource({"a/,0", "a/x,0", "a0,1", "c/d/e,2", "a,-1", "a1,-1", "c/,-1", "c/d,-1", "'',-1"})
  void findsThePrefixOfAKey(String key, int expectedIndex) {
    assertThat(SCOPE.findPrefixOf(Keys.fromString(key))).isEqualTo(expectedIndex);
    assertThat(Scope.ALL.containsKey(Keys.fromString(key))).isTrue();
    assertThat(Scope.NONE.containsKey(Keys.fromString(key))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"a/,a0,true", "a/1,a/2,true", "x,x,true", "a/,a1,false", "a,a/1,false", "a/,,false"})
  void containsOnlyRangesInsideOnePrefix(String from, String toExclusive, boolean isContained) {
    KeyRange range =
        new KeyRange(
            Keys.fromString(from), toExclusive == null ? null : Keys.fromString(toExclusive));

    assertThat(SCOPE.containsRange(range)).isEqualTo(isContained);
  }

  @Test
  void refusesInvalidPrefixes() {
    assertThatThrownBy(() -> Scope.of("a/b", "a/", "a/c")).hasMessageContaining("overlap");
    assertThatThrownBy(() -> Scope.of("")).hasMessageContaining("0 bytes");
    assertThatThrownBy(() -> Scope.of("x".repeat(257))).hasMessageContaining("257 bytes");
    String[] tooMany = IntStream.range(0, 1025).mapToObj(n -> n + "/").toArray(String[]::new);
    assertThatThrownBy(() -> Scope.of(tooMany)).hasMessageContaining("limit of 1024");
  }

  @Test
  void decodesWhatItEncodesAndRefusesAnOverlap() {
    for (Scope scope : List.of(SCOPE, Scope.ALL, Scope.NONE)) {
      ByteWriter writer = new ByteWriter();
      scope.writeTo(writer);
      assertThat(Scope.readFrom(new ByteReader(writer.toByteArray()))).isEqualTo(scope);
    }
    assertThatThrownBy(() -> Scope.readFrom(new ByteReader(new byte[] {2, 0, 1, 'a'})))
        .isInstanceOf(MalformedDataException.class);
  }
}
