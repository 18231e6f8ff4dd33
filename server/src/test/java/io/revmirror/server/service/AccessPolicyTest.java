package io.revmirror.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.stream.Subscribe;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccessPolicyTest {
  private boolean canSendRows = true;
  private final AccessPolicy policy =
      new AccessPolicy(
          new Identity("checker", Role.READER, List.of("a/")),
          () -> IndexCatalog.EMPTY,
          () -> canSendRows);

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

  @Test
  void replyNamesNoKeyWhileTheIdentityMayBeRevoked() {
    Conflict conflict = new Conflict(Keys.ROW_SPACE, Keys.fromString("a/secret"), 7, 9);
    Failure overload = new Failure(ErrorCode.OVERLOADED, "too many conflict on key a/secret");
    assertThat(policy.filterReply(conflict)).isSameAs(conflict);
    assertThat(policy.filterReply(overload)).isEqualTo(overload);

    canSendRows = false;

    assertThat(policy.filterReply(conflict))
        .usingRecursiveComparison()
        .isEqualTo(new Conflict(Keys.ROW_SPACE, new byte[0], 7, 9));
    assertThat(policy.filterReply(overload))
        .asString()
        .contains("OVERLOADED")
        .doesNotContain("secret");
  }

  private static Subscribe createSubscribe(Scope scope) {
    return new Subscribe(1, 0, Subscribe.Mode.WATCH, scope);
  }
}
