package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.Scheduler.TaskDelays;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** Creates nodes on one scheduler and network, and frees their engines after each test. */
abstract class StorageTestBase {
  final Scheduler scheduler = new Scheduler(1, TaskDelays.NEGLIGIBLE);
  final SimulatedNetwork network = new SimulatedNetwork(scheduler, TestNode.ROUND_TRIP_NANOS);
  final TestHistory history;
  private final List<TestNode> nodes = new ArrayList<>();

  StorageTestBase(int valueBytes) {
    history = new TestHistory(valueBytes);
  }

  /** Starts a node whose log holds the history up to {@code revision}. */
  TestNode startNode(StorageConfig config, long revision) throws IOException {
    TestNode node = new TestNode(nodes.size() + 1, scheduler, network, history, config);
    nodes.add(node);
    node.commitThrough(revision);
    return node;
  }

  TestNode startNode(long revision) throws IOException {
    return startNode(TestNode.SMALL_CONFIG, revision);
  }

  SimulatedProcess startClientProcess() {
    return new Machine("client" + network.getMachines().size(), scheduler, network).startProcess();
  }

  static void assertLastFailure(TestConnection connection, ErrorCode expectedCode) {
    assertThat(connection.getSentMessages().getLast())
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(expectedCode));
  }

  @AfterEach
  void closeNodes() {
    nodes.forEach(TestNode::close);
  }
}
