package io.revmirror.systemtests.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history file.
 *
 * <p>Times are {@link System#nanoTime()}, which all processes of one Linux machine share. A start
 * time is taken before a call and an end time after it, so a delay can only weaken a check. A
 * process is named {@code WORKER.START_COUNT}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Event {
  /** A call that told a process that {@code revision} is committed; 0 if it told nothing. */
  sealed interface Call extends Event {
    String process();

    long endNanos();

    long revision();

    /** Returns the name of the process without its start count. */
    default String parseWorkerName() {
      return process().substring(0, process().indexOf('.'));
    }
  }

  /**
   * A commit request, recorded before it is sent.
   *
   * @param receiptKey a key among {@code writes} that nothing else ever writes, so the final state
   *     shows whether, how often and at which revision the attempt took effect
   * @param transactionId null for bulk and etcd writes, which cannot be resolved
   * @param reads must not have changed between {@code readRevision} and the commit
   * @param comparisons must have the same result just before the commit
   */
  record Attempt(
      String process,
      long timeNanos,
      String receiptKey,
      @Nullable String transactionId,
      long readRevision,
      List<Observation> reads,
      List<Observation> comparisons,
      List<CountGuard> countGuards,
      List<OwnerGuard> ownerGuards,
      List<Mutation> writes)
      implements Event {
    /**
     * The timeout of each transaction with an id. Shorter than the longest outage, so that some
     * outcomes are reported as unknown, and some requests arrive after it.
     */
    public static final Duration TIMEOUT = Duration.ofSeconds(3);
  }

  /** The end of a transaction; {@code outcome} applies to the last of {@code receiptKeys}. */
  record Write(
      String process,
      long startNanos,
      long endNanos,
      Outcome outcome,
      long revision,
      List<String> receiptKeys)
      implements Call {}

  /**
   * The end of a bulk job, which reported {@code savedKeys} as saved.
   *
   * @param refusedKeys its other keys, or none if it had unresolved commits
   */
  record BulkWrite(
      String process,
      long endNanos,
      long revision,
      List<String> savedKeys,
      List<String> refusedKeys)
      implements Call {}

  /** An answer of {@code resolveCommit}; {@code UNKNOWN} stands for {@code OUTCOME_EXPIRED}. */
  record Resolution(
      String process, long endNanos, String receiptKey, Outcome outcome, long revision)
      implements Call {}

  /** A successful read, whose staleness bound counts from {@code validAtNanos}. */
  record Read(
      String process,
      ReadMode mode,
      long startNanos,
      long validAtNanos,
      long endNanos,
      long minRevision,
      long revision,
      List<Observation> observations)
      implements Call {}

  /** A successful {@code waitForPropagation}. */
  record Barrier(String process, long startNanos, long endNanos, long revision) implements Call {}

  /** The chained checksum of what a listener received after one revision and up to another. */
  record Notifications(String process, long afterRevision, long lastRevision, long checksum)
      implements Event {}

  /** Like {@link Notifications}, for a change feed. The checksum includes the previous rows. */
  record FeedCommits(String process, long afterRevision, long lastRevision, long checksum)
      implements Event {}

  /**
   * A backup at {@code revision}, and what a new cluster that was restored from it contained.
   *
   * @param restoredRevision the revision of the new cluster
   */
  record Backup(
      String process,
      long startNanos,
      long endNanos,
      long revision,
      long restoredRevision,
      List<Observation> observations)
      implements Call {}

  /**
   * The answer of a restored cluster to a feed that resumed after a position of the original one.
   *
   * @param answer an error code, or {@code ACCEPTED}
   */
  record RestoredFeed(String position, String answer) implements Event {}

  /**
   * The answer to a request that the caller's certificate does not allow. Its writes belong to no
   * attempt, so a write that took effect also makes the store differ from the model.
   */
  record ForbiddenRequest(String description, boolean wasDenied) implements Event {}

  /**
   * A recovery that lost nothing, with the tail after {@code committedRevision}.
   *
   * @param firstRevisionsByKey the first commit of the tail that wrote each key, which a renumbered
   *     receipt no longer shows
   * @param renumberedKeys the keys of each commit that renumbered the tail, by its revision
   */
  record Recovery(
      long committedRevision,
      long lastRevision,
      long skippedToRevision,
      Map<String, Long> firstRevisionsByKey,
      SortedMap<Long, List<String>> renumberedKeys)
      implements Event {
    public boolean isInTail(long revision) {
      return revision > committedRevision && revision <= lastRevision;
    }

    /** The nth commit of the tail becomes the nth after the skip. */
    public long renumberRevision(long revision) {
      return isInTail(revision) ? skippedToRevision + revision - committedRevision : revision;
    }
  }

  /** The keyspaces of a process's mirror; a full one has the empty prefix. */
  record Scope(String process, List<String> keyspaces) implements Event {}

  /** The {@code numbers} of some rows, at a revision at which a schema limited them. */
  record SchemaObservation(long revision, int maximum, List<Integer> numbers) implements Event {
    public boolean satisfiesSchema() {
      return numbers.stream().allMatch(number -> number <= maximum);
    }
  }

  /**
   * A row of an expiring index was found absent.
   *
   * @param expiryMillis the time of its last saved write
   * @param clockMillis no earlier than any time that a majority's wall clocks had shown by then
   */
  record ExpiryObservation(String key, long expiryMillis, long clockMillis) implements Event {
    public boolean wasDue() {
      return expiryMillis <= clockMillis;
    }
  }

  /**
   * The state of an etcd lease or its key, as a call that ended at {@code endNanos} found it.
   *
   * @param deadlineNanos the start of its last acknowledged grant or renewal, plus its time to live
   */
  record LeaseObservation(long leaseId, boolean isPresent, long deadlineNanos, long endNanos)
      implements Event {}

  /** An acknowledged renewal of an etcd lease. */
  record LeaseRenewal(long leaseId, long startNanos, long endNanos) implements Event {}

  /** The start of a fault. */
  record FaultStart(long timeNanos) implements Event {}

  /** A call that failed with a documented error {@code code}. */
  record Failure(String process, String operation, long timeNanos, String code) implements Event {}

  /** An undocumented exception, a crash, a digest mismatch or a loss of progress. */
  record Defect(String process, String description) implements Event {}

  /** An interval throughout which no verified majority of nodes could communicate. */
  record QuorumLoss(long startNanos, long endNanos) implements Event {}

  /** An interval without faults or writes. */
  record IdlePeriod(long startNanos, long endNanos) implements Event {}

  /** A part of the store's content, read after all writes have ended. */
  record FinalRows(long revision, List<RowState> rows) implements Event {}
}
