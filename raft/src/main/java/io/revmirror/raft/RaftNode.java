package io.revmirror.raft;

import io.revmirror.raft.log.RaftLog;
import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.RaftMessage;
import io.revmirror.raft.message.ReadIndexRequest;
import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogRead;
import io.revmirror.raft.model.LogWrite;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.RecoveredState;
import io.revmirror.raft.model.SnapshotMetadata;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * One node's consensus state machine. It has no threads, clock or I/O, and is not thread-safe.
 *
 * <p>A driver feeds it events and then calls {@link #drainOutput}, once per batch of events. The
 * driver's obligations are stated on {@link RecoveredState} (start-up), {@link LogWrite} (what to
 * persist and when to write the marker) and {@link RaftOutput} (everything else). Role changes are
 * not events: the driver compares the getters after each drain, before it applies the entries.
 */
public final class RaftNode {
  private final RaftContext context;
  private final RaftLog log;
  private final ReadRequesters readRequesters;
  private Role role;
  private boolean deliveryIncomplete;
  private boolean isDeliveryPaused;
  private boolean isSuspended;

  /**
   * Starts a node as a follower.
   *
   * @param random the source of nonces and incarnations; it must not repeat after a restart
   */
  public RaftNode(
      RaftConfig config, RecoveredState recovered, RandomGenerator random, long nowNanos) {
    this(config, recovered, random, nowNanos, 0);
  }

  /**
   * Starts a node of a cluster that continues the log of a predecessor.
   *
   * @param minLogTerm the term of this cluster's founding membership. A log that ends in an earlier
   *     term gets no vote from this node, and supersedes no disk.
   */
  public RaftNode(
      RaftConfig config,
      RecoveredState recovered,
      RandomGenerator random,
      long nowNanos,
      long minLogTerm) {
    context = RaftContext.create(config, recovered, random, nowNanos, minLogTerm);
    log = context.log();
    readRequesters = new ReadRequesters(context.reads().getNonce());
    context.checkIncarnation();
    Follower follower = new Follower(context);
    follower.expireTimeout();
    role = follower;
  }

  /**
   * Reports an entry that an earlier process applied. A leader whose commits contradict it has
   * another history, although no checkpoint shows that.
   */
  public void setCommitHint(LogPosition position) {
    context.divergence().setCommitHint(position);
  }

  /** Advances time from a monotonic clock. Call it about five times per heartbeat interval. */
  public void tick(long nowNanos) {
    context.timeouts().advanceClock(nowNanos);
    getReadRequesters().tick(nowNanos);
  }

  /** Handles a message from another node of the same cluster, member or not. */
  public void onMessage(int senderId, RaftMessage message) {
    if (isSuspended) {
      return;
    }
    if (message instanceof AppendRequest request
        && context.divergence().hasOtherHistory(senderId, request)) {
      refuseLeader(senderId, request.term());
      return;
    }
    if (message instanceof VoteRequest request && context.isReplica()) {
      context.outbox().send(senderId, VoteRequestHandler.createReplicaResponse(context, request));
      return;
    }
    observeTerm(message.term());
    if (message instanceof ReadIndexRequest read) {
      readRequesters.recordRequest(read.nonce());
    }
    if (message instanceof VoteRequest request) {
      checkLineage(senderId, request.lastPosition(), request.recipientIncarnation());
      VoteRequestHandler.handleRequest(context, role, senderId, request);
    } else if (message.term() == getTerm()) {
      role = role.onMessage(senderId, message);
    } else if (message instanceof AppendRequest) {
      // Any message with the later term deposes the sender; a refused vote has no other effect.
      context.outbox().send(senderId, VoteRequestHandler.createResponse(context, 0, false));
    }
  }

  private void refuseLeader(int senderId, long term) {
    boolean hasOtherLeader = role.hasActiveLeader() && role.getLeaderId() != senderId;
    if (context.divergence().recordRefusal(senderId, term, hasOtherLeader)) {
      context.state().markDivergent(context.random().nextLong());
      role = new Follower(context);
    }
  }

  /**
   * Reports that a peer's log ends at {@code lastPosition} and names {@code loggedIncarnation} for
   * this node. If such reports supersede this disk, the node counts as damaged until it is admitted
   * again.
   */
  public void checkLineage(int peerId, LogPosition lastPosition, long loggedIncarnation) {
    if (!isSuspended && context.checkLineage(peerId, lastPosition, loggedIncarnation)) {
      role = new Follower(context);
    }
  }

