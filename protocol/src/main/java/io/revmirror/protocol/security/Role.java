package io.revmirror.protocol.security;

/** What a certificate allows. Each role includes the roles before it. */
public enum Role {
  /** Reads rows and indexes. */
  READER,
  /** Also commits. */
  WRITER,
  /** Also changes indexes and operates the cluster. */
  ADMIN,
  /** Also takes part in consensus and answers clients. */
  NODE;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }
}
