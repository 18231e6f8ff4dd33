package io.revmirror.client.internal.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.Keys;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.commit.CommitDeferred;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.CommitWindow;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.protocol.commit.SessionOpened;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.FetchReply;
import io.revmirror.protocol.stream.FetchRequest;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.stream.Subscribed;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes in one thread, on free loopback ports, which give a {@link WarmUpLoad} each kind of
 * reply in a fixed proportion. They close a connection whose {@link Hello} lacks their random
 * client name. The fields belong to the loop.
 */
final class StubCluster implements AutoCloseable {
  private static final int NODE_COUNT = 3;
  private static final long STREAM_DELAY_NANOS = 300_000;

  /** Long enough for the mirror to fetch the batches from another node. */
  private static final long STREAM_STALL_NANOS = MILLISECONDS.toNanos(8);

  private static final long ELECTION_NANOS = MILLISECONDS.toNanos(100);
  private static final long CLOSE_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final int WINDOW_SIZE = 24;

  private final Environment environment;
  private final EventLoop loop;
  private final UUID clusterId = UUID.randomUUID();
  private final String clientName = "warm-up-" + UUID.randomUUID();
  private final List<Member> members = new CopyOnWriteArrayList<>();
  private final List<ClientLink> links = new ArrayList<>();
  private final StubStore store = new StubStore();
  private ClusterHistory history = ClusterHistory.EMPTY.withEpoch(new ClusterHistory.Epoch(1, 1));
  private long term = 1;
  private int leaderId = 1;
  private int failedNodeId;
  private long requestCount;
  private long deliveryCount;
  private boolean isDeliveryScheduled;

  static {
    // Resolving the classes that close() names would allocate while the heap is full.
    var _ = List.of(OutOfMemoryError.class, LockSupport.class);
  }

  private StubCluster(Environment environment) {
    this.environment = environment;
    loop = environment.createEventLoop("revmirror-warm-up-store");
  }

  static StubCluster start() {
    return start(SystemEnvironment.create(null));
  }

