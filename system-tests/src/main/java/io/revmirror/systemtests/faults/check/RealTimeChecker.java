package io.revmirror.systemtests.faults.check;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.Outcome;
import io.revmirror.systemtests.faults.history.ReadMode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks the promises that relate the revision of a call to the calls that ended before it. */
final class RealTimeChecker {
  private static final long MAX_STALENESS_NANOS = SECONDS.toNanos(2);

  /** The modes that must include every commit saved before the call. */
  private static final Map<ReadMode, Promise> CURRENT_READ_PROMISES =
      Map.of(
          ReadMode.FRESH,
          Promise.P7_FRESH_READS,
          ReadMode.TRANSACTION,
          Promise.P11_CURRENT_TRANSACTIONS);

  private final History history;
  private final Verdict verdict;
  private final List<Event.Read> reads;
  private final List<Event.Call> calls;

  RealTimeChecker(History history, Verdict verdict) {
    this.history = history;
    this.verdict = verdict;
    reads = history.getEvents(Event.Read.class);
    calls = history.getEvents(Event.Call.class);
  }

  void checkTimes() {
    checkMonotonicReads();
    checkOwnCommits();
    checkFreshness();
    checkBarriers();
    checkTimeouts();
    history.getEvents(Event.QuorumLoss.class).forEach(this::checkQuorumLoss);
    history.getEvents(Event.IdlePeriod.class).forEach(this::checkIdlePeriod);
  }

  /** Groups by worker, without the start count, because P5 holds across restarts. */
  private void checkMonotonicReads() {
    Map<String, List<Event.Read>> readsByWorker =
        reads.stream().collect(Collectors.groupingBy(Event.Call::parseWorkerName));
    for (List<Event.Read> workerReads : readsByWorker.values()) {
      RevisionTimeline timeline = new RevisionTimeline(workerReads);
      for (Event.Read read : workerReads) {
        checkMinRevision(Promise.P5_MONOTONIC, read, timeline.getRevisionBefore(read.startNanos()));
      }
    }
  }

  private void checkOwnCommits() {
    Map<String, RevisionTimeline> commitsByProcess =
        calls.stream()
            .filter(call -> !(call instanceof Event.Read))
            .collect(
                Collectors.groupingBy(
                    Event.Call::process,
                    Collectors.collectingAndThen(Collectors.toList(), RevisionTimeline::new)));
    for (Event.Read read : reads) {
      RevisionTimeline commits = commitsByProcess.get(read.process());
      if (commits != null) {
        checkMinRevision(
            Promise.P6_OWN_COMMITS, read, commits.getRevisionBefore(read.startNanos()));
      }
    }
  }

  private void checkFreshness() {
    RevisionTimeline committed = new RevisionTimeline(calls);
    for (Event.Read read : reads) {
      verdict.addStatistic("reads: " + read.mode(), 1);
      Promise promise = CURRENT_READ_PROMISES.get(read.mode());
      if (promise != null) {
        checkMinRevision(promise, read, committed.getRevisionBefore(read.startNanos()));
      } else {
        checkMinRevision(
            Promise.P8_BOUNDED_STALENESS,
            read,
            committed.getRevisionBefore(read.validAtNanos() - MAX_STALENESS_NANOS));
      }
      checkMinRevision(Promise.P7_FRESH_READS, read, read.minRevision());
    }
    history.getEvents(Event.Backup.class).forEach(backup -> checkBackup(backup, committed));
    long highestRevision = committed.getRevisionBefore(Long.MAX_VALUE);
    verdict.recordCheck(
        Promise.P1_DURABLE,
        highestRevision <= history.getFinalRevision(),
        "the final revision is below one that a client received",
        highestRevision);
  }

  private void checkBarriers() {
    List<Event.Barrier> barriers = history.getEvents(Event.Barrier.class);
    for (Event.Barrier barrier : barriers) {
      boolean isSlow = barrier.endNanos() - barrier.startNanos() > MILLISECONDS.toNanos(200);
      verdict.addStatistic("barriers", 1);
      verdict.addStatistic("barriers over 200 ms", isSlow ? 1 : 0);
    }
    RevisionTimeline propagated = new RevisionTimeline(barriers);
    for (Event.Read read : reads) {
      if (read.mode() != ReadMode.STALE) {
        checkMinRevision(
            Promise.P10_REVOCATION_BARRIER, read, propagated.getRevisionBefore(read.startNanos()));
      }
    }
  }

