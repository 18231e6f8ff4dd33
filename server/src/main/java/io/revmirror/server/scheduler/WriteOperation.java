package io.revmirror.server.scheduler;

import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.CostLimitException;
import io.revmirror.server.validation.CostMeter;
import io.revmirror.server.validation.PendingState;
import io.revmirror.server.validation.WriteLockedException;
import java.util.function.Supplier;

/**
 * An operation that may commit changes. {@link #execute} evaluates and decides it on the core loop.
 * If that throws a {@link CostLimitException} or {@link WriteLockedException}, it must be safe to
 * run again.
 */
public interface WriteOperation extends Operation {
  long getClientId();

  /** Returns the {@linkplain CostMeter cost} that is known in advance. */
  long getEstimatedNanos();

  /** Returns the recent median latency of its client's commits, or 0 if that is unknown. */
  default long getClientLatencyNanos() {
    return 0;
  }

  default boolean isExpensive() {
    return getEstimatedNanos() > CostMeter.MAX_INLINE_NANOS;
  }

  /** Returns whether the operation must be refused, because its caller may have abandoned it. */
  default boolean isExpired(long nowNanos) {
    return false;
  }

  /** Runs on the core loop, in the step that takes the snapshot for a worker's evaluation. */
  default void prepareEvaluation() {}

  /** Returns what the operation would change in {@code state}. It may run on any thread. */
  ChangeSet evaluate(PendingState state);

  /**
   * Commits or rejects the operation, on the core loop.
   *
   * @param changes returns the result of a current evaluation, or throws its exception
   */
  void decide(Supplier<ChangeSet> changes);

  /** Returns whether the last evaluation holds after {@code revision}, given that its reads do. */
  default boolean canFollowRevision(long revision) {
    return true;
  }
}
