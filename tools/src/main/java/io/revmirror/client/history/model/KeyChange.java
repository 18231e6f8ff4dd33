package io.revmirror.client.history.model;

import io.revmirror.engine.model.CommitOrigin;
import java.util.Arrays;
import java.util.Optional;

/**
 * One put or delete of a key.
 *
 * @param origin empty if the commit predates version 0.3.0
 * @param value empty for a deletion
 * @param deletesAbsentKey whether it is a deletion, of the key or of a prefix, that found no row
 */
public record KeyChange(
    long revision,
    Optional<CommitOrigin> origin,
    Optional<byte[]> value,
    boolean deletesAbsentKey) {
  @Override
  public boolean equals(Object other) {
    return other instanceof KeyChange change
        && revision == change.revision
        && deletesAbsentKey == change.deletesAbsentKey
        && origin.equals(change.origin)
        && Arrays.equals(value.orElse(null), change.value.orElse(null));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(revision);
  }
}
