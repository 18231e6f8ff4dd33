package io.revmirror.server.trace;

import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.trace.ProcessActivity;
import io.revmirror.raft.model.LogEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * When this node appended, synced and applied its recent batches, and what its process did
 * meanwhile. Confined to the core loop.
 */
public final class NodeTimeline {
  private static final int RETAINED_BATCH_COUNT = 2048;
  private static final int RETAINED_SAMPLE_COUNT = 512;

  /**
   * The timestamps of one batch.
   *
   * @param syncedNanos at most {@code appliedNanos}: a majority may have synced before this node
   */
  public record BatchTimes(long appendedNanos, long syncedNanos, long appliedNanos) {}

  private record Sample(long timeNanos, ProcessActivity activity) {}

  private final Environment environment;
  private final TimestampRing appendsByIndex = new TimestampRing(RETAINED_BATCH_COUNT);
  private final TimestampRing syncsByIndex = new TimestampRing(RETAINED_BATCH_COUNT);
  private final TimestampRing appendsByRevision = new TimestampRing(RETAINED_BATCH_COUNT);
  private final TimestampRing syncsByRevision = new TimestampRing(RETAINED_BATCH_COUNT);
  private final TimestampRing appliesByRevision = new TimestampRing(RETAINED_BATCH_COUNT);
  private final Deque<Sample> samples = new ArrayDeque<>();
  private int remainingSampleCount;

  public NodeTimeline(Environment environment) {
    this.environment = environment;
  }

  public void recordAppend(List<LogEntry> entries) {
    if (!entries.isEmpty()) {
      appendsByIndex.addEvent(entries.getLast().index(), environment.nanoTime());
    }
  }

  public void recordSync(long durableIndex) {
    if (durableIndex != syncsByIndex.getLastKey()) {
      syncsByIndex.addEvent(durableIndex, environment.nanoTime());
    }
  }

  /** Records that the entry at {@code index}, which ends at {@code revision}, is being applied. */
  public void recordApply(long index, long revision) {
    long nowNanos = environment.nanoTime();
    appendsByRevision.addEvent(revision, appendsByIndex.findTimeOfReaching(index).orElse(nowNanos));
    syncsByRevision.addEvent(revision, syncsByIndex.findTimeOfReaching(index).orElse(nowNanos));
    appliesByRevision.addEvent(revision, nowNanos);
  }

  public @Nullable BatchTimes findBatchTimes(long revision) {
    OptionalLong appliedNanos = appliesByRevision.findTimeOfReaching(revision);
    return appliedNanos.isEmpty()
        ? null
        : new BatchTimes(
            appendsByRevision.findTimeOfReaching(revision).orElseThrow(),
            syncsByRevision.findTimeOfReaching(revision).orElseThrow(),
            appliedNanos.getAsLong());
  }

  /** Samples the process, but only for a while after each {@link #getRecentActivity}. */
  public void tick() {
    if (remainingSampleCount == 0) {
      samples.clear();
      return;
    }
    remainingSampleCount--;
    if (samples.size() == RETAINED_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    samples.addLast(new Sample(environment.nanoTime(), environment.getProcessActivity()));
  }

  /** Returns the activity of the last {@code durationNanos}, extended back to a tick. */
  public ProcessActivity getRecentActivity(long durationNanos) {
    remainingSampleCount = RETAINED_SAMPLE_COUNT;
    long nowNanos = environment.nanoTime();
    for (Sample sample : samples.reversed()) {
      if (nowNanos - sample.timeNanos() >= durationNanos) {
        return environment.getProcessActivity().minus(sample.activity());
      }
    }
    return ProcessActivity.NONE;
  }
}
