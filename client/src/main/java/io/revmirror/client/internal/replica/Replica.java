package io.revmirror.client.internal.replica;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.MirrorState;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.read.StalenessBound;
import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.protocol.read.ProbeReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The engine of a mirror, with the proof of how current it is. The event loop is its only writer.
 *
 * <p>Readers reach the engine only through a {@link Confirmation}. One is published when the engine
 * has reached the revision of an answered probe and had the store's digest there. A new engine has
 * none, so a loading or lagging copy is never read, and a restart never goes back in time (P4, P5).
 */
public final class Replica {
  private static final int MAX_PENDING_PROBES = 1024;

  /** How long a reload waits for open views. An older default read would be refused anyway. */
  private static final long VIEW_GRACE_NANOS = StalenessBound.MAX_STALENESS_NANOS;

  /** Receives the events of a replica on the event loop. */
  public interface Observer {
    /** A batch has been applied to an engine that readers can reach. */
    void onPublished(ChangeBatch batch);

    /** A probe is satisfied; {@code isFirst} for the first one of an engine. */
    void onConfirmed(boolean isFirst);

    /** The content differs from the store's. The observer must discard the engine. */
    void onDiverged(ProbeReply expected, ProbeReply actual);
  }

  private final ClientContext context;
  private final Observer observer;
  private final boolean isPartial;
  private final DigestHistory digestHistory = new DigestHistory();
  private final Deque<AnsweredProbe> pendingProbes = new ArrayDeque<>();
  private volatile @Nullable Engine engine;
  private volatile @Nullable Confirmation confirmation;
  private volatile long confirmedNanos;
  private volatile boolean hasServed;
  private @Nullable Engine retiredEngine;
  private CatchUpGate catchUpGate = new CatchUpGate();

  public Replica(ClientContext context, Observer observer, boolean isPartial) {
    this.isPartial = isPartial;
    this.context = context;
    this.observer = observer;
    this.confirmedNanos = context.getNanoTime();
  }

  /** Returns the engine, or null while there is no copy. Thread-safe. */
  public @Nullable Engine getEngine() {
    return engine;
  }

  /** Returns the applied revision, or 0 while there is no copy. Thread-safe. */
  public long getRevision() {
    Engine current = engine;
    return current == null ? 0 : current.getRevision();
  }

  /** Returns the revision of the copy that readers can reach, or 0. Thread-safe. */
  public long getConfirmedCopyRevision() {
    Confirmation current = confirmation;
    return current == null ? 0 : current.engine().getRevision();
  }

  /** Returns when the replica was last known to be current, or was created. Thread-safe. */
  public long getConfirmedNanos() {
    return confirmedNanos;
  }

  /** Thread-safe. */
  public MirrorState getState(long nowNanos) {
    Confirmation current = confirmation;
    if (current == null) {
      return hasServed ? MirrorState.RELOADING : MirrorState.STARTING;
    }
    return current.isFreshAt(nowNanos) ? MirrorState.READY : MirrorState.STALE;
  }

  /** Returns whether the current copy has caught up once. */
  public boolean hasConfirmedCopy() {
    return confirmation != null;
  }

  /** Returns the indexes of the installed engine, to its writer's thread. */
  public IndexCatalog getCatalog() {
    return requireNonNull(engine).getWriterView().getCatalog();
  }

  public boolean hasServed() {
    return hasServed;
  }

  @Nullable Confirmation getConfirmation() {
    return confirmation;
  }

  public void installEngine(Engine loaded) {
    context.checkLoopThread();
    EngineView view = loaded.getWriterView();
    digestHistory.recordState(view.getRevision(), view.getHistoryHash(), view.getDigest());
    loaded.staggerCompaction(context::getNanoTime, context.getEnvironment().getRandom());
    catchUpGate = new CatchUpGate();
    engine = loaded;
  }

