package io.revmirror.client.internal.transaction;

import io.revmirror.client.internal.read.RowSource;
import io.revmirror.client.internal.transaction.SpaceOverlay.Member;
import io.revmirror.engine.IndexMemberVisitor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * One scan of a {@link SpaceOverlay}. It merges written and stored members, and retains no stored
 * one.
 */
final class OverlayScan {
  private static final int MAX_FIRST_PAGE_SIZE = 256;

  private final KeyRange range;
  private final boolean reverse;
  private final Comparator<byte[]> order;
  private final Queue<Member> addedMembers;
  private final Predicate<byte[]> isWrittenKey;
  private final RangeUnion hiddenRanges;
  private final IndexMemberVisitor visitor;

  /** The part of {@code range} after the last stored member. */
  private KeyRange remainingRange;

  /** The part of {@code range} after the last stored member that is not hidden. */
  private KeyRange gapRange;

  private long remainingCount;
  private long pageMemberCount;

  /** {@code addedMembers} are in scan order. The scan skips and extends {@code hiddenRanges}. */
  OverlayScan(
      KeyRange range,
      boolean reverse,
      long limit,
      List<Member> addedMembers,
      Predicate<byte[]> isWrittenKey,
      RangeUnion hiddenRanges,
      IndexMemberVisitor visitor) {
    this.range = range;
    this.reverse = reverse;
    this.addedMembers = new ArrayDeque<>(addedMembers);
    this.isWrittenKey = isWrittenKey;
    this.hiddenRanges = hiddenRanges;
    this.visitor = visitor;
    order = reverse ? Keys.ORDER.reversed() : Keys.ORDER;
    remainingRange = range;
    gapRange = range;
    remainingCount = limit;
  }

  /** Scans {@code base} in growing pages, since one written row can hide any number of members. */
  void mergeMembers(RowSource base, int space, boolean keysOnly) {
    long firstPageLimit = Math.min(remainingCount, MAX_FIRST_PAGE_SIZE);
    long pageLimit = 0;
    while (remainingCount > 0 && pageMemberCount == pageLimit) {
      KeyRange pageRange = hiddenRanges.skipLeadingPart(remainingRange, reverse);
      pageLimit =
          pageLimit > 0 && pageRange.equals(remainingRange) ? 2 * pageLimit : firstPageLimit;
      pageMemberCount = 0;
      base.scanMembers(space, pageRange, reverse, pageLimit, keysOnly, this::visitStoredMember);
    }
    addedMembers.forEach(this::visitMember);
  }

  private boolean visitStoredMember(byte[] indexKey, StoredRow row) {
    pageMemberCount++;
    Member member = new Member(indexKey, row);
    byte[] position = member.getPosition();
    remainingRange = range.getRemainingRange(position, reverse);
    if (isWrittenKey.test(row.key())) {
      hiddenRanges.addRange(gapRange.getConsumedRange(position, reverse));
    } else {
      gapRange = remainingRange;
      while (!addedMembers.isEmpty()
          && order.compare(addedMembers.element().getPosition(), position) < 0) {
        visitMember(addedMembers.remove());
      }
      visitMember(member);
    }
    return remainingCount > 0;
  }

  private void visitMember(Member member) {
    if (remainingCount > 0) {
      remainingCount =
          visitor.visitMember(member.indexKey(), member.row()) ? remainingCount - 1 : 0;
    }
  }
}