  /** Reports whether the host of {@code peerId} refused the last connection attempt. */
  public void setConnectionRefused(int peerId, boolean isRefused) {
    context.possibleVoters().setConnectionRefused(peerId, isRefused);
  }

  /**
   * Reports the identity of this node or of a connected peer, for {@link
   * Membership#identityNamesById}.
   */
  public void setIdentityName(int id, String name) {
    context.announcements().setName(id, name);
  }

  /** Like {@link #setIdentityName}, for {@link Member#announcedAddresses}. */
  public void setAnnouncedAddress(int id, String address) {
    context.announcements().setAddress(id, address);
  }

  private void observeTerm(long term) {
    if (term > getTerm()) {
      context.advanceTerm(term);
      role = new Follower(context);
    }
  }

  /**
   * Reports a closed connection. If the peer is the leader, an election starts without delay. A
   * follower counts as inactive until it responds again.
   */
  public void onPeerDisconnected(int peerId) {
    context.announcements().removePeer(peerId);
    context.lineage().setReport(peerId, false);
    if (role instanceof Follower follower && peerId == follower.getLeaderId()) {
      follower.expireTimeout();
    } else if (role instanceof Leader leader) {
      leader.getFollowers().onDisconnected(peerId);
    }
  }

  /** Reports that every {@link LogWrite} through {@code sequence} is complete, marker included. */
  public void onPersisted(long sequence) {
    context.state().onPersisted(sequence);
  }

  /** Answers {@code read}. */
  public void onLogRead(LogRead read, List<LogEntry> entries) {
    log.completeRead(read, entries);
  }

  /** Acts on all events since the last call and returns the resulting work. */
  public RaftOutput drainOutput() {
    if (!isSuspended) {
      role = role.flush();
    }
    List<LogEntry> committedEntries =
        isDeliveryPaused ? List.of() : log.deliverCommitted(context.getNodeId());
    deliveryIncomplete =
        !committedEntries.isEmpty() && log.getDeliveredIndex() < log.getCommitIndex();
    log.evictUnusedEntries(
        role instanceof Leader leader ? leader.getMinMatchIndex() : Long.MAX_VALUE);
    LogWrite write = context.state().drainWrite(context.getNowNanos());
    return new RaftOutput(
        context.outbox().drainMessages(context.state().getPersistedSequence()),
        write,
        committedEntries,
        log.drainReads(),
        isVerified() ? context.reads().drainResult() : null,
        context.outbox().drainRequiredSnapshotIndex());
  }

  /** Withholds committed entries from {@link #drainOutput} while the state machine lags. */
  public void setDeliveryPaused(boolean paused) {
    isDeliveryPaused = paused;
  }

  /**
   * While {@code suspended}, the node ignores its peers and neither leads nor campaigns, so its
   * term and log do not change. To the others, that is a partition. A restart ends it.
   */
  public void setSuspended(boolean suspended) {
    if (suspended != isSuspended) {
      isSuspended = suspended;
      role = new Follower(context);
    }
  }

  /** Returns whether storage has completed every write of the current term, vote and log. */
  public boolean isFullyPersisted() {
    return context.state().isFullyPersisted();
  }

  /** Returns whether the last drain left committed entries behind, so another should follow. */
  public boolean hasCommittedEntries() {
    return deliveryIncomplete;
  }

  /**
   * Appends a command and returns its index. It is committed if and when an entry with that index
   * and the current term is delivered.
   *
   * @throws RefusedException if this node is not the leader
   */
  public long propose(byte[] payload) {
    return requireLeader().appendEntry(EntryType.COMMAND, payload);
  }

  /**
   * Returns whether the driver should start new proposals. It is false on a follower, during a
   * leadership transfer, while unsynced entries fill the cache, and after four election timeouts in
   * which no majority has synced toward a commit.
   */
  public boolean isAcceptingProposals() {
    return role instanceof Leader leader
        && !leader.getTransfer().isInProgress()
        && !leader.isQuorumStalled()
        && !log.isBacklogged();
  }

  /**
   * Returns whether this node leads, but no majority has synced toward a commit for eight election
   * timeouts. The driver must then refuse writes instead of holding them.
   */
  public boolean isWriteQuorumLost() {
    return role instanceof Leader leader
        && context.timeouts().isStallProlonged(leader.getQuorumStallNanos());
  }

