package io.revmirror.server.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.lease.RowVersionId;
import io.revmirror.engine.model.CommitOrigin;
import io.revmirror.engine.model.Lease;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.retrylock.LockWait;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.validation.CommitDraft;
import io.revmirror.server.validation.CommitException;
import io.revmirror.server.validation.LeaseDraft;
import io.revmirror.server.validation.PendingLeases;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Grants, renews and ends the etcd leases, for one leader. Confined to the core loop.
 *
 * <p>Safety (P16): renewals are not replicated, so each leader starts every lease with its whole
 * time to live, on its own monotonic clock. A caller acknowledges a renewal only once a majority
 * has confirmed this leader after it, so any later leader starts later. An expiry checks its
 * deadline in the step that accepts it, so an earlier renewal always wins.
 */
public final class LeaseManager implements BackgroundJob {
  private static final int MAX_RUNNING_EXPIRY_COUNT = 256;
  private static final long MIN_RETRY_DELAY_MILLIS = 250;
  private static final long MAX_RETRY_DELAY_MILLIS = 5000;

  /** A lease whose rows cost the expiry budget no more than this never waits for it. */
  private static final int MAX_SMALL_LEASE_BYTES = 64 << 10;

  /** Bounds the time for which one search for a small lease occupies the core loop. */
  private static final int MAX_SKIPPED_LEASE_COUNT = 1024;

  /** The delay after a failed expiry, as a multiple of its duration. */
  private static final int RETRY_DELAY_FACTOR = 9;

  /** {@link CommitPipeline#submitProcedure}. */
  @FunctionalInterface
  interface Submitter {
    CompletableFuture<ProcedureResult<Boolean>> submitProcedure(
        long clientId, int requestBytes, Procedure<Boolean> procedure);
  }

  /**
   * Who asks for a change.
   *
   * @param admissionCheck see {@link Procedure#checkAdmission}
   * @param remainingNanos see {@link Procedure#getRemainingNanos}
   */
  public record LeaseCaller(
      long clientId,
      long scopeId,
      CommitAuthor author,
      Runnable admissionCheck,
      LongSupplier remainingNanos) {
    /** Creates a caller without a deadline. */
    public LeaseCaller(long clientId, long scopeId, CommitAuthor author, Runnable admissionCheck) {
      this(clientId, scopeId, author, admissionCheck, () -> Procedure.TIMEOUT_NANOS);
    }
  }

  /** {@code revision} has the grant of {@code lease}. */
  public record LeaseStatus(@Nullable Lease lease, long remainingSeconds, long revision) {}

  /**
   * Its times count from the start of this leader.
   *
   * @param expiryMillis when the expiry starts: at the deadline, or later after it has failed
   */
  private record Timer(Lease lease, long deadlineMillis, long expiryMillis) {}

  private final ReplicatedState state;
  private final PendingLeases pending;
  private final Submitter submitter;
  private final LongSupplier nanoClock;
  private final long startNanos;

  /** One for each lease whose grant has been applied. */
  private final Map<Long, Timer> timersByLeaseId = new HashMap<>();

  /** The timers whose expiry is neither running nor throttled. */
  private final NavigableSet<Timer> waitingTimers =
      new TreeSet<>(
          Comparator.comparingLong(Timer::expiryMillis)
              .thenComparingLong(timer -> timer.lease().id()));

  /** The due timers of large leases, moved from {@link #waitingTimers} to wait for the budget. */
  private final NavigableSet<Timer> throttledTimers = new TreeSet<>(waitingTimers.comparator());

  /** Why the last expiry failed, for each lease that is still due. */
  private final Map<Long, String> failuresByLeaseId = new HashMap<>();

  private final DeletionBudget expiryBudget;

  /** The steps of running expiries that wait for {@link #expiryBudget}. */
  private final Queue<CompletableFuture<@Nullable Void>> budgetWaiters = new ArrayDeque<>();

  private int runningExpiryCount;

  LeaseManager(
      ReplicatedState state, PendingLeases pending, Submitter submitter, LongSupplier nanoClock) {
    this.state = state;
    this.pending = pending;
    this.submitter = submitter;
    this.nanoClock = nanoClock;
    expiryBudget = new DeletionBudget(nanoClock);
    startNanos = nanoClock.getAsLong();
    state.getLeases().listLeases().forEach(this::startTimer);
  }

  /** The future gives the revision of the grant. */
  public CompletableFuture<Long> grantLease(LeaseCaller caller, Lease lease) {
    return submitChange(
            caller,
            leases -> {
              leases.grantLease(lease);
              return true;
            })
        .thenApply(
            result -> {
              startTimer(lease);
              return result.revision();
            });
  }

