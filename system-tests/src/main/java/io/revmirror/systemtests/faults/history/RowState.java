package io.revmirror.systemtests.faults.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/** A row as a client received it. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record RowState(
    String key, String value, long createRevision, long modRevision, long version) {
  /** Returns the form in which a deletion enters the checksum of a commit. */
  public static RowState ofTombstone(String key, long revision) {
    return new RowState(key, "", 0, revision, 0);
  }
}
