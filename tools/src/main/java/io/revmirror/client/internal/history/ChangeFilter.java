package io.revmirror.client.internal.history;

import io.revmirror.client.history.model.ChangeSelection;
import io.revmirror.client.internal.Failures;
import io.revmirror.engine.batch.ChangeCursor;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.ErrorCode;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link ChangeSelection}. */
public final class ChangeFilter {
  private final long firstRevision;
  private final long lastRevision;
  private final byte[] keyPrefix;
  private final @Nullable String identity;
  private final @Nullable String reason;
  private final @Nullable Instant minTime;
  private final @Nullable Instant maxTime;

  public ChangeFilter(ChangeSelection selection) {
    firstRevision = selection.getFirstRevision().orElse(0);
    lastRevision = selection.getLastRevision().orElse(Long.MAX_VALUE);
    keyPrefix = selection.getKeyPrefix();
    identity = selection.getIdentity().orElse(null);
    reason = selection.getReason().orElse(null);
    minTime = selection.getMinTime().orElse(null);
    maxTime = selection.getMaxTime().orElse(null);
  }

  /** Throws if the answer depends on an origin that was not recorded. */
  public boolean matchesChange(ChangeCursor cursor) {
    boolean hasSelectedKey =
        cursor.isRowChange()
            ? cursor.hasKeyPrefix(keyPrefix)
            : cursor.isAbsentDeletion()
                && !cursor.copyKeyRange().intersectWith(KeyRange.ofPrefix(keyPrefix)).isEmpty();
    return hasSelectedKey && matchesCommit(cursor);
  }

  /** Like {@link #matchesChange}, for the current commit and any key. */
  public boolean matchesCommit(ChangeCursor cursor) {
    if (cursor.getRevision() < firstRevision || cursor.getRevision() > lastRevision) {
      return false;
    }
    if (identity == null && reason == null && minTime == null && maxTime == null) {
      return true;
    }
    CommitOrigin origin =
        cursor
            .getOrigin()
            .orElseThrow(
                () ->
                    Failures.fromCode(
                        ErrorCode.PRECONDITION_FAILED,
                        "revision %d has no recorded time, identity or reason, because the cluster had a 0.2.0 node; select later revisions"
                            .formatted(cursor.getRevision())));
    return (identity == null || identity.equals(origin.identity()))
        && (reason == null || reason.equals(origin.reason()))
        && (minTime == null || !origin.time().isBefore(minTime))
        && (maxTime == null || !origin.time().isAfter(maxTime));
  }
}
