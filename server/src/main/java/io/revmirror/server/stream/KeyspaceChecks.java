package io.revmirror.server.stream;

import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import org.jspecify.annotations.Nullable;

/** The refusals of a scope that this node cannot serve. */
public final class KeyspaceChecks {
  private KeyspaceChecks() {}

  /** Returns null if each prefix of {@code scope} is one of {@code keyspaces}. */
  static @Nullable Failure checkDeclared(Scope scope, Scope keyspaces) {
    for (byte[] prefix : scope.getPrefixes()) {
      if (keyspaces.indexOf(prefix) == Scope.NOT_FOUND) {
        return new Failure(
            ErrorCode.KEYSPACE_NOT_FOUND,
            "no keyspace has the prefix '%s'; see `revmirror keyspace list`"
                .formatted(Keys.toDisplayString(prefix)));
      }
    }
    return null;
  }

  /** Returns why a node with {@code keyspaces} has no digest of {@code scope}. */
  public static Failure explainMissingDigest(Scope scope, Scope keyspaces) {
    Failure failure = checkDeclared(scope, keyspaces);
    return failure != null
        ? failure
        : new Failure(ErrorCode.NOT_READY, "this node is still preparing a keyspace of " + scope);
  }
}
