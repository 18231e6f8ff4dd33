package io.revmirror.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdentityTest {
  @Test
  void limitsAccessToTheKeyPrefixes() {
    Identity writer = new Identity("job", Role.WRITER, List.of("a/", "c/"));
    assertThat(writer.canReadAll()).isFalse();
    assertThat(writer.canReadKey(Keys.fromString("c/1"))).isTrue();
    assertThat(writer.canReadKey(Keys.fromString("a"))).isFalse();
    assertThat(writer.canReadRange(KeyRange.ofPrefix(Keys.fromString("a/x")))).isTrue();
    assertThat(writer.canReadRange(new KeyRange(Keys.fromString("a/"), Keys.fromString("c/1"))))
        .isFalse();
    assertThat(writer.canReadRange(new KeyRange(Keys.fromString("c/"), null))).isFalse();
  }

  @Test
  void deniesWritesToAReader() {
    Identity reader = new Identity("report", Role.READER, List.of());
    assertThat(reader.canReadRange(KeyRange.ALL)).isTrue();
    assertThat(reader.hasRole(Role.WRITER)).isFalse();
  }
}
