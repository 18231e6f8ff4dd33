package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.read.SkippedRange;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Identifies the commit behind each revision that a node has applied, also after a compaction.
 *
 * <p>Two copies of a store can only diverge at an election, so each leader starts an {@link Epoch}
 * with its first commit. Two histories agree up to the end of their last common epoch. The history
 * of a lagging node is a prefix of the current one, and never contradicts it.
 *
 * <p>A node sends this to a client before any message that depends on a revision which the previous
 * one did not cover.
 *
 * @param predecessorIds the clusters from which this one was recovered, oldest first
 * @param droppedEpochCount the number of epochs before {@code epochs}
 * @param epochs the latest epochs, oldest first
 */
public record ClusterHistory(
    List<UUID> predecessorIds,
    long droppedEpochCount,
    List<Epoch> epochs,
    List<SkippedRange> skippedRanges)
    implements Message {
  public static final ClusterHistory EMPTY = new ClusterHistory(List.of(), 0, List.of(), List.of());
  public static final int MAX_EPOCH_COUNT = 1024;

  /**
   * The commits of one leader, which follow {@code afterRevision}.
   *
   * @param id random, because terms repeat after a rollback of the disks
   */
  public record Epoch(long id, long afterRevision) {
    private static Epoch readFrom(ByteReader reader) {
      return new Epoch(reader.readLong(), reader.readVarLong());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeLong(id).writeVarLong(afterRevision);
    }
  }

  public static ClusterHistory readFrom(ByteReader reader) {
    return new ClusterHistory(
        reader.readList(ByteReader::readUuid),
        reader.readVarLong(),
        reader.readList(Epoch::readFrom),
        reader.readList(SkippedRange::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeList(predecessorIds, (id, target) -> target.writeUuid(id))
        .writeVarLong(droppedEpochCount)
        .writeList(epochs, Epoch::writeTo)
        .writeList(skippedRanges, SkippedRange::writeTo);
  }

  public ClusterHistory withEpoch(Epoch epoch) {
    int droppedCount = epochs.size() < MAX_EPOCH_COUNT ? 0 : 1;
    return new ClusterHistory(
        predecessorIds,
        droppedEpochCount + droppedCount,
        appendElement(epochs.subList(droppedCount, epochs.size()), epoch),
        skippedRanges);
  }

  public ClusterHistory withSkippedRanges(List<SkippedRange> addedRanges) {
    return new ClusterHistory(
        predecessorIds,
        droppedEpochCount,
        epochs,
        Stream.concat(skippedRanges.stream(), addedRanges.stream()).toList());
  }

  /** Returns the history of a cluster that continues {@code predecessorId} after {@code range}. */
  public ClusterHistory createSuccessor(UUID predecessorId, SkippedRange range) {
    return new ClusterHistory(
            appendElement(predecessorIds, predecessorId),
            droppedEpochCount,
            epochs,
            appendElement(skippedRanges, range))
        .withEpoch(new Epoch(range.beforeRevision(), range.afterRevision()));
  }

  /** Returns the number of epochs, including the dropped ones. */
  public long getEpochCount() {
    return droppedEpochCount + epochs.size();
  }

  /** Returns whether {@code other} is this history, or is known to continue it. */
  public boolean isPrefixOf(ClusterHistory other) {
    return countCommonEpochs(other) == getEpochCount()
        && skippedRanges.size() <= other.skippedRanges.size();
  }

  /**
   * Returns the revision up to which both histories have the same commits: {@link Long#MAX_VALUE}
   * if their last epoch is the same, and 0 if the dropped epochs leave that unknown.
   */
  public long findLastCommonRevision(ClusterHistory other) {
    long commonCount = countCommonEpochs(other);
    return commonCount < 0
        ? 0
        : Math.min(findEndRevision(commonCount), other.findEndRevision(commonCount));
  }

  /** Returns -1 if unknown. One common epoch implies all earlier ones, since ids are random. */
  private long countCommonEpochs(ClusterHistory other) {
    long droppedCount = Math.max(droppedEpochCount, other.droppedEpochCount);
    for (long count = Math.min(getEpochCount(), other.getEpochCount());
        count > droppedCount;
        count--) {
      if (getEpoch(count - 1).equals(other.getEpoch(count - 1))) {
        return count;
      }
    }
    return droppedCount == 0 ? 0 : -1;
  }

  /** Returns the last revision of the first {@code epochCount} epochs. */
  private long findEndRevision(long epochCount) {
    return epochCount == getEpochCount() ? Long.MAX_VALUE : getEpoch(epochCount).afterRevision();
  }

  private Epoch getEpoch(long index) {
    return epochs.get((int) (index - droppedEpochCount));
  }

  private static <T> List<T> appendElement(List<T> elements, T element) {
    return Stream.concat(elements.stream(), Stream.of(element)).toList();
  }
}
