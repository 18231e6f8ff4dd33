package io.revmirror.client.internal.commit;

import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.commit.Write;
import java.util.List;

/**
 * What one attempt read and wrote.
 *
 * @param readRevision 0 if it read nothing
 * @param byteCount its approximate encoded size
 */
public record CommitPayload(
    long readRevision,
    List<byte[]> readKeys,
    List<ReadRange> readRanges,
    boolean readsCatalog,
    boolean validatesOnlyRemovals,
    List<Guard> guards,
    List<Write> writes,
    int byteCount,
    RetryTiming timing,
    String reason) {}