  /** Applies consecutive batches, publishes them together, and returns them as applied. */
  public List<ChangeBatch> applyBatches(List<ChangeBatch> received) {
    context.checkLoopThread();
    Engine current = requireNonNull(engine);
    List<ChangeBatch> batches =
        received.getFirst().isScoped() ? trimOverlaps(current, received) : received;
    long[] digests = current.applyBatches(batches);
    for (int index = 0; index < digests.length; index++) {
      ChangeBatch batch = batches.get(index);
      digestHistory.recordState(batch.getRevision(), batch.getHistoryHash(), digests[index]);
    }
    current.publish();
    if (confirmation != null) {
      batches.forEach(observer::onPublished);
    }
    confirmProbes(current);
    return batches;
  }

  /** Adds a probe whose sequence is above that of all earlier ones. */
  public void addProbe(AnsweredProbe probe) {
    context.checkLoopThread();
    Engine current = engine;
    if (current != null) {
      if (pendingProbes.size() == MAX_PENDING_PROBES) {
        pendingProbes.removeLast();
      }
      pendingProbes.addLast(probe);
      confirmProbes(current);
    }
  }

  /** Refuses new views at once, and completes when the open ones have ended or expired. */
  public CompletableFuture<?> retireEngine() {
    Engine retired = detachEngine();
    if (retired == null) {
      return CompletableFuture.allOf();
    }
    retiredEngine = retired;
    CompletableFuture<Void> freed = retired.closeAfterViews();
    context.getLoop().schedule(VIEW_GRACE_NANOS, retired::close);
    return freed;
  }

  /** Refuses new views for good, but keeps the engine. */
  public void stopServing() {
    context.checkLoopThread();
    confirmation = null;
    pendingProbes.clear();
  }

  /** Expires all views and frees the memory now. */
  public void closeEngine() {
    Stream.of(detachEngine(), retiredEngine).filter(Objects::nonNull).forEach(Engine::close);
  }

  /** Two nodes may end their batches without commits at different revisions. */
  private static List<ChangeBatch> trimOverlaps(Engine current, List<ChangeBatch> batches) {
    List<ChangeBatch> trimmed = new ArrayList<>(batches.size());
    long revision = current.getRevision();
    long historyHash = current.getWriterView().getHistoryHash();
    for (ChangeBatch batch : batches) {
      boolean isOverlapping = batch.getBaseRevision() < revision && !batch.hasCommits();
      trimmed.add(isOverlapping ? batch.withBase(revision, historyHash) : batch);
      revision = batch.getRevision();
      historyHash = batch.getHistoryHash();
    }
    return trimmed;
  }

  /**
   * A partial copy has no state of its own at a revision that left its keyspaces unchanged. It had
   * the digest of the preceding one there, and no history hash.
   */
  private boolean matchesState(ProbeReply expected, ProbeReply actual) {
    return (isPartial && actual.revision() < expected.revision())
        ? actual.digest() == expected.digest()
        : actual.equals(expected);
  }

  private @Nullable Engine detachEngine() {
    context.checkLoopThread();
    Engine detached = engine;
    confirmation = null;
    engine = null;
    pendingProbes.clear();
    digestHistory.clear();
    return detached;
  }

  private void confirmProbes(Engine current) {
    while (!pendingProbes.isEmpty()
        && pendingProbes.getFirst().reply().revision() <= current.getRevision()) {
      AnsweredProbe probe = pendingProbes.removeFirst();
      // A cached copy is above the reply if the store lost commits before this process started.
      ProbeReply actual =
          digestHistory.findState(Math.max(probe.reply().revision(), probe.appliedRevision()));
      if (actual != null && matchesState(probe.reply(), actual)) {
        boolean isFirst = confirmation == null;
        long nowNanos = context.getNanoTime();
        if (isFirst && !catchUpGate.isCaughtUp(nowNanos - probe.sentNanos(), nowNanos)) {
          continue;
        }
        confirmedNanos = probe.sentNanos();
        confirmation =
            new Confirmation(
                current, probe.reply().revision(), probe.sequence(), probe.sentNanos());
        hasServed = true;
        observer.onConfirmed(isFirst);
      } else if (actual != null) {
        observer.onDiverged(probe.reply(), actual);
      }
    }
  }
}
