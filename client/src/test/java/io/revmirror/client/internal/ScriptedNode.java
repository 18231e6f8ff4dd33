package io.revmirror.client.internal;

import io.revmirror.engine.Engine;
import io.revmirror.engine.EngineView;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.batch.ChangeBatchBuilder;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.store.OffHeapEngine;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.commit.CommitWindow;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.stream.Subscribed;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A simulated node that answers handshakes, probes and subscriptions from its own list of batches.
 * The test answers the other requests.
 */
public final class ScriptedNode implements ConnectionHandler {
  /** A received message. */
  public record Request<M extends Message>(Connection connection, long requestId, M message) {
    public void sendReply(Message reply) {
      connection.send(requestId, reply);
    }
  }

  private final Member member;
  private final Machine machine;
  private final List<Request<?>> requests = new ArrayList<>();
  private final Map<Class<?>, Message> fixedReplies = new HashMap<>();
  private final List<Connection> streams = new ArrayList<>();
  private final List<Connection> halfOpenConnections = new ArrayList<>();
  private final List<ChangeBatch> batches = new ArrayList<>();
  private Welcome welcome;
  private long streamDelayNanos;
  private ProbeReply state = computeState();

  ScriptedNode(Member member, Machine machine, Welcome welcome) {
    this.member = member;
    this.machine = machine;
    this.welcome = welcome;
    restartInCluster(welcome.clusterId());
  }

  public int getId() {
    return member.id();
  }

  public Endpoint getEndpoint() {
    return member.endpoint();
  }

  public Machine getMachine() {
    return machine;
  }

  public ProbeReply getState() {
    return state;
  }

  public int getStreamCount() {
    return streams.size();
  }

  public void restartInCluster(UUID clusterId) {
    welcome = new Welcome(clusterId, member.id(), welcome.topology(), welcome.history());
    machine.killProcess();
    streams.clear();
    SimulatedProcess process = machine.startProcess();
    process.getNetwork().listen(getEndpoint(), List.of(process.createEventLoop("node")), _ -> this);
  }

  public void announceLeader(long term, int leaderId) {
    Topology topology = new Topology(term, leaderId, welcome.topology().members());
    welcome = new Welcome(welcome.clusterId(), member.id(), topology, welcome.history());
    pushMessage(topology);
  }

  public void announceHistory(ClusterHistory history) {
    welcome = new Welcome(welcome.clusterId(), member.id(), welcome.topology(), history);
    pushMessage(history);
  }

  /** Pushes {@code message} on every connection that is not half-open. */
  public void pushMessage(Message message) {
    getRequests(Hello.class).stream()
        .filter(hello -> !halfOpenConnections.contains(hello.connection()))
        .forEach(hello -> sendMessage(hello.connection(), 0, message));
  }

  /** Drops all further messages of the present connections, except those of streams. */
  public void makeLinksHalfOpen() {
    makeConnectionsHalfOpen();
    halfOpenConnections.removeAll(streams);
  }

  /** Like {@link #makeLinksHalfOpen}, and also drops the requests of streams. */
  public void makeConnectionsHalfOpen() {
    getRequests(Hello.class).forEach(hello -> halfOpenConnections.add(hello.connection()));
  }

  /** Delays the later pushes and probe replies of streams, as a backlog of batches does. */
  public void setStreamDelay(long delayNanos) {
    streamDelayNanos = delayNanos;
  }

  public void closeStreams() {
    List.copyOf(streams).forEach(Connection::close);
    streams.clear();
  }

  /** Appends and streams a batch of one commit. */
  public void commitRow() {
    commitRowAt(state.revision() + 1);
  }

  /** Skips the revisions before {@code revision}, as after a recovery. */
  public void commitRowAt(long revision) {
    ChangeBatchBuilder builder = new ChangeBatchBuilder(state.revision(), state.historyHash());
    ChangeBatch batch =
        (revision > state.revision() + 1 ? builder.skipToRevision(revision) : builder)
            .beginCommit(TransactionId.NONE)
            .putRow(Keys.fromString("key" + revision), new byte[1], revision, 1)
            .endCommit()
            .build();
    batches.add(batch);
    state = computeState();
    streams.forEach(stream -> sendMessage(stream, 0, new BatchFrame(batch)));
  }

  /** Answers each later request of {@code type} with {@code reply}; null restores the default. */
  public void setFixedReply(Class<? extends Message> type, @Nullable Message reply) {
    fixedReplies.put(type, reply);
  }

  public <M extends Message> List<Request<M>> getRequests(Class<M> type) {
    return requests.stream()
        .filter(request -> type.isInstance(request.message()))
        .map(
            request ->
                new Request<>(
                    request.connection(), request.requestId(), type.cast(request.message())))
        .toList();
  }

  @Override
  public void onMessage(Connection connection, long requestId, Message message) {
    if (halfOpenConnections.contains(connection)) {
      return;
    }
    Request<?> request = new Request<>(connection, requestId, message);
    requests.add(request);
    Message fixedReply = fixedReplies.get(message.getClass());
    if (fixedReply != null) {
      request.sendReply(fixedReply);
      return;
    }
    switch (message) {
      case Hello _ -> {
        request.sendReply(welcome);
        connection.send(0, new CommitWindow(CommitWindow.MAX_SIZE, 0));
      }
      case Probe _ -> sendMessage(connection, requestId, state);
      case DelayProbe _ -> request.sendReply(new DelayProbe(state.revision()));
      case Subscribe subscribe -> {
        request.sendReply(new Subscribed());
        streams.add(connection);
        batches.stream()
            .filter(batch -> batch.getRevision() > subscribe.revision())
            .forEach(batch -> connection.send(0, new BatchFrame(batch)));
      }
      default -> {}
    }
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {
    streams.remove(connection);
  }

  private void sendMessage(Connection connection, long requestId, Message message) {
    if (streamDelayNanos > 0 && streams.contains(connection)) {
      connection
          .getEventLoop()
          .schedule(streamDelayNanos, () -> connection.send(requestId, message));
    } else {
      connection.send(requestId, message);
    }
  }

  private ProbeReply computeState() {
    try (Engine engine = OffHeapEngine.createEmpty(Engine.INITIAL_REVISION, 0)) {
      batches.forEach(engine::apply);
      EngineView view = engine.getWriterView();
      return new ProbeReply(view.getRevision(), view.getHistoryHash(), view.getDigest());
    }
  }
}
