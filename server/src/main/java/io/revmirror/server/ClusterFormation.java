package io.revmirror.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.InitRequest;
import io.revmirror.protocol.cluster.FoundingProposal;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.server.consensus.CoreLoop;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.service.FormationHandler;
import io.revmirror.server.storage.FoundingFile;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node with an empty data directory its cluster id, from {@link ClusterIdDiscovery} or from
 * {@code init}. Its state is confined to the core loop.
 *
 * <p>{@code init} is a two-phase commit. The configured node with the lowest id coordinates it, and
 * the others forward the request there, so concurrent commands cannot found two clusters.
 *
 * <ol>
 *   <li>Every configured node saves the proposed id in its {@link FoundingFile}. It refuses unless
 *       it is empty and has the same {@code members}. A saved proposal binds the node to nothing.
 *   <li>The coordinator formats its directory, which is the commit point.
 *   <li>Each other node formats its own once it discovers the id that it has saved. That needs
 *       neither the command nor the same process.
 * </ol>
 */
final class ClusterFormation implements FormationHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFormation.class);
  private static final long PROPOSAL_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long FORWARD_TIMEOUT_NANOS = PROPOSAL_TIMEOUT_NANOS + SECONDS.toNanos(2);

  /** Exceeds the interval at which a node dials a peer that refuses it. */
  private static final long PEER_HELLO_RETENTION_NANOS = SECONDS.toNanos(5);

  private final NodeConfig config;
  private final Environment environment;
  private final CoreLoop coreLoop;
  private final FoundingFile foundingFile;
  private final Consumer<UUID> onClusterId;
  private final List<Member> members;
  private final ClusterIdDiscovery discovery;

  /** The same for all attempts of a process, so a delayed proposal replaces no later one. */
  private @Nullable UUID ownProposalId;

  private @Nullable UUID clusterId;
  private @Nullable Hello lastPeerHello;
  private long lastPeerHelloNanos;

  ClusterFormation(
      NodeConfig config, Environment environment, CoreLoop coreLoop, Consumer<UUID> onClusterId) {
    this.config = config;
    this.environment = environment;
    this.coreLoop = coreLoop;
    this.onClusterId = onClusterId;
    foundingFile = new FoundingFile(config.storage(), environment.getDisk());
    members =
        config.members().entrySet().stream()
            .map(entry -> new Member(entry.getKey(), entry.getValue(), true))
            .toList();
    discovery = new ClusterIdDiscovery(config, environment, coreLoop, this::adoptClusterId);
  }

  void start() {
    coreLoop.execute(discovery::queryPeers);
  }

  @Override
  public void handleInit(Consumer<Message> receiver) {
    coreLoop.execute(
        () -> {
          Member coordinator = members.getFirst();
          if (coordinator.id() == config.nodeId()) {
            proposeCluster(receiver);
          } else {
            var _ =
                callMember(coordinator, new InitRequest(), FORWARD_TIMEOUT_NANOS)
                    .thenAccept(receiver);
          }
        });
  }

  @Override
  public void handleProposal(FoundingProposal proposal, Consumer<Message> receiver) {
    coreLoop.execute(() -> receiver.accept(saveProposal(proposal)));
  }

  @Override
  public void recordPeerHello(Hello hello) {
    coreLoop.execute(
        () -> {
          lastPeerHello = hello;
          lastPeerHelloNanos = environment.nanoTime();
        });
  }

  private void proposeCluster(Consumer<Message> receiver) {
    if (ownProposalId == null) {
      ownProposalId = generateClusterId(environment.getRandom());
    }
    UUID proposalId = ownProposalId;
    List<CompletableFuture<Message>> votes =
        members.stream().map(member -> requestVote(member, proposalId)).toList();
    DiskTasks.handleResult(
        CompletableFuture.allOf(votes.toArray(CompletableFuture<?>[]::new)),
        coreLoop,
        _ ->
            receiver.accept(
                decideProposal(proposalId, votes.stream().map(CompletableFuture::join).toList())),
        coreLoop::stopNode);
  }

  private CompletableFuture<Message> requestVote(Member member, UUID proposalId) {
    FoundingProposal proposal = new FoundingProposal(proposalId, member.id(), members);
    return member.id() == config.nodeId()
        ? CompletableFuture.completedFuture(saveProposal(proposal))
        : callMember(member, proposal, PROPOSAL_TIMEOUT_NANOS);
  }

  private Message decideProposal(UUID proposalId, List<Message> votes) {
    List<Failure> refusals =
        votes.stream().filter(Failure.class::isInstance).map(Failure.class::cast).toList();
    if (clusterId == null && !refusals.isEmpty()) {
      return new Failure(
          refusals.getFirst().code(),
          "init founds a cluster only if every node in `members` is running and empty: "
              + String.join("; ", refusals.stream().map(Failure::message).toList()));
    }
    if (clusterId == null) {
      LOGGER.info("Node {} founds cluster {}", config.nodeId(), proposalId);
      adoptClusterId(proposalId);
    }
    return new Success();
  }

  private Message saveProposal(FoundingProposal proposal) {
    if (clusterId != null) {
      return createRefusal(ErrorCode.NOT_READY, "belongs to cluster " + clusterId);
    }
    if (proposal.recipientId() != config.nodeId() || !proposal.members().equals(members)) {
      return createRefusal(
          ErrorCode.PRECONDITION_FAILED,
          "has the members %s, but was asked as node %d of %s"
              .formatted(
                  describeMembers(members),
                  proposal.recipientId(),
                  describeMembers(proposal.members())));
    }
    // A replica, or a voter that `members` omits, may hold the only copy of the data.
    if (lastPeerHello != null
        && environment.nanoTime() - lastPeerHelloNanos < PEER_HELLO_RETENTION_NANOS) {
      return createRefusal(
          ErrorCode.NOT_READY,
          "is dialed by node %d of cluster %s"
              .formatted(lastPeerHello.nodeId(), lastPeerHello.clusterId()));
    }
    try {
      foundingFile.saveProposal(
          new NodeIdentity(proposal.clusterId(), config.nodeId()),
          StoreNode.createFoundingMembership(config));
    } catch (IOException e) {
      return createRefusal(ErrorCode.PRECONDITION_FAILED, "cannot be a founder: " + e);
    }
    return new Success();
  }

  private void adoptClusterId(UUID id) {
    if (clusterId == null) {
      clusterId = id;
      discovery.stop();
      onClusterId.accept(id);
    }
  }

  /** The future never fails: an error becomes a {@link Failure}. */
  private CompletableFuture<Message> callMember(Member member, Message request, long timeoutNanos) {
    return RpcConnection.callWithoutHandshake(
            environment.getNetwork(),
            coreLoop.getUnguardedLoop(),
            member.endpoint(),
            request,
            timeoutNanos)
        .exceptionally(
            error -> {
              RpcException failure = RpcException.from(error);
              return new Failure(
                  failure.getCode(),
                  "node " + member.id() + " did not answer: " + failure.getMessage());
            });
  }

  private Failure createRefusal(ErrorCode code, String cause) {
    return new Failure(code, "node " + config.nodeId() + " " + cause);
  }

  private static List<String> describeMembers(List<Member> members) {
    return members.stream().map(member -> member.id() + "=" + member.endpoint()).toList();
  }

  /** Returns a version 4 UUID, because version 7 marks a restored cluster. */
  private static UUID generateClusterId(RandomGenerator random) {
    return new UUID(
        (random.nextLong() & ~0xF000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE);
  }
}
