package io.revmirror.client.admin;

import io.revmirror.protocol.admin.RecoveryPlan;
import java.util.List;

/**
 * What a recovery has done, or would do.
 *
 * @param tailKeys the keys that the unconfirmed tail put or deleted, in ascending order. Those that
 *     have a row get a new revision.
 */
public record RecoveryReport(RecoveryPlan plan, List<byte[]> tailKeys) {}