  /**
   * Leaders accept commits in revision order, so an attempt was accepted after each one with a
   * lower revision was recorded. Its own timeout had started before it was recorded.
   */
  private void checkTimeouts() {
    List<Event.Attempt> commits =
        history.getEvents(Event.Attempt.class).stream()
            .filter(attempt -> history.getCommitRevision(attempt.receiptKey()) != 0)
            .sorted(
                Comparator.comparingLong(
                    attempt -> history.getCommitRevision(attempt.receiptKey())))
            .toList();
    long acceptedAfterNanos = Long.MIN_VALUE;
    for (Event.Attempt attempt : commits) {
      if (attempt.transactionId() != null) {
        verdict.recordCheck(
            Promise.P9_NO_QUEUEING,
            acceptedAfterNanos <= attempt.timeNanos() + Event.Attempt.TIMEOUT.toNanos(),
            "a leader accepted an attempt after its timeout",
            acceptedAfterNanos,
            attempt);
      }
      acceptedAfterNanos = Math.max(acceptedAfterNanos, attempt.timeNanos());
    }
  }

  private void checkBackup(Event.Backup backup, RevisionTimeline committed) {
    long minRevision = committed.getRevisionBefore(backup.startNanos());
    verdict.recordCheck(
        Promise.COMPLETE_BACKUPS,
        backup.revision() >= minRevision,
        "a backup lacks a commit that was saved before it began",
        minRevision,
        backup);
    verdict.recordCheck(
        Promise.COMPLETE_BACKUPS,
        backup.restoredRevision() > history.findLastRevisionBefore(backup),
        "a restored cluster reuses a revision of the old one",
        backup);
  }

  private void checkQuorumLoss(Event.QuorumLoss loss) {
    List<Event.LeaseRenewal> renewals =
        history.getEvents(Event.LeaseRenewal.class).stream()
            .filter(renewal -> renewal.startNanos() > loss.startNanos())
            .filter(renewal -> renewal.endNanos() < loss.endNanos())
            .toList();
    verdict.recordCheck(
        Promise.P16_LEASE,
        renewals.isEmpty(),
        "a lease was renewed without a majority",
        loss,
        renewals);
    for (Event.Call call : calls) {
      if (call.endNanos() >= loss.endNanos()) {
        continue;
      }
      if (call instanceof Event.Write write && write.startNanos() > loss.startNanos()) {
        verdict.addStatistic("transactions without a majority: " + write.outcome(), 1);
        verdict.recordCheck(
            Promise.P9_NO_QUEUEING,
            write.outcome() != Outcome.COMMITTED,
            "a write succeeded without a majority",
            write,
            loss);
      } else if (call instanceof Event.Barrier barrier && barrier.endNanos() > loss.startNanos()) {
        verdict.recordCheck(
            Promise.P10_REVOCATION_BARRIER,
            barrier.startNanos() <= loss.startNanos(),
            "a barrier succeeded without a majority",
            barrier,
            loss);
      } else if (call instanceof Event.Read read
          && CURRENT_READ_PROMISES.containsKey(read.mode())
          && read.endNanos() > loss.startNanos()) {
        verdict.recordCheck(
            requireNonNull(CURRENT_READ_PROMISES.get(read.mode())),
            read.startNanos() <= loss.startNanos(),
            "a fresh read or transaction succeeded without a majority",
            read,
            loss);
      }
    }
  }

  private void checkIdlePeriod(Event.IdlePeriod period) {
    List<Event.Failure> refusals =
        history.getEvents(Event.Failure.class).stream()
            .filter(failure -> failure.operation().equals(ReadMode.DEFAULT.name()))
            .filter(
                failure ->
                    failure.timeNanos() > period.startNanos()
                        && failure.timeNanos() < period.endNanos())
            .toList();
    verdict.recordCheck(
        Promise.P8_BOUNDED_STALENESS,
        refusals.isEmpty(),
        "a default read of an idle store was refused",
        period,
        refusals);
  }

  private void checkMinRevision(Promise promise, Event.Read read, long minRevision) {
    if (minRevision > 0) {
      verdict.recordCheck(
          promise,
          read.revision() >= minRevision,
          "a read is below its minimum revision",
          minRevision,
          read);
    }
  }
}
