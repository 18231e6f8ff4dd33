package io.revmirror.cli.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.TerminalText;
import io.revmirror.cli.command.UsageException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.protocol.admin.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A command that uses an {@link AdminClient}. */
abstract class AdminCommand extends Subcommand {
  private static final int PROGRESS_INTERVAL_SECONDS = 5;

  abstract void runWithClient(AdminClient admin) throws IOException;

  @Override
  protected final void run() throws IOException {
    try (AdminClient admin =
        AdminClient.create(
            getInvocation().getEndpoints(),
            getInvocation().getTlsConfig(),
            getInvocation().getExpectedClusterId())) {
      runWithClient(admin);
    }
  }

  /** Waits for {@code operation}, and meanwhile prints the nodes' long-running work. */
  final <T> T joinWithProgress(AdminClient admin, CompletableFuture<T> operation) {
    while (true) {
      CompletableFuture<?> timer =
          new CompletableFuture<>().completeOnTimeout(true, PROGRESS_INTERVAL_SECONDS, SECONDS);
      CompletableFuture<ClusterStatus> status = timer.thenCompose(_ -> admin.getStatus());
      CompletableFuture.anyOf(operation, status).handle((_, _) -> true).join();
      if (operation.isDone()) {
        timer.cancel(false);
        return operation.join();
      }
      if (!status.isCompletedExceptionally()) {
        status.join().nodes().forEach(this::printActivity);
      }
    }
  }

  private void printActivity(NodeReport node) {
    NodeStatus status = DefaultNodeReport.getStatus(node);
    if (status != null && !status.activity().isEmpty()) {
      getErrorOutput()
          .println(
              TerminalText.escapeControlCharacters("node " + node.id() + ": " + status.activity()));
    }
  }

  static Duration toTimeout(int timeoutSeconds) {
    if (timeoutSeconds < 0) {
      throw new UsageException("--timeout must not be negative: " + timeoutSeconds);
    }
    return Duration.ofSeconds(timeoutSeconds);
  }

  static int requireNodeId(int nodeId) {
    if (nodeId <= 0) {
      throw new UsageException("a node id must be positive: " + nodeId);
    }
    return nodeId;
  }
}
