package io.revmirror.bench.check;

import org.jspecify.annotations.Nullable;

/**
 * One read with its result, or one write.
 *
 * @param id the row id, or the entry id for {@code FIND} and {@code COUNT}
 * @param argument the limit of a {@code FIND}, or the entry id of a {@code PUT}
 * @param result the value hash of a {@code GET} or {@code PUT}, the digest of the rows of a {@code
 *     FIND}, or the member count of a {@code COUNT}
 */
public record Operation(Kind kind, int id, int argument, long result) {
  /** The type of an operation. */
  public enum Kind {
    GET,
    FIND,
    COUNT,
    PUT,
    DELETE
  }

  public static Operation ofGet(int rowId, byte @Nullable [] value) {
    return new Operation(Kind.GET, rowId, 0, Digests.hashValue(value));
  }

  public static Operation ofFind(int entryId, int limit, long rowsDigest) {
    return new Operation(Kind.FIND, entryId, limit, rowsDigest);
  }

  public static Operation ofCount(int entryId, long memberCount) {
    return new Operation(Kind.COUNT, entryId, 0, memberCount);
  }

  public static Operation ofPut(int rowId, int entryId, byte[] value) {
    return new Operation(Kind.PUT, rowId, entryId, Digests.hashValue(value));
  }

  public static Operation ofDelete(int rowId) {
    return new Operation(Kind.DELETE, rowId, 0, Digests.ABSENT);
  }

  boolean isWrite() {
    return kind == Kind.PUT || kind == Kind.DELETE;
  }
}
