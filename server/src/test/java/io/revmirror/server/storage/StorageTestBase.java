package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** Creates nodes on one scheduler and network, and frees their engines after each test. */
abstract class StorageTestBase {
  final TestScheduler scheduler = new TestScheduler(1);
  final TestNetwork network = new TestNetwork(scheduler);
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