  /**
   * Deletes the keys of a lease, and then the lease. The future gives the last revision of that.
   */
  public CompletableFuture<Long> revokeLease(LeaseCaller caller, long leaseId) {
    Lease lease = pending.findLease(leaseId);
    if (lease == null) {
      // The answer waits for the commit that has dropped it, and for a majority.
      return submitChange(caller, _ -> true)
          .thenCompose(_ -> CompletableFuture.failedFuture(LeaseDraft.createNotFound()));
    }
    LeaseDraft.requireAccess(lease, caller.scopeId());
    return runRevocation(lease, change -> submitChange(caller, change));
  }

  /** Restarts the time to live of an active lease. The result has no lease for any other. */
  public LeaseStatus renewLease(long leaseId, long scopeId) {
    Lease lease = findLease(leaseId, scopeId).lease();
    // An accepted revocation can no longer be withdrawn.
    if (lease == null || lease.isEnding() || !lease.equals(pending.findLease(leaseId))) {
      return new LeaseStatus(null, 0, state.getAppliedRevision());
    }
    startTimer(lease);
    return new LeaseStatus(lease, lease.ttlSeconds(), state.getAppliedRevision());
  }

  /** Returns the applied lease, if there is one. */
  public LeaseStatus findLease(long leaseId, long scopeId) {
    Lease lease = state.getLeases().findLease(leaseId);
    Timer timer = timersByLeaseId.get(leaseId);
    if (lease == null || timer == null) {
      return new LeaseStatus(null, 0, state.getAppliedRevision());
    }
    LeaseDraft.requireAccess(lease, scopeId);
    long remainingMillis =
        lease.isEnding() ? 0 : Math.max(0, timer.deadlineMillis() - getElapsedMillis());
    return new LeaseStatus(
        lease, MILLISECONDS.toSeconds(remainingMillis), state.getAppliedRevision());
  }

  @Override
  public Optional<String> describeStall() {
    return failuresByLeaseId.values().stream()
        .findFirst()
        .map(cause -> "cannot end %d due leases: %s".formatted(failuresByLeaseId.size(), cause));
  }

  DeletionBudget getExpiryBudget() {
    return expiryBudget;
  }

  /** Starts to end the leases that are due, as the client {@code clientId} of the scheduler. */
  void startExpiries(long clientId) {
    if (!budgetWaiters.isEmpty() && !expiryBudget.isExhausted()) {
      budgetWaiters.remove().complete(null);
    }
    List<Timer> dueTimers = new ArrayList<>();
    // An expiry that waits for the budget does not count, so that it blocks no small lease.
    while (runningExpiryCount - budgetWaiters.size() < MAX_RUNNING_EXPIRY_COUNT) {
      Timer timer = pollStartableTimer();
      if (timer == null) {
        break;
      }
      dueTimers.add(timer);
      runningExpiryCount++;
    }
    dueTimers.forEach(timer -> runExpiry(clientId, timer));
  }

  /** Removes a due timer whose expiry may start. Throttled ones go last, as they are large. */
  private @Nullable Timer pollStartableTimer() {
    int skippedCount = 0;
    while (!waitingTimers.isEmpty() && isDue(waitingTimers.first())) {
      Timer timer = waitingTimers.removeFirst();
      if (!expiryBudget.isEnabled() || isSmallLease(timer.lease())) {
        return timer;
      }
      throttledTimers.add(timer);
      if (++skippedCount == MAX_SKIPPED_LEASE_COUNT) {
        return null;
      }
    }
    return expiryBudget.isExhausted() ? null : throttledTimers.pollFirst();
  }

  private boolean isSmallLease(Lease lease) {
    return state.getEngine().readView(view -> isSmallLease(lease, view));
  }

  /** Stops reading rows once they exceed {@link #MAX_SMALL_LEASE_BYTES}. */
  private boolean isSmallLease(Lease lease, EngineView view) {
    long byteCount = 0;
    for (RowVersionId version : state.getLeases().getVersions(lease.id())) {
      byte[] value = view.getValue(version.key());
      byteCount +=
          DeletionBudget.ROW_OVERHEAD_BYTES
              + version.key().length
              + (value == null ? 0 : value.length);
      if (byteCount > MAX_SMALL_LEASE_BYTES) {
        return false;
      }
    }
    return true;
  }

  private void runExpiry(long clientId, Timer timer) {
    long leaseId = timer.lease().id();
    long startMillis = getElapsedMillis();
    Runnable renewalCheck =
        () -> {
          if (!timer.equals(timersByLeaseId.get(leaseId))) {
            throw new CommitException(ErrorCode.PRECONDITION_FAILED, "the lease has been renewed");
          }
        };
    CommitAuthor author = CommitAuthor.STORE.withReason(CommitOrigin.describeLeaseExpiry(leaseId));
    long lockDeadlineNanos = nanoClock.getAsLong() + LockWait.MAX_ESCALATED_EXPIRY_WAIT_NANOS;
    LeaseCaller caller =
        new LeaseCaller(
            clientId,
            Lease.UNRESTRICTED_SCOPE_ID,
            author,
            renewalCheck,
            () -> lockDeadlineNanos - nanoClock.getAsLong());
    var _ =
        runRevocation(timer.lease(), change -> submitExpiryStep(caller, timer.lease(), change))
            .whenComplete(
                (_, error) -> {
                  runningExpiryCount--;
                  if (error == null) {
                    startExpiries(clientId);
                  } else {
                    scheduleRetry(timer.lease(), startMillis, error);
                  }
                });
  }

