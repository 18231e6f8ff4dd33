package io.revmirror.server.validation;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexState;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.Write;
import io.revmirror.server.state.PositionHashes;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Reduces the reads of a request to hashes, which every change that conflicts with them has. */
final class ReadHashes {
  /** Every deletion of a range also changes this key, whatever its bounds. */
  private static final int RANGE_DELETION_HASH =
      PositionHashes.hashKey(Write.DeleteAbsentKeys.getConflictKey());

  private ReadHashes() {}

  /**
   * Returns null unless every read is a key, or lies within one value of the first field of an
   * index that can be queried in {@code catalog}.
   */
  static int @Nullable [] hashReads(CommitRequest request, IndexCatalog catalog) {
    int[] hashes = new int[1 + request.readKeys().size() + request.readRanges().size()];
    int count = 0;
    hashes[count++] = RANGE_DELETION_HASH;
    for (byte[] key : request.readKeys()) {
      hashes[count++] = PositionHashes.hashKey(key);
    }
    for (ReadRange read : request.readRanges()) {
      IndexDefinition index = catalog.findById(read.space());
      if (index == null
          || index.id() != read.space()
          || index.getQueryState() != IndexState.READY) {
        return null;
      }
      OptionalInt hash = PositionHashes.hashEntryRange(index, read.range());
      if (hash.isEmpty()) {
        return null;
      }
      hashes[count++] = hash.getAsInt();
    }
    return hashes;
  }
}