  /** The result owns {@code environment}. */
  static StubCluster start(Environment environment) {
    StubCluster cluster = new StubCluster(environment);
    try {
      for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
        cluster.startNode(nodeId);
      }
      return cluster;
    } catch (RuntimeException | Error e) {
      cluster.close();
      throw e;
    }
  }

  List<Endpoint> getEndpoints() {
    return members.stream().map(Member::endpoint).toList();
  }

  String getClientName() {
    return clientName;
  }

  /** Closes the leader's connections, and elects the next node a little later. Thread-safe. */
  void failLeader() {
    loop.execute(
        () -> {
          if (leaderId != 0) {
            failedNodeId = leaderId;
            leaderId = 0;
            links.stream()
                .filter(link -> link.nodeId == failedNodeId)
                .forEach(link -> link.connection.close());
            links.forEach(ClientLink::pushState);
            loop.schedule(ELECTION_NANOS, this::electLeader);
          }
        });
  }

  /** Streams the batches of a bulk job. Thread-safe. */
  void runBulkJob() {
    loop.execute(
        () -> {
          store.addBulkJob();
          scheduleDelivery();
        });
  }

  @Override
  public void close() {
    // A warm-up often ends because the heap is full, and closing allocates too.
    while (true) {
      try {
        environment.close();
        return;
      } catch (OutOfMemoryError _) {
        LockSupport.parkNanos(CLOSE_RETRY_DELAY_NANOS);
      }
    }
  }

  private void startNode(int nodeId) {
    Endpoint endpoint =
        environment
            .getNetwork()
            .listen(
                new Endpoint("127.0.0.1", 0),
                List.of(loop),
                connection -> new ClientLink(nodeId, connection))
            .getEndpoint();
    members.add(new Member(nodeId, endpoint, true));
  }

  private void electLeader() {
    leaderId = failedNodeId % NODE_COUNT + 1;
    failedNodeId = 0;
    history = history.withEpoch(new ClusterHistory.Epoch(++term, store.getPendingRevision()));
    links.forEach(ClientLink::pushState);
  }

  private Topology getTopology() {
    return new Topology(term, leaderId, List.copyOf(members));
  }

  private void scheduleDelivery() {
    if (!isDeliveryScheduled) {
      isDeliveryScheduled = true;
      loop.schedule(
          ++deliveryCount % 50 == 0 ? STREAM_STALL_NANOS : STREAM_DELAY_NANOS,
          () -> {
            isDeliveryScheduled = false;
            links.forEach(ClientLink::streamBatches);
          });
    }
  }

  private final class ClientLink implements ConnectionHandler {
    private static final long NOT_SUBSCRIBED = Long.MAX_VALUE;

    private final int nodeId;
    private final Connection connection;
    private boolean isAccepted;
    private long streamedRevision = NOT_SUBSCRIBED;

    ClientLink(int nodeId, Connection connection) {
      this.nodeId = nodeId;
      this.connection = connection;
    }

    @Override
    public void onMessage(Connection source, long requestId, Message message) {
      if (!isAccepted) {
        acceptClient(requestId, message);
      } else if (message instanceof CommitRequest request && nodeId == leaderId) {
        answerCommit(requestId, request);
      } else if (requestId != Connection.PUSH_REQUEST_ID) {
        connection.send(requestId, createReply(message));
        streamBatches();
      }
    }

    @Override
    public void onClose(Connection source, @Nullable Throwable cause) {
      links.remove(this);
    }

    private void acceptClient(long requestId, Message message) {
      isAccepted =
          nodeId != failedNodeId
              && message instanceof Hello hello
              && hello.clientName().equals(clientName);
      if (isAccepted) {
        links.add(this);
        connection.send(requestId, new Welcome(clusterId, nodeId, getTopology(), history));
        pushState();
      } else {
        connection.close();
      }
    }

    private Message createReply(Message request) {
      return switch (request) {
        case Probe probe -> {
          store.discardBatchesThrough(probe.appliedRevision());
          yield store.getState();
        }
        case DelayProbe _ -> new DelayProbe(store.getPendingRevision());
        case Subscribe subscribe -> {
          streamedRevision = subscribe.revision();
          yield new Subscribed();
        }
        case FetchRequest fetch -> new FetchReply(store.getBatchesAfter(fetch.revision()));
        case OpenSession _ -> new SessionOpened(++requestCount);
        case ResolveRequest _ ->
            ++requestCount % 2 == 0
                ? new Resolved(true, store.getPendingRevision())
                : new Resolved(false, 0);
        default -> new Failure(ErrorCode.NOT_LEADER, "node " + nodeId + " is a stub");
      };
    }

    /** The moduli are prime, so that all combinations occur. */
    private void answerCommit(long requestId, CommitRequest request) {
      requestCount++;
      if (requestCount % 199 == 0) {
        connection.send(requestId, new Failure(ErrorCode.OVERLOADED, "the stub is overloaded"));
      } else if (requestCount % 3 == 0 && !request.readKeys().isEmpty()) {
        if (requestCount % 5 == 0) {
          pushMessage(new CommitDeferred(request.transactionId()));
        }
        byte[] key = request.readKeys().getFirst();
        connection.send(
            requestId, new Conflict(Keys.ROW_SPACE, key, store.getPendingRevision(), requestCount));
      } else {
        Committed reply = new Committed(store.addCommit(request.transactionId()), 0);
        if (request.allowsDelayedReply() && requestCount % 7 != 0) {
          connection.sendLazily(requestId, reply);
        } else {
          connection.send(requestId, reply);
        }
        scheduleDelivery();
      }
    }

    private void streamBatches() {
      if (streamedRevision < store.getPendingRevision()) {
        List<ChangeBatch> batches = store.getBatchesAfter(streamedRevision);
        streamedRevision = store.getPendingRevision();
        batches.forEach(batch -> pushMessage(new BatchFrame(batch)));
      }
    }

    private void pushState() {
      pushMessage(history);
      pushMessage(getTopology());
      pushMessage(new CommitWindow(WINDOW_SIZE, environment.nanoTime()));
    }

    private void pushMessage(Message message) {
      connection.send(Connection.PUSH_REQUEST_ID, message);
    }
  }
}
