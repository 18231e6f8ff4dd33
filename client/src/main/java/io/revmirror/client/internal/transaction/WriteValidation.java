package io.revmirror.client.internal.transaction;

/** A transaction whose writes can be validated against a revision that it did not read. */
public interface WriteValidation {
  /** See {@link TransactionBuffer#validateWrittenKeys}. */
  void validateWrittenKeys(long committedRevision);
}
