package io.revmirror.protocol.admin;

import io.revmirror.protocol.Message;
import java.util.List;

/**
 * The result of verifying one node at {@code revision}.
 *
 * @param problems empty if the replica is consistent
 */
public record VerifyReply(
    int nodeId, long revision, long rowCount, long digest, List<String> problems)
    implements Message {}
