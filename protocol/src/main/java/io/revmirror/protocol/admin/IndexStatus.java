package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.IndexState;

/**
 * An index and the progress of its build.
 *
 * @param indexedRowCount how many of the {@code coveredRowCount} rows the backfill has passed
 * @param failure one line for each problem: a failed build, a violating row or an unfinished
 *     upgrade
 * @param entryCount counts an entry once for each of its rows; {@link NodeStatus} encodes it
 */
public record IndexStatus(
    String name,
    IndexState state,
    long indexedRowCount,
    long coveredRowCount,
    String failure,
    long entryCount) {

  public static IndexStatus readFrom(ByteReader reader) {
    return new IndexStatus(
        reader.readString(),
        reader.readEnum(IndexState.values()),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readString(),
        0);
  }

  public IndexStatus withoutFailure() {
    return new IndexStatus(name, state, indexedRowCount, coveredRowCount, "", entryCount);
  }

  IndexStatus withEntryCount(long count) {
    return new IndexStatus(name, state, indexedRowCount, coveredRowCount, failure, count);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name);
    writer.writeEnum(state);
    writer.writeVarLong(indexedRowCount);
    writer.writeVarLong(coveredRowCount);
    writer.writeString(failure);
  }
}
