package io.revmirror.cli.admin;

import io.revmirror.cli.command.Subcommand;
import io.revmirror.cli.command.UsageException;
import io.revmirror.client.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;

/** A command that uses an {@link AdminClient}. */
abstract class AdminCommand extends Subcommand {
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
