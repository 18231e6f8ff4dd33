package io.revmirror.server.admin;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.admin.VerifyReply;
import io.revmirror.server.consensus.FailureReplies;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.index.IndexVerifier;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Recomputes a node's digest and indexes from its rows, on a worker and one request at a time. */
final class ReplicaVerifier {
  private final RaftDriver driver;
  private final Executor worker;
  private boolean isRunning;

  ReplicaVerifier(RaftDriver driver, Executor worker) {
    this.driver = driver;
    this.worker = worker;
  }

  void verifyReplica(Consumer<Message> receiver) {
    if (isRunning) {
      receiver.accept(
          new Failure(
              ErrorCode.OVERLOADED,
              "node " + driver.getContext().getNodeId() + " is already running a verification"));
      return;
    }
    isRunning = true;
    Consumer<Message> onFinished = receiver.andThen(_ -> isRunning = false);
    driver
        .getHandle()
        .getReadBarrier()
        .waitUntilCurrent(() -> startVerification(onFinished), onFinished::accept);
  }

  private void startVerification(Consumer<Message> onFinished) {
    EngineView view = driver.getHandle().getEngine().openView();
    List<Integer> divergentNodeIds = driver.getReplica().getDigestMonitor().getDivergentNodeIds();
    DiskTasks.handleResult(
        DiskTasks.submitTask(worker, () -> verifyView(view, divergentNodeIds)),
        driver.getContext().coreLoop(),
        onFinished::accept,
        exception -> onFinished.accept(FailureReplies.fromException(exception)));
  }

  private VerifyReply verifyView(EngineView view, List<Integer> divergentNodeIds) {
    try (view) {
      List<String> problems = new ArrayList<>(IndexVerifier.findMismatches(view));
      long recomputedDigest = view.recomputeDigest();
      if (recomputedDigest != view.getDigest()) {
        problems.add(
            "the data has digest %016x, but the maintained digest is %016x"
                .formatted(recomputedDigest, view.getDigest()));
      }
      for (byte[] prefix : view.getTrackedKeyspaces().getPrefixes()) {
        Scope keyspace = Scope.of(List.of(prefix));
        OptionalLong digest = view.findDigest(keyspace);
        if (digest.isPresent() && digest.getAsLong() != view.recomputeDigest(keyspace)) {
          problems.add("the data of keyspace " + keyspace + " differs from its maintained digest");
        }
      }
      if (!divergentNodeIds.isEmpty()) {
        problems.add(StatusReporter.describeDivergence(divergentNodeIds));
      }
      return new VerifyReply(
          driver.getContext().getNodeId(),
          view.getRevision(),
          view.getRowCount(),
          recomputedDigest,
          problems);
    }
  }
}
