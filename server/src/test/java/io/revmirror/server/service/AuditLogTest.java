package io.revmirror.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditLogTest {
  @Test
  void denialsAreEscapedAndLimitedForEachIdentity() {
    List<String> lines = new ArrayList<>();
    List<Runnable> windowEnds = new ArrayList<>();
    AuditLog log = new AuditLog(lines::add, windowEnds::add);
    Identity job = new Identity("job", Role.READER, List.of());
    for (int index = 0; index < 1000; index++) {
      log.logDenial(job, "host:1", "put");
    }
    log.logDenial(new Identity("a\nb", Role.WRITER, List.of()), "host:2", "compact");
    assertThat(windowEnds).hasSize(1);
    windowEnds.getFirst().run();
    log.logDenial(job, "host:1", "delete");

    assertThat(lines)
        .hasSize(AuditLog.MAX_DENIALS_PER_WINDOW + 3)
        .endsWith(
            "Denied a request of 'a\\x0ab' (WRITER) from host:2: compact",
            "Denied 990 more requests of 'job' in the last minute",
            "Denied a request of 'job' (READER) from host:1: delete");
  }
}
