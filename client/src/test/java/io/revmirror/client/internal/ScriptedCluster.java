package io.revmirror.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Three {@link ScriptedNode}s, of which node 1 leads term 1, and one client's context. */
public final class ScriptedCluster implements AutoCloseable {
  public static final UUID CLUSTER_ID = new UUID(0, 1);
  public static final UUID OTHER_CLUSTER_ID = new UUID(0, 2);
  public static final long RECOVERED_REVISION = 1000;

  public final Scheduler scheduler = new Scheduler(1, Scheduler.TaskDelays.NEGLIGIBLE);
  public final List<ScriptedNode> nodes = new ArrayList<>();
  public final ClientContext context;
  public final ClusterConnections connections;

  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, MILLISECONDS.toNanos(1));

  /** The client is configured with the endpoints of nodes 1 to {@code endpointCount}. */
  public ScriptedCluster(int endpointCount) {
    List<Member> members =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new Member(id, new Endpoint("store" + id, 7400), true))
            .toList();
    for (Member member : members) {
      nodes.add(
          new ScriptedNode(
              member,
              new Machine(member.endpoint().host(), scheduler, network),
              new Welcome(CLUSTER_ID, member.id(), new Topology(1, 1, members))));
    }
    SimulatedProcess process = new Machine("client", scheduler, network).startProcess();
    process.allowDirectCalls();
    List<Endpoint> endpoints = members.stream().limit(endpointCount).map(Member::endpoint).toList();
    ClientConfig config =
        new ClientConfig(
            new ClusterSelector(endpoints, null),
            "client",
            SECONDS.toNanos(10),
            SECONDS.toNanos(3),
            process.createWorkerPool("application", 1),
            new ProcessHistory());
    context = new ClientContext(config, process, /* ownsEnvironment= */ false);
    connections = new ClusterConnections(context);
  }

  /** Starts the context with the components created so far, and lets it connect. */
  public void startClient() {
    context.start();
    scheduler.runForMillis(1000);
  }

  /** Runs long enough for a reaction that waits for the next tick, and for its round trips. */
  public void runTwoTicks() {
    scheduler.runFor(2 * ClientContext.TICK_NANOS);
  }

  public ScriptedNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  /**
   * Makes the name of endpoint {@code endpointId} resolve to a new machine, which answers with
   * {@code welcome}. The former machine keeps running.
   */
  public void reassignEndpoint(int endpointId, Welcome welcome) {
    Endpoint endpoint = getNode(endpointId).getEndpoint();
    Machine machine = new Machine(endpoint.host(), scheduler, network);
    nodes.set(
        endpointId - 1,
        new ScriptedNode(new Member(welcome.nodeId(), endpoint, true), machine, welcome));
  }

  public void announceLeader(long term, int leaderId) {
    nodes.forEach(node -> node.announceLeader(term, leaderId));
    runTwoTicks();
  }

  /** Makes the process see {@code revision}, as the reply to a commit does. */
  public void recordSeenRevision(long revision) {
    if (!connections.tryRecordRevision(connections.getLeader(), revision)) {
      throw new AssertionError("revision " + revision + " was refused");
    }
    connections.raiseMinReadRevision(revision);
  }

  /** Restarts {@code node} in {@link #OTHER_CLUSTER_ID}, as a recovery of its batches does. */
  public void recoverNode(ScriptedNode node) {
    SkippedRange range = new SkippedRange(node.getState().revision(), RECOVERED_REVISION);
    node.restartInCluster(OTHER_CLUSTER_ID);
    node.announceHistory(ClusterHistory.EMPTY.createSuccessor(CLUSTER_ID, range));
    node.commitRowAt(RECOVERED_REVISION);
  }

  public void commitRow() {
    nodes.forEach(ScriptedNode::commitRow);
    runTwoTicks();
  }

  /** Returns what all nodes have received of {@code type}, in order of node id. */
  public <M extends Message> List<M> getMessages(Class<M> type) {
    return nodes.stream()
        .flatMap(node -> node.getRequests(type).stream())
        .map(ScriptedNode.Request::message)
        .toList();
  }

  @Override
  public void close() {
    scheduler.runUntilDone(context.beginClose());
  }
}
