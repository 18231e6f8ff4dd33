package io.revmirror.client.internal.transaction;

import io.revmirror.protocol.commit.ReadRange;
import java.util.List;

/** A transaction whose writes can be validated against a revision that it did not read. */
public interface WriteValidation {
  /** See {@link TransactionBuffer#validateWrittenKeys}. */
  void validateWrittenKeys(long committedRevision);

  /** See {@link TransactionBuffer#validateCatalogAndRanges}. */
  void validateCatalogAndRanges(List<ReadRange> ranges);
}