  /**
   * Starts a linearizable read, in any role, and returns its id; see {@link RaftOutput.ReadIndex}.
   * The core retries it across leader changes and never fails it, so the driver needs a timeout.
   */
  public long requestRead() {
    return context.reads().addRead();
  }

  /** Returns the processes that may have served recent reads. It is valid until the next event. */
  public ReadRequesters getReadRequesters() {
    readRequesters.setLeaderTerm(isLeader() ? getTerm() : 0);
    return readRequesters;
  }

  /** Returns what a checkpoint of the state machine at {@code appliedIndex} must record. */
  public SnapshotMetadata getSnapshotMetadata(long appliedIndex) {
    return log.getSnapshotMetadata(appliedIndex);
  }

  /**
   * Forgets the entries through {@code index}, which a durable checkpoint must cover. Call it
   * before storage deletes them.
   */
  public void compactLog(long index) {
    log.compactThrough(index);
  }

  /**
   * Offers a downloaded checkpoint, which must already be durable on this node.
   *
   * @return whether the driver must replace the state machine with the checkpoint, before the next
   *     drain. It is false if this node leads, is suspended, has applied as much by now, or has
   *     another history.
   */
  public boolean installSnapshot(SnapshotMetadata snapshot) {
    if (isSuspended) {
      return false;
    }
    observeTerm(snapshot.position().term());
    if (isLeader()
        || snapshot.position().index() <= log.getDeliveredIndex()
        || log.contradictsCommittedEntries(snapshot.position())) {
      return false;
    }
    log.restoreSnapshot(snapshot);
    context.checkIncarnation();
    role = new Follower(context);
    return true;
  }

  /**
   * Adds the only learner. Like the other membership changes, it returns the index of its entry, or
   * throws {@link RefusedException}.
   */
  public long addLearner(int id, String address) {
    return new MembershipChanger(context, requireLeader()).addLearner(id, address);
  }

  /** Adds a replica, which is pending until the entry after the returned index. */
  public long addReplica(int id, String address) {
    return new MembershipChanger(context, requireLeader()).addReplica(id, address);
  }

  /**
   * On a leader, sets {@link Membership#isUpgraded} once {@code runsCurrentVersion} holds for every
   * other member and a membership change is possible. Call it periodically.
   */
  public void upgradeCluster(IntPredicate runsCurrentVersion) {
    if (role instanceof Leader leader && !getMembership().isUpgraded()) {
      new MembershipChanger(context, leader).upgradeCluster(runsCurrentVersion);
    }
  }

  /** Makes a learner that has caught up a voter. */
  public long promoteLearner(int id) {
    return new MembershipChanger(context, requireLeader()).promoteLearner(id);
  }

  /**
   * Removes a member for good. Keep it running until the committed membership lists it in {@link
   * Membership#removedIds}, one entry later. A leader that removes itself then transfers its
   * leadership.
   */
  public long removeMember(int id) {
    return new MembershipChanger(context, requireLeader()).removeMember(id);
  }

  /** Replaces {@link Membership#revokedNames}. */
  public long setRevokedNames(List<String> names) {
    return new MembershipChanger(context, requireLeader()).setRevokedNames(names);
  }

  /**
   * Starts a transfer to {@code targetId}, or to the most current fast voter for {@link
   * Member#NONE}.
   *
   * @throws RefusedException if this node is not the leader or there is no such healthy voter
   */
  public void transferLeadership(int targetId) {
    if (!requireLeader().getTransfer().tryStart(targetId)) {
      throw new RefusedException(
          RefusedException.Reason.NOT_READY,
          "no other reachable, verified voter"
              + (targetId == Member.NONE ? " exists" : " has id " + targetId));
    }
  }

  /** Names the members that campaign last, and that a transfer chooses only for lack of others. */
  public void setSlowIds(Set<Integer> slowIds) {
    context.campaignOrder().setSlowIds(slowIds);
  }

