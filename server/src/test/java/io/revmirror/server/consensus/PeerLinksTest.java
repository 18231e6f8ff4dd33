package io.revmirror.server.consensus;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.PeerRemoved;
import io.revmirror.protocol.cluster.PeerState;
import io.revmirror.protocol.cluster.RaftPayload;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.message.VoteResponse;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.NodeConfig;
import io.revmirror.server.RawClient;
import io.revmirror.server.StoreNode;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.storage.StorageFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 is real. The test plays node 2, whose listener runs release 0.6.0. */
class PeerLinksTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long HEARTBEAT_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final Endpoint ANY_PORT = new Endpoint("127.0.0.1", 0);
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final Hello PEER_HELLO = Hello.forPeer(CLUSTER_ID, 2);
  private static final long LOGGED_INCARNATION = 7;

  @TempDir Path directory;
  private final Environment environment = SystemEnvironment.create(null);
  private final EventLoop loop = environment.createEventLoop("node-2");
  private final Recorder listener = new Recorder();
  private final Endpoint peerEndpoint =
      environment.getNetwork().listen(ANY_PORT, List.of(loop), _ -> listener).getEndpoint();
  private StoreNode node;

  @AfterEach
  void stopNode() {
    try (environment) {
      if (node != null) {
        node.close();
      }
    }
  }

  @Test
  void dialFallsBackToThePreviousVersion() throws IOException {
    startNode(false);
    assertThat(listener.waitForVoteRequest().recipientIncarnation()).isEqualTo(LOGGED_INCARNATION);
    assertThat(listener.getMessages(Hello.class).map(Hello::version)).startsWith(7, 6);
  }

  @Test
  void callFallsBackToThePreviousVersion() {
    new RawClient(peerEndpoint).close();

    assertThat(listener.getMessages(Hello.class).map(Hello::version)).containsExactly(6, 5);
  }

  @Test
  void acceptsThePreviousVersionBeforeTheUpgrade() throws IOException {
    startNode(false);
    Recorder peer = dialNode(PEER_HELLO.withWireVersion(WireVersion.V0_6_0), 0, 0);

    assertThat(peer.waitForMessage(PeerState.class).recipientIncarnation())
        .isEqualTo(LOGGED_INCARNATION);
  }

  @ParameterizedTest
  @CsvSource({
    "PEER, 5, release 0.5.0; upgrade node 2 to 0.6.0",
    "PEER, 4, release 0.4.0; upgrade node 2 to 0.6.0",
    "PEER, 1, release 0.1.0; upgrade node 2 to 0.6.0",
    "CLIENT, 3, release 0.4.0; upgrade this program to 0.5.0 or later",
    "CLIENT, 1, release 0.1.0 or 0.2.0; upgrade this program to 0.5.0 or later",
    "CLIENT, 7, an unknown release; upgrade the nodes first"
  })
  void refusalOfAVersionNamesItsReleaseAndTheRemedy(Hello.Kind kind, int version, String expected)
      throws IOException {
    startNode(false);

    assertThat(
            dialNode(new Hello(version, kind, CLUSTER_ID, 2, ""), 0, 0)
                .waitForMessage(Failure.class))
        .isEqualTo(
            new Failure(
                ErrorCode.UNSUPPORTED_VERSION,
                "node 1 does not support protocol version " + version + " of " + expected));
  }

  @Test
  void upgradedClusterUsesThePreviousVersionOnlyWithClients() throws IOException {
    startNode(true);

    assertThat(
            dialNode(PEER_HELLO.withWireVersion(WireVersion.V0_6_0), 0, 0)
                .waitForMessage(Failure.class)
                .code())
        .isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
    await().atMost(TIMEOUT).until(() -> listener.getMessages(Hello.class).count() >= 3);
    assertThat(listener.getMessages(Hello.class).map(Hello::version)).containsOnly(7);
    new RawClient(
            node.getEndpoint(), null, Hello.forClient(null, "").withWireVersion(WireVersion.V0_6_0))
        .close();
  }

  @Test
  void secondProcessTakesTheLinkOnlyIfTheLogNamesItsIncarnation() throws IOException {
    startNode(true);
    Recorder first = dialNode(PEER_HELLO, 1, LOGGED_INCARNATION + 1);
    assertThat(first.waitForVoteRequest().recipientIncarnation()).isEqualTo(LOGGED_INCARNATION);

    Recorder formerHost = dialNode(PEER_HELLO, 2, LOGGED_INCARNATION + 2);
    assertThat(formerHost.closure).succeedsWithin(TIMEOUT);
    assertThat(formerHost.waitForMessage(PeerState.class).recipientIncarnation())
        .isEqualTo(LOGGED_INCARNATION);
    assertThat(formerHost.getMessages(RaftPayload.class)).isEmpty();
    assertThat(first.closure).isNotDone();

    dialNode(PEER_HELLO, 3, LOGGED_INCARNATION).waitForVoteRequest();
    assertThat(first.closure).succeedsWithin(TIMEOUT);
  }

  @Test
  void answersUnlistedPeerWhoseFirstStateArrivesAfterSeveralTicks() throws IOException {
    startNode(true);
    Recorder peer = new Recorder();
    Connection connection = environment.getNetwork().connect(node.getEndpoint(), loop, peer);
    connection.send(1, Hello.forPeer(CLUSTER_ID, 3));
    peer.waitForMessage(PeerState.class);
    // Node 1 redials node 2 on a tick.
    long dialCount = listener.getMessages(Hello.class).count();
    await().atMost(TIMEOUT).until(() -> listener.getMessages(Hello.class).count() > dialCount);
    sendHeartbeats(connection, new PeerState(List.of(1, 2, 3), peerEndpoint, 1, 1, 0, 0, 0));
    connection.send(
        Connection.PUSH_REQUEST_ID,
        new RaftPayload(
            RaftMessageCodec.encode(
                new VoteRequest(1, VoteKind.PRE_VOTE, 1, new LogPosition(0, 0)))));
    assertThat(RaftMessageCodec.decode(peer.waitForMessage(RaftPayload.class).bytes()))
        .isInstanceOf(VoteResponse.class);
  }

  @Test
  void reportsTheRemovalOfAReplicaOnlyAfterItsCommit() throws IOException {
    Membership membership =
        createMembership(true).withMember(new Member(3, "127.0.0.1:0", Member.Kind.REPLICA));
    startNode(membership);
    Recorder replica = dialNode(Hello.forPeer(CLUSTER_ID, 3), 3, 0);
    PeerState state = replica.waitForMessage(PeerState.class);
    LogEntry removal =
        new LogEntry(
            state.lastIndex() + 1,
            state.lastTerm() + 1,
            EntryType.MEMBERSHIP,
            membership.withoutMember(3).encode());
    Recorder leader = dialNode(PEER_HELLO, 2, LOGGED_INCARNATION);

    leader.sendEntry(new LogPosition(state.lastIndex(), state.lastTerm()), removal, 0);
    // The second PeerState follows the last message of the first heartbeat.
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                replica
                        .getMessages(PeerState.class)
                        .filter(next -> next.lastIndex() == removal.index())
                        .count()
                    >= 2);
    assertThat(replica.getMessages(PeerRemoved.class)).isEmpty();

    leader.sendEntry(
        new LogPosition(state.lastIndex(), state.lastTerm()), removal, removal.index());
    replica.waitForMessage(PeerRemoved.class);
  }

  private Membership createMembership(boolean isUpgraded) {
    return Membership.of(
            List.of(
                new Member(1, ANY_PORT.toString(), true),
                new Member(2, peerEndpoint.toString(), true)))
        .withIncarnation(2, LOGGED_INCARNATION)
        .withUpgraded(isUpgraded);
  }

  private void startNode(boolean isUpgraded) throws IOException {
    startNode(createMembership(isUpgraded));
  }

  private void startNode(Membership membership) throws IOException {
    NodeConfig defaults =
        NodeConfig.createDefault(
            1, Map.of(1, ANY_PORT, 2, peerEndpoint), directory.resolve("data"));
    NodeConfig config =
        defaults
            .withClientLoopCount(1)
            .withCommit(defaults.commit().withConflictWindowBytes(1 << 20))
            .withStorage(defaults.storage().withMarkerDirectory(directory.resolve("markers")));
    StorageFormat.formatDirectory(
        config.storage(), environment.getDisk(), new NodeIdentity(CLUSTER_ID, 1), membership);
    node = StoreNode.start(config, environment);
    node.getService().join();
  }

  private Recorder dialNode(Hello hello, long processId, long incarnation) {
    Recorder recorder = new Recorder();
    Connection connection = environment.getNetwork().connect(node.getEndpoint(), loop, recorder);
    connection.setWireVersion(requireNonNullElse(hello.findWireVersion(), WireVersion.CURRENT));
    connection.send(1, hello);
    if (recorder.waitForMessage(Message.class) instanceof Welcome) {
      recorder.waitForMessage(PeerState.class);
      sendHeartbeats(
          connection, new PeerState(List.of(1, 2), peerEndpoint, processId, incarnation, 0, 0, 0));
    }
    return recorder;
  }

  private void sendHeartbeats(Connection connection, PeerState state) {
    connection.send(Connection.PUSH_REQUEST_ID, state);
    loop.schedule(HEARTBEAT_INTERVAL_NANOS, () -> sendHeartbeats(connection, state));
  }

  /** Records all messages, and answers a {@link Hello} as 0.6.0 does. */
  private static final class Recorder implements ConnectionHandler {
    private final Queue<Message> messages = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Void> closure = new CompletableFuture<>();
    private volatile Connection lastConnection;

    @Override
    public void onMessage(Connection connection, long requestId, Message message) {
      lastConnection = connection;
      messages.add(message);
      if (message instanceof Hello hello && hello.findWireVersion() != WireVersion.V0_6_0) {
        connection.send(
            requestId, new Failure(ErrorCode.UNSUPPORTED_VERSION, "version " + hello.version()));
      } else if (message instanceof Hello hello) {
        connection.setWireVersion(WireVersion.V0_6_0);
        connection.send(requestId, new Welcome(CLUSTER_ID, 2, new Topology(0, 0, List.of())));
        if (hello.kind() == Hello.Kind.PEER) {
          connection.send(
              Connection.PUSH_REQUEST_ID, new PeerState(List.of(1, 2), ANY_PORT, 0, 0, 0, 0, 0));
        }
      }
    }

    @Override
    public void onClose(Connection connection, Throwable cause) {
      closure.complete(null);
    }

    void sendEntry(LogPosition previous, LogEntry entry, long commitIndex) {
      AppendRequest request =
          new AppendRequest(entry.term(), previous, List.of(entry), commitIndex, 0, 1, null, null);
      lastConnection.send(
          Connection.PUSH_REQUEST_ID, new RaftPayload(RaftMessageCodec.encode(request)));
    }

    <T> Stream<T> getMessages(Class<T> type) {
      return messages.stream().filter(type::isInstance).map(type::cast);
    }

    <T> T waitForMessage(Class<T> type) {
      return await()
          .atMost(TIMEOUT)
          .until(() -> getMessages(type).findFirst(), Optional::isPresent)
          .orElseThrow();
    }

    VoteRequest waitForVoteRequest() {
      return (VoteRequest) RaftMessageCodec.decode(waitForMessage(RaftPayload.class).bytes());
    }
  }
}
