package io.revmirror.engine.lease;

import java.util.Arrays;

/** Identifies one version of a row. */
public record RowVersionId(byte[] key, long modRevision) {
  @Override
  public boolean equals(Object other) {
    return other instanceof RowVersionId id
        && modRevision == id.modRevision
        && Arrays.equals(key, id.key);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(key) + Long.hashCode(modRevision);
  }
}