  /** Charges the step to the budget. Its result waits for the budget if large rows remain. */
  private CompletableFuture<ProcedureResult<Boolean>> submitExpiryStep(
      LeaseCaller caller, Lease lease, Predicate<LeaseDraft> change) {
    AtomicReference<LeaseDraft> evaluatedDraft = new AtomicReference<>();
    return submitChange(
            caller,
            draft -> {
              evaluatedDraft.set(draft);
              return change.test(draft);
            })
        .thenCompose(
            step -> {
              LeaseDraft draft = requireNonNull(evaluatedDraft.get());
              expiryBudget.chargeRows(draft.getRevokedRowCount(), draft.getRevokedBytes());
              if (step.value() || !expiryBudget.isExhausted() || isSmallLease(lease)) {
                return CompletableFuture.completedFuture(step);
              }
              CompletableFuture<@Nullable Void> refill = new CompletableFuture<>();
              budgetWaiters.add(refill);
              return refill.thenApply(_ -> step);
            });
  }

  /** Does nothing if the lease has been renewed or has ended since {@code startMillis}. */
  private void scheduleRetry(Lease lease, long startMillis, Throwable error) {
    Timer timer = timersByLeaseId.get(lease.id());
    if (timer != null && timer.deadlineMillis() <= startMillis) {
      long nowMillis = getElapsedMillis();
      long delayMillis =
          Math.clamp(
              RETRY_DELAY_FACTOR * (nowMillis - startMillis),
              MIN_RETRY_DELAY_MILLIS,
              MAX_RETRY_DELAY_MILLIS);
      replaceTimer(new Timer(timer.lease(), timer.deadlineMillis(), nowMillis + delayMillis));
      Throwable cause = LeaseRevocation.unwrapError(error);
      failuresByLeaseId.put(lease.id(), String.valueOf(cause.getMessage()));
    }
  }

  private CompletableFuture<Long> runRevocation(
      Lease lease,
      Function<Predicate<LeaseDraft>, CompletableFuture<ProcedureResult<Boolean>>> stepSubmitter) {
    return new LeaseRevocation(lease, stepSubmitter)
        .startRevocation()
        .whenComplete(
            (_, error) -> {
              Lease applied = state.getLeases().findLease(lease.id());
              if (error == null) {
                stopTimer(lease);
              } else if (applied != null && applied.isEnding()) {
                startTimer(applied); // An expiry completes what its caller has abandoned.
              }
            });
  }

  private CompletableFuture<ProcedureResult<Boolean>> submitChange(
      LeaseCaller caller, Predicate<LeaseDraft> change) {
    return submitter.submitProcedure(
        caller.clientId(),
        /* requestBytes= */ 0,
        new Procedure<>() {
          @Override
          public Boolean execute(CommitDraft draft) {
            return change.test(draft.getLeases());
          }

          @Override
          public void checkAdmission() {
            caller.admissionCheck().run();
          }

          @Override
          public long getRemainingNanos() {
            return caller.remainingNanos().getAsLong();
          }

          @Override
          public CommitAuthor getAuthor() {
            return caller.author();
          }
        });
  }

  private void startTimer(Lease lease) {
    // The added millisecond makes up for the truncation of the elapsed time.
    long deadlineMillis =
        lease.isEnding() ? 0 : getElapsedMillis() + 1 + SECONDS.toMillis(lease.ttlSeconds());
    replaceTimer(new Timer(lease, deadlineMillis, deadlineMillis));
    failuresByLeaseId.remove(lease.id());
  }

  private void replaceTimer(Timer timer) {
    Timer previous = timersByLeaseId.put(timer.lease().id(), timer);
    if (previous != null) {
      waitingTimers.remove(previous);
      throttledTimers.remove(previous);
    }
    waitingTimers.add(timer);
  }

  private void stopTimer(Lease lease) {
    Timer timer = timersByLeaseId.get(lease.id());
    if (timer != null && LeaseRevocation.isSameGrant(lease, timer.lease())) {
      timersByLeaseId.remove(lease.id());
      failuresByLeaseId.remove(lease.id());
      waitingTimers.remove(timer);
      throttledTimers.remove(timer);
    }
  }

  private boolean isDue(Timer timer) {
    return timer.expiryMillis() <= getElapsedMillis();
  }

  private long getElapsedMillis() {
    return NANOSECONDS.toMillis(nanoClock.getAsLong() - startNanos);
  }
}