  /**
   * Does this node's part in replacing the leader with {@code successorId}. The leader starts a
   * transfer. The successor campaigns as if a transfer had reached it, without a pre-vote, so the
   * caller must know that it reaches a majority.
   *
   * @return whether a transfer or an election has started
   */
  public boolean tryReplaceLeader(int successorId) {
    if (role instanceof Leader leader) {
      return !leader.getTransfer().isInProgress() && leader.getTransfer().tryStart(successorId);
    }
    if (successorId != context.getNodeId()
        || getLeaderId() == Member.NONE
        || !getMembership().isVoter(successorId)
        || isCatchingUp()) {
      return false;
    }
    role = new Candidate(context, VoteKind.MAJORITY, new Ballot());
    return true;
  }

  /** Returns the age of the oldest unsynced write, or {@link Long#MAX_VALUE} during a catch-up. */
  public long getLocalLagNanos() {
    return isCatchingUp() || isDeliveryPaused || deliveryIncomplete
        ? Long.MAX_VALUE
        : context.state().getWriteDelayNanos(context.getNowNanos());
  }

  /** Returns whether this node is recovering, or lacks entries that its leader has committed. */
  public boolean isCatchingUp() {
    return !isVerified() || (role instanceof Follower follower && follower.isCatchingUp());
  }

  /**
   * Returns whether a majority of reachable, verified voters remains without node {@code id}.
   *
   * @throws RefusedException if this node is not the leader
   */
  public boolean isSafeToStop(int id) {
    FollowerSet followers = requireLeader().getFollowers();
    return getMembership().hasMajority(voterId -> voterId != id && followers.isHealthy(voterId));
  }

  /**
   * Returns whether {@code id} is this node, or a verified follower that responded recently.
   *
   * @throws RefusedException if this node is not the leader
   */
  public boolean isHealthy(int id) {
    return requireLeader().getFollowers().isHealthy(id);
  }

  public boolean hasActiveLeader() {
    return role.hasActiveLeader();
  }

  private Leader requireLeader() {
    if (role instanceof Leader leader) {
      return leader;
    }
    throw new RefusedException(
        RefusedException.Reason.NOT_LEADER, "node " + context.getNodeId() + " is not the leader");
  }

  public long getTerm() {
    return context.getTerm();
  }

  /** Returns the leader's id, or {@link Member#NONE}. */
  public int getLeaderId() {
    return role.getLeaderId();
  }

  public boolean isLeader() {
    return role instanceof Leader;
  }

  /** Returns whether this node leads and has delivered every entry of earlier terms. */
  public boolean isLeaderReady() {
    return role instanceof Leader leader && log.getDeliveredIndex() >= leader.getTermStartIndex();
  }

  /** Returns false while this node is recovering, when it must not answer clients. */
  public boolean isVerified() {
    return context.state().isVerified();
  }

  /**
   * Returns whether this node's log belongs to another history than the leader's, as after it ran
   * in a copy of the cluster. The node has then recorded that its disk is damaged and can never
   * follow that leader, so the driver must stop it.
   */
  public boolean hasDivergentHistory() {
    return context.state().isHistoryDivergent() && context.state().isFullyPersisted();
  }

  /** Returns the latest membership in the log, committed or not. */
  public Membership getMembership() {
    return context.getMembership();
  }

  /** Returns the membership at this node's commit index. */
  public Membership getCommittedMembership() {
    return log.getCommittedMembership();
  }

  public LogPosition getLastPosition() {
    return log.getLastPosition();
  }

  public long getIncarnation() {
    return context.state().getIncarnation();
  }

  /** Returns the index through which storage has reported the current log as synced. */
  public long getDurableIndex() {
    return log.getDurableIndex();
  }

  public RaftStatus getStatus() {
    return new RaftStatus(
        getReportedRole(),
        context.state().getDiskState(),
        getTerm(),
        getLeaderId(),
        log.getCommitIndex(),
        log.getLastIndex(),
        getMembership(),
        role instanceof Leader leader ? leader.getFollowers().getStatuses() : List.of(),
        context.coldStart().getUnreachableIds());
  }

  private RaftStatus.Role getReportedRole() {
    if (!isVerified()) {
      return RaftStatus.Role.RECOVERING;
    }
    if (isLeader()) {
      return RaftStatus.Role.LEADER;
    }
    if (!getMembership().isVoter(context.getNodeId())) {
      return context.isReplica() ? RaftStatus.Role.REPLICA : RaftStatus.Role.LEARNER;
    }
    return role instanceof Candidate ? RaftStatus.Role.CANDIDATE : RaftStatus.Role.FOLLOWER;
  }
}
