package io.revmirror.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WritePathWarmUpTest {
  @Test
  void commitsMostRequestsAndFailsNone() throws Exception {
    try (Environment environment = SystemEnvironment.create(null)) {
      assertThat(WritePathWarmUp.start(environment, 500).get(1, TimeUnit.MINUTES))
          .isBetween(1000L, 2000L);
    }
  }
}
