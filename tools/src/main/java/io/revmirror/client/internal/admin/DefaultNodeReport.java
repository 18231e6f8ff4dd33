package io.revmirror.client.internal.admin;

import io.revmirror.client.admin.NodeReport;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.security.Identity;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A report with the node's whole status message, for the product's own tools. */
public final class DefaultNodeReport extends NodeReport {
  private final @Nullable NodeStatus status;
  private Identity identity = Identity.LOOPBACK;

  DefaultNodeReport(
      int id, Endpoint endpoint, NodeRole role, String detail, @Nullable NodeStatus status) {
    super(id, endpoint, role, detail);
    this.status = status;
  }

  /** Creates the report of a node that has answered. */
  DefaultNodeReport(Endpoint endpoint, NodeCaller.Answer<NodeStatus> answer) {
    this(
        answer.reply().nodeId(),
        endpoint,
        answer.reply().role(),
        answer.reply().detail(),
        answer.reply());
    identity = answer.identity();
  }

  /** Returns the identity in the node's certificate, if it has answered. */
  static Identity getIdentity(NodeReport report) {
    return ((DefaultNodeReport) report).identity;
  }

  /** Returns null if the node of {@code report} is starting or unreachable. */
  public static @Nullable NodeStatus getStatus(NodeReport report) {
    return ((DefaultNodeReport) report).status();
  }

  /** The benchmark harness calls this method by name. */
  public @Nullable NodeStatus status() {
    return status;
  }

  @Override
  public boolean isReady() {
    return status != null && status.ready();
  }

  @Override
  public boolean acceptsCommits() {
    return status != null && status.acceptsCommits();
  }

  @Override
  public OptionalLong term() {
    return status == null ? OptionalLong.empty() : OptionalLong.of(status.topology().term());
  }

  @Override
  public OptionalLong revision() {
    return status == null ? OptionalLong.empty() : OptionalLong.of(status.replica().revision());
  }
}
