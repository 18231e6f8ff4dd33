package io.revmirror.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class CursorTest {
  @Test
  void refusesAChangeOfTheUnusedBits() {
    assertThat(Cursor.parse("AAAAAAAAAAAAAA==")).isEqualTo(Cursor.parse("AAAAAAAAAAAAAA"));
    assertThatIllegalArgumentException().isThrownBy(() -> Cursor.parse("AAAAAAAAAAAAAB"));
  }
}
