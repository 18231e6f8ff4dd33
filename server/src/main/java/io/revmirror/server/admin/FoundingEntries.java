package io.revmirror.server.admin;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.admin.RecoverRequest;
import io.revmirror.protocol.admin.RecoveryPlan;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.consensus.NodeContext;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.state.BatchMetadata;
import io.revmirror.server.state.RevisionClock;
import io.revmirror.server.state.SkippingBatch;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Creates the two entries with which the source of a recovery continues its log: a batch that skips
 * the revisions of lost commits, and the membership of the successor. Only the second has the
 * plan's term, so a log that has reached that term holds both.
 */
final class FoundingEntries {
  private FoundingEntries() {}

  /** Runs on the core loop of a node whose log no longer changes. */
  static CompletableFuture<List<LogEntry>> createEntries(
      RaftDriver driver, RecoverRequest request) {
    // The node may not have applied its whole log.
    AtomicReference<ChangeBatch> lastBatch = new AtomicReference<>();
    return driver
        .getStorage()
        .getFeed()
        .scanLog(
            request.plan().lastRevision(),
            batch -> {
              lastBatch.set(batch);
              return true;
            })
        .thenApplyAsync(
            _ -> {
              ChangeBatch batch = lastBatch.get();
              SkippingBatch skip =
                  batch == null
                      ? createFromState(driver)
                      : new SkippingBatch(
                          batch.getRevision(),
                          batch.getHistoryHash(),
                          BatchMetadata.decode(batch).clockMillis());
              long index = request.log().index();
              long term = request.plan().term();
              return List.of(
                  new LogEntry(
                      index + 1, term - 1, EntryType.COMMAND, encodeSkip(driver, request, skip)),
                  new LogEntry(
                      index + 2,
                      term,
                      EntryType.MEMBERSHIP,
                      createMembership(driver, request.plan()).encode()));
            },
            driver.getContext().coreLoop());
  }

  private static SkippingBatch createFromState(RaftDriver driver) {
    return new SkippingBatch(
        driver.getStorage().getFeed().getRevision(),
        driver.getStorage().getFeed().getHistoryHash(),
        driver.getReplica().getState().getClockMillis());
  }

  private static byte[] encodeSkip(RaftDriver driver, RecoverRequest request, SkippingBatch skip) {
    RecoveryPlan plan = request.plan();
    if (skip.baseRevision() != plan.lastRevision()) {
      throw new IllegalStateException(
          "the log ends at revision " + skip.baseRevision() + ", expected " + plan.lastRevision());
    }
    NodeContext context = driver.getContext();
    long usedRevision =
        Math.max(request.usedRevision(), driver.getRaft().getMembership().minRevision());
    long firstRevision =
        RevisionClock.drawRevisionAfter(
            usedRevision, request.timeMillis(), context.environment().getRandom());
    SkippedRange range =
        SkippedRange.ofRecovery(
            plan.committedRevision(), plan.lastRevision(), firstRevision, plan.hasIntactMajority());
    return skip.build(range, plan.previousClusterId(), context.environment().currentTimeMillis())
        .getBytes();
  }

  /** The source is always a voter, because only its log can win the first election. */
  private static Membership createMembership(RaftDriver driver, RecoveryPlan plan) {
    Membership previous = driver.getRaft().getMembership();
    SortedMap<Integer, Member> members = new TreeMap<>();
    for (var member : driver.getHandle().getTopology().members()) {
      String address = member.endpoint().toString();
      members.put(
          member.id(),
          member.isReplica()
              ? new Member(member.id(), address, Member.Kind.REPLICA)
              : new Member(member.id(), address, member.voter()));
    }
    members.keySet().removeAll(plan.absentIds());
    String sourceAddress =
        requireNonNull(driver.getContext().config().members().get(plan.sourceId())).toString();
    members.put(plan.sourceId(), new Member(plan.sourceId(), sourceAddress, true));
    List<Integer> removedIds =
        Stream.of(previous.removedIds(), List.of(previous.leavingId()), plan.absentIds())
            .flatMap(List::stream)
            .filter(id -> id != Member.NONE && !members.containsKey(id))
            .distinct()
            .toList();
    return new Membership(
        List.copyOf(members.values()),
        Member.NONE,
        removedIds,
        Map.of(),
        previous.formatVersion(),
        previous.revokedNames(),
        previous.identityNamesById(),
        previous.vouchedLog());
  }
}
