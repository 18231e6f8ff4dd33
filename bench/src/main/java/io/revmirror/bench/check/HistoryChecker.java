package io.revmirror.bench.check;

import io.revmirror.bench.data.Dataset;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Replays the histories of all processes in revision order and reports each wrong answer.
 *
 * <ul>
 *   <li>Each revision belongs to exactly one acknowledged commit. A gap means that a refused write
 *       took effect; a duplicate or a revision past the store's means that a commit was lost.
 *   <li>The reads of a commit hold just before its revision, and nothing that it read changed after
 *       its read revision, even if the change was undone.
 *   <li>A sampled read equals the model at the revision that it reported.
 * </ul>
 *
 * <p>The model carries over from phase to phase.
 */
public final class HistoryChecker {
  /** A sort key holds the replay position above the address of the record. */
  private static final int ADDRESS_BITS = 35;

  private static final long MAX_PHASE_REVISIONS = (1L << (Long.SIZE - 2 - ADDRESS_BITS)) - 1;

  /** The numbers of records that one phase checked. */
  public record CheckedCounts(long commitCount, long readCount) {}

  private final StoreModel model;
  private long modelRevision;
  private boolean unrecordedRevisionsAllowed;
  private boolean undoneInsertsAllowed;

  /** Creates a checker from a {@code model} that holds the store's rows at {@code revision}. */
  public HistoryChecker(StoreModel model, long revision) {
    this.model = model;
    this.modelRevision = revision;
    model.buildEntries();
  }

  /**
   * Accepts the commits through {@code revision}, which have changed no row since the last phase.
   */
  public void skipToRevision(long revision) {
    modelRevision = revision;
  }

  /**
   * Accepts gaps between revisions, for phases in which an index build commits without a client.
   */
  public void setUnrecordedRevisionsAllowed(boolean allowed) {
    unrecordedRevisionsAllowed = allowed;
  }

  /**
   * Accepts a commit that read an absent row which was then inserted and deleted. That is
   * serializable but weaker than P3. It is the only undone change that etcd cannot detect.
   */
  public void setUndoneInsertsAllowed(boolean allowed) {
    undoneInsertsAllowed = allowed;
  }

  /**
   * Checks one phase.
   *
   * @param chunks the {@link HistoryLog} chunks of all processes
   * @param finalRevision the store's revision after the last commit of the phase ended
   */
  public CheckedCounts checkPhase(List<byte[]> chunks, long finalRevision, Violations violations) {
    if (finalRevision - modelRevision > MAX_PHASE_REVISIONS) {
      throw new IllegalArgumentException(
          "a phase may have at most " + MAX_PHASE_REVISIONS + " commits");
    }
    long[] sortKeys = sortRecords(chunks, finalRevision, violations);
    long commitCount = 0;
    for (long sortKey : sortKeys) {
      long address = sortKey & ((1L << ADDRESS_BITS) - 1);
      ByteBuffer chunk = ByteBuffer.wrap(chunks.get((int) (address / HistoryLog.CHUNK_BYTES)));
      HistoryRecord record =
          HistoryRecord.readFrom(chunk.position((int) (address % HistoryLog.CHUNK_BYTES)));
      checkReads(record, violations);
      if (record.isCommit()) {
        applyCommit(record, violations);
        commitCount++;
      }
    }
    checkNoGapThrough(finalRevision, violations);
    modelRevision = finalRevision;
    return new CheckedCounts(commitCount, sortKeys.length - commitCount);
  }

  /** Orders the records by revision, with a revision's commit before the reads at that revision. */
  private long[] sortRecords(List<byte[]> chunks, long finalRevision, Violations violations) {
    LongArrayList sortKeys = new LongArrayList();
    for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
      ByteBuffer chunk = ByteBuffer.wrap(chunks.get(chunkIndex));
      while (chunk.hasRemaining()) {
        long address = (long) chunkIndex * HistoryLog.CHUNK_BYTES + chunk.position();
        HistoryRecord record = HistoryRecord.readFrom(chunk);
        long position = 2 * (record.getRevision() - modelRevision) + (record.isCommit() ? 0 : 1);
        if (position <= 0 || record.getRevision() > finalRevision) {
          violations.addViolation(
              "%s is outside the phase, which ran from revision %d to %d"
                  .formatted(describeRecord(record), modelRevision, finalRevision));
        } else {
          sortKeys.add((position << ADDRESS_BITS) | address);
        }
      }
    }
    long[] sorted = sortKeys.toLongArray();
    Arrays.parallelSort(sorted);
    return sorted;
  }

  private void checkReads(HistoryRecord record, Violations violations) {
    for (Operation operation : record.operations()) {
      if (operation.isWrite()) {
        continue;
      }
      long expected = model.getExpectedResult(operation);
      long changeRevision = model.getChangeRevision(operation);
      boolean isAbsentRow = operation.kind() == Operation.Kind.GET && expected == Digests.ABSENT;
      if (operation.result() != expected) {
        violations.addViolation(
            "%s: %s, but the expected result is %d"
                .formatted(describeRecord(record), operation, expected));
      } else if (changeRevision > record.readRevision() && !(undoneInsertsAllowed && isAbsentRow)) {
        violations.addViolation(
            "%s: %s conflicts with revision %d"
                .formatted(describeRecord(record), operation, changeRevision));
      }
    }
  }

  private void applyCommit(HistoryRecord commit, Violations violations) {
    if (commit.commitRevision() == modelRevision) {
      violations.addViolation("two commits were acknowledged with revision " + modelRevision);
    }
    checkNoGapThrough(commit.commitRevision() - 1, violations);
    modelRevision = commit.commitRevision();
    for (Operation operation : commit.operations()) {
      if (operation.isWrite()) {
        model.applyWrite(operation, modelRevision);
      }
    }
  }

  private void checkNoGapThrough(long revision, Violations violations) {
    if (revision > modelRevision && !unrecordedRevisionsAllowed) {
      violations.addViolation(
          "no acknowledged commit has revisions %d to %d".formatted(modelRevision + 1, revision));
    }
  }

  private static String describeRecord(HistoryRecord record) {
    return record.isCommit()
        ? "commit %d with read revision %d"
            .formatted(record.commitRevision(), record.readRevision())
        : "read at revision " + record.readRevision();
  }

  /** Returns the content that every copy must have after the last checked phase. */
  public ContentDigests getExpectedContent(Dataset dataset) {
    return ContentDigests.readModel(dataset, model);
  }
}
