package io.revmirror.server.validation;

import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Write;

/** Turns a client's {@link Write.PutPrefixEntry} into a change of the prefix catalog. */
final class PrefixEntryRules {
  private PrefixEntryRules() {}

  /** Throws a {@link CommitException} if {@code requested} is refused. */
  static CatalogChange createChange(PendingState pending, PrefixEntry requested) {
    if (requested.prefix().length > Limits.MAX_KEY_BYTES) {
      throw new CommitException(
          ErrorCode.KEY_TOO_LARGE,
          "the prefix has %d bytes, limit %d"
              .formatted(requested.prefix().length, Limits.MAX_KEY_BYTES));
    }
    PrefixEntry stored =
        switch (requested.kind()) {
          case KEYSPACE -> KeyspaceRules.deriveEntry(pending.getCatalog().prefixes(), requested);
          case SCHEMA -> SchemaRules.resolveRequest(pending, requested);
        };
    return CatalogChange.ofPrefixEntry(pending.getCatalog().prefixes(), stored);
  }
}
