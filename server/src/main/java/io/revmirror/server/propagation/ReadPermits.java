package io.revmirror.server.propagation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.protocol.propagation.MinRevisionReport;
import io.revmirror.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The permits that this process has issued: the answer to a probe lets a mirror read until 2 s
 * after it sent the probe. A permit outlives its connection, because the mirror may still be
 * running.
 *
 * <p>The state belongs to the core loop. The public methods are thread-safe and take effect in the
 * order of each thread's calls.
 */
public final class ReadPermits {
  /** The staleness bound, plus 2.5% for clocks that run at different rates. */
  static final long PERMIT_NANOS = MILLISECONDS.toNanos(2050);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  private record HolderKey(String identityName, long holderId) {}

  private record Waiter(long revision, long expiryNanos, Runnable callback) {}

  private final EventLoop loop;
  private final LongSupplier nanoClock;

  /** The key is a {@link HolderKey}, or the channel of a mirror that sends no reports. */
  private final Map<Object, PermitHolder> holdersByKey = new LinkedHashMap<>();

  private final Map<MinRevisionChannel, PermitHolder> holdersByChannel = new HashMap<>();
  private final List<Waiter> waiters = new ArrayList<>();

  /**
   * The holder with the lowest readable revision at the last update. No other holder's report can
   * release a waiter, so a barrier scans the holders a few times instead of once for each.
   */
  private @Nullable PermitHolder slowestHolder;

  private long maxAwaitedRevision;
  private boolean isUpdateQueued;
  private boolean isPollScheduled;

  ReadPermits(EventLoop loop, LongSupplier nanoClock) {
    this.loop = loop;
    this.nanoClock = nanoClock;
  }

  /** Records a permit. Call it before starting the read that answers the probe. */
  public void recordProbe(MinRevisionChannel channel) {
    loop.execute(
        () ->
            bindChannel(channel, channel)
                .extendPermit(channel, nanoClock.getAsLong() + PERMIT_NANOS));
  }

  public void recordReport(
      MinRevisionChannel channel, String identityName, MinRevisionReport report) {
    loop.execute(
        () -> {
          PermitHolder holder =
              bindChannel(channel, new HolderKey(identityName, report.holderId()));
          holder.raiseMinRevision(report.revision());
          if (holder.equals(slowestHolder)) {
            queueUpdate();
          } else if (!waiters.isEmpty()) {
            holder.requestMinRevision(maxAwaitedRevision, nanoClock.getAsLong());
          }
        });
  }

  public void removeChannel(MinRevisionChannel channel) {
    loop.execute(
        () -> {
          PermitHolder holder = holdersByChannel.remove(channel);
          if (holder != null) {
            holder.removeChannel(channel);
            loop.schedule(PERMIT_NANOS + POLL_INTERVAL_NANOS, this::removeUnusedHolders);
            queueUpdate();
          }
        });
  }

  /**
   * Runs {@code callback} once each current permit has expired or its holder has a minimum revision
   * of at least {@code revision}, which this node must have published.
   */
  void waitForHolders(long revision, Runnable callback) {
    loop.checkThread();
    waiters.add(new Waiter(revision, nanoClock.getAsLong() + PERMIT_NANOS, callback));
    queueUpdate();
  }

  /** Only the first call for {@code channel} uses {@code key}. */
  private PermitHolder bindChannel(MinRevisionChannel channel, Object key) {
    PermitHolder holder = holdersByChannel.get(channel);
    if (holder == null) {
      holder = holdersByKey.computeIfAbsent(key, _ -> new PermitHolder(nanoClock.getAsLong()));
      holder.addChannel(channel);
      holdersByChannel.put(channel, holder);
    }
    return holder;
  }

  private void removeUnusedHolders() {
    long nowNanos = nanoClock.getAsLong();
    holdersByKey.values().removeIf(holder -> holder.isUnused(nowNanos));
  }

  private void queueUpdate() {
    if (!isUpdateQueued && !waiters.isEmpty()) {
      isUpdateQueued = true;
      loop.execute(this::updateWaiters);
    }
  }

  private void updateWaiters() {
    isUpdateQueued = false;
    long nowNanos = nanoClock.getAsLong();
    maxAwaitedRevision = waiters.stream().mapToLong(Waiter::revision).max().orElse(0);
    long minReadableRevision = Long.MAX_VALUE;
    for (PermitHolder holder : holdersByKey.values()) {
      holder.requestMinRevision(maxAwaitedRevision, nowNanos);
      long readableRevision = holder.getMinReadableRevision(nowNanos);
      if (readableRevision <= minReadableRevision) {
        minReadableRevision = readableRevision;
        slowestHolder = holder;
      }
    }
    releaseWaiters(minReadableRevision, nowNanos);
    if (!isPollScheduled && !waiters.isEmpty()) {
      isPollScheduled = true;
      loop.schedule(
          POLL_INTERVAL_NANOS,
          () -> {
            isPollScheduled = false;
            queueUpdate();
          });
    }
  }

  private void releaseWaiters(long minReadableRevision, long nowNanos) {
    List<Waiter> released = new ArrayList<>();
    waiters.removeIf(
        waiter ->
            (waiter.revision() <= minReadableRevision || nowNanos - waiter.expiryNanos() >= 0)
                && released.add(waiter));
    released.forEach(waiter -> waiter.callback().run());
  }
}
