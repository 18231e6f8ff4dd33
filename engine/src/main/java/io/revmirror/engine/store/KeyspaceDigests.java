package io.revmirror.engine.store;

import io.revmirror.engine.model.Scope;
import java.util.OptionalLong;

/**
 * The digest of the rows of each tracked keyspace, at one revision.
 *
 * <p>It is a <em>base</em>, the digest when tracking began, plus the changes since. The writer only
 * sums the changes, so a new keyspace costs it no scan. The first reader that scans the keyspace in
 * any view derives the base for all views.
 *
 * @param bases shared by all revisions, one for each prefix of {@code keyspaces}
 * @param deltas never modified
 */
record KeyspaceDigests(Scope keyspaces, Base[] bases, long[] deltas) {
  static final KeyspaceDigests NONE = new KeyspaceDigests(Scope.NONE, new Base[0], new long[0]);

  /** Every thread that sets it computes the same value. */
  static final class Base {
    private volatile OptionalLong digest = OptionalLong.empty();
  }

  /** Returns empty if {@code prefix} is not tracked, or its base is unknown. */
  OptionalLong findRowDigest(byte[] prefix) {
    int index = keyspaces.indexOf(prefix);
    OptionalLong base = index == Scope.NOT_FOUND ? OptionalLong.empty() : bases[index].digest;
    return base.isEmpty() ? base : OptionalLong.of(base.getAsLong() + deltas[index]);
  }

  /** Takes the result of a scan at this revision. It has no effect on an untracked keyspace. */
  void recordRowDigest(byte[] prefix, long rowDigest) {
    int index = keyspaces.indexOf(prefix);
    if (index != Scope.NOT_FOUND) {
      bases[index].digest = OptionalLong.of(rowDigest - deltas[index]);
    }
  }
}
