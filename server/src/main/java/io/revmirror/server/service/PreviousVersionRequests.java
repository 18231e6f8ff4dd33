package io.revmirror.server.service;

import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.NullEncoding;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.read.CountRequest;
import io.revmirror.protocol.read.ScanRequest;
import java.util.Arrays;

/**
 * Hides entries with a null field from the requests of a 0.2.0 client. Its ranges without an upper
 * bound extend over the nulls, and would return rows that lack the field.
 */
final class PreviousVersionRequests {
  private PreviousVersionRequests() {}

  static Message excludeNulls(Message request) {
    return switch (request) {
      case ScanRequest scan when scan.space() != Keys.ROW_SPACE ->
          new ScanRequest(
              scan.viewId(),
              IndexTrees.getNonNullId(scan.space()),
              scan.range(),
              scan.reverse(),
              scan.limit());
      case CountRequest count when count.space() != Keys.ROW_SPACE ->
          new CountRequest(count.viewId(), IndexTrees.getNonNullId(count.space()), count.range());
      case CommitRequest commit when !commit.guards().isEmpty() ->
          commit.withGuards(
              commit.guards().stream().map(PreviousVersionRequests::adaptGuard).toList());
      default -> request;
    };
  }

  private static Guard adaptGuard(Guard guard) {
    return switch (guard) {
      case Guard.IndexCountAtMost(int indexId, KeyRange range, long count) ->
          new Guard.IndexCountAtMost(selectGuardedId(indexId, range), range, count);
      case Guard.IndexCountAtLeast(int indexId, KeyRange range, long count) ->
          new Guard.IndexCountAtLeast(selectGuardedId(indexId, range), range, count);
      default -> guard;
    };
  }

  /**
   * A guard on leading fields alone counts nulls in later fields, so that a quota holds whoever
   * writes. The exception is a last value of {@code Long.MAX_VALUE}, which is a prefix of null.
   */
  static int selectGuardedId(int indexId, KeyRange range) {
    byte[] from = range.from();
    byte[] lastBytes = Arrays.copyOfRange(from, Math.max(0, from.length - Long.BYTES), from.length);
    return range.equals(KeyRange.ofPrefix(from)) && !NullEncoding.hasReservedPrefix(lastBytes)
        ? indexId
        : IndexTrees.getNonNullId(indexId);
  }
}
