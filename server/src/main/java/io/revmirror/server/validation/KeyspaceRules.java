package io.revmirror.server.validation;

import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.protocol.ErrorCode;

/** Keeps the keyspaces of the catalog a valid {@link io.revmirror.engine.model.Scope}. */
final class KeyspaceRules {
  private KeyspaceRules() {}

  /** Returns the entry to store, or throws a {@link CommitException}. */
  static PrefixEntry deriveEntry(PrefixCatalog catalog, PrefixEntry requested) {
    byte[] prefix = requested.prefix();
    boolean exists = catalog.findEntry(PrefixEntry.Kind.KEYSPACE, prefix) != null;
    if (requested.status() == PrefixEntry.Status.DROPPED) {
      if (!exists) {
        throw new CommitException(
            ErrorCode.KEYSPACE_NOT_FOUND,
            "no keyspace has the prefix '" + Keys.toDisplayString(prefix) + "'");
      }
      return PrefixEntry.ofDropped(PrefixEntry.Kind.KEYSPACE, prefix);
    }
    if (!exists && catalog.getKeyspaces().getPrefixCount() >= Limits.MAX_KEYSPACE_COUNT) {
      throw new CommitException(
          ErrorCode.LIMIT_EXCEEDED,
          "cannot create keyspace '%s': the limit is %d keyspaces"
              .formatted(Keys.toDisplayString(prefix), Limits.MAX_KEYSPACE_COUNT));
    }
    PrefixEntry entry = PrefixEntry.ofKeyspace(prefix);
    try {
      var _ = catalog.withEntry(entry).getKeyspaces();
    } catch (IllegalArgumentException e) {
      throw new CommitException(ErrorCode.INVALID_KEY, String.valueOf(e.getMessage()));
    }
    return entry;
  }
}
