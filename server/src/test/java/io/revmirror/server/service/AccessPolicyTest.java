package io.revmirror.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.stream.Subscribe;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccessPolicyTest {
  private final AccessPolicy policy =
      new AccessPolicy(
          new Identity("checker", Role.READER, List.of("a/")), () -> IndexCatalog.EMPTY);

  @Test
  void denialOfAStreamOfAllKeysAsksForKeyspaces() {
    assertThat(policy.checkRequest(createSubscribe(Scope.ALL)))
        .asString()
        .contains("PERMISSION_DENIED", "'checker'", "[a/]", "must name its keyspaces");
    assertThat(policy.checkRequest(createSubscribe(Scope.of("b/"))))
        .asString()
        .contains("PERMISSION_DENIED", "reaches outside the key prefixes [a/]");
    assertThat(policy.checkRequest(createSubscribe(Scope.of("a/")))).isNull();
  }

  private static Subscribe createSubscribe(Scope scope) {
    return new Subscribe(1, 0, Subscribe.Mode.WATCH, scope);
  }
}
