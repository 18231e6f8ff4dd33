package io.revmirror.bench.check;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A commit or a sampled read, as its client saw it.
 *
 * @param commitRevision the revision of a commit, or {@link #NO_COMMIT} for a read
 * @param readRevision the revision at which the reads were answered; unused without reads
 * @param operations the reads, none of which follows a write that it could observe, and the writes
 */
public record HistoryRecord(long commitRevision, long readRevision, List<Operation> operations) {
  public static final long NO_COMMIT = 0;

  private static final List<Operation.Kind> KINDS = List.of(Operation.Kind.values());
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int OPERATION_BYTES = 1 + 2 * Integer.BYTES + Long.BYTES;

  boolean isCommit() {
    return commitRevision != NO_COMMIT;
  }

  /** Returns the revision that orders this record in a replay. */
  long getRevision() {
    return isCommit() ? commitRevision : readRevision;
  }

  int getEncodedBytes() {
    return HEADER_BYTES + operations.size() * OPERATION_BYTES;
  }

  void writeTo(ByteBuffer buffer) {
    buffer.putLong(commitRevision).putLong(readRevision).putInt(operations.size());
    for (Operation operation : operations) {
      buffer.put((byte) KINDS.indexOf(operation.kind()));
      buffer.putInt(operation.id()).putInt(operation.argument()).putLong(operation.result());
    }
  }

  static HistoryRecord readFrom(ByteBuffer buffer) {
    long commitRevision = buffer.getLong();
    long readRevision = buffer.getLong();
    int operationCount = buffer.getInt();
    List<Operation> operations = new ArrayList<>();
    for (int index = 0; index < operationCount; index++) {
      operations.add(
          new Operation(
              KINDS.get(buffer.get()), buffer.getInt(), buffer.getInt(), buffer.getLong()));
    }
    return new HistoryRecord(commitRevision, readRevision, operations);
  }
}
