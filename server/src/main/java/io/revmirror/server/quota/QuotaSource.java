package io.revmirror.server.quota;

import java.io.IOException;

/** Provides a node's quotas, which can change while it runs. */
@FunctionalInterface
public interface QuotaSource {
  QuotaSource UNLIMITED = _ -> Quotas.UNLIMITED;

  /** Returns the quotas of a node whose engine holds {@code reservedMemoryBytes}. May block. */
  Quotas measureQuotas(long reservedMemoryBytes) throws IOException;
}
