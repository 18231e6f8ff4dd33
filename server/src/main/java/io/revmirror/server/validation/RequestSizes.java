package io.revmirror.server.validation;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.runtime.MemoryLimits;

/** Estimates the size of a decoded request, for admission. */
public final class RequestSizes {
  /** Counted for each key, range, guard and write, so that many tiny ones are not free. */
  private static final int ITEM_BYTES = 96;

  private RequestSizes() {}

  public static long estimateBytes(CommitRequest request) {
    long bytes = (long) ITEM_BYTES * request.unresolvedSequences().size();
    for (byte[] key : request.readKeys()) {
      bytes += ITEM_BYTES + key.length;
    }
    for (ReadRange read : request.readRanges()) {
      bytes += ITEM_BYTES + getRangeBytes(read.range());
    }
    for (Guard guard : request.guards()) {
      bytes += ITEM_BYTES + getGuardBytes(guard);
    }
    for (Write write : request.writes()) {
      bytes += ITEM_BYTES + getWriteBytes(write);
    }
    return bytes;
  }

  /** Returns the heap that {@code request} takes, whose estimate is {@code requestBytes}. */
  public static long estimateFootprint(CommitRequest request, long requestBytes) {
    long footprint = requestBytes;
    if (MemoryLimits.getMessageFootprint(requestBytes) > requestBytes) {
      for (Write write : request.writes()) {
        footprint += MemoryLimits.getFootprint(getWriteBytes(write)) - getWriteBytes(write);
      }
    }
    return footprint;
  }

  private static int getGuardBytes(Guard guard) {
    return switch (guard) {
      case Guard.ModRevisionEquals equals -> equals.key().length;
      case Guard.ValueEquals equals ->
          equals.key().length + equals.pointer().length() + equals.expected().length;
      case Guard.KeyAbsent absent -> absent.key().length;
      case Guard.IndexCountAtMost atMost -> getRangeBytes(atMost.range());
      case Guard.IndexCountAtLeast atLeast -> getRangeBytes(atLeast.range());
    };
  }

  private static int getWriteBytes(Write write) {
    return switch (write) {
      case Write.Put put -> put.key().length + put.value().length;
      case Write.Delete delete -> delete.key().length;
      case Write.DeleteAbsentKeys deletion -> getRangeBytes(deletion.range());
      case Write.Update update -> update.key().length + update.getOperandBytes();
      case Write.CreateIndex create -> create.spec().keyPrefix().length;
      case Write.PutPrefixEntry put -> put.entry().prefix().length + put.entry().payload().length;
      case Write.DropIndex drop -> drop.name().length();
    };
  }

  public static int getRangeBytes(KeyRange range) {
    byte[] end = range.toExclusive();
    return range.from().length + (end == null ? 0 : end.length);
  }
}
