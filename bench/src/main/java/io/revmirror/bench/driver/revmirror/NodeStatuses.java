package io.revmirror.bench.driver.revmirror;

import io.revmirror.client.admin.NodeReport;
import io.revmirror.protocol.admin.NodeStatus;
import org.jspecify.annotations.Nullable;

/** Reads status messages with the client library of any version that the harness runs on. */
public final class NodeStatuses {
  private NodeStatuses() {}

  /** Uses reflection, because the class that declares the method differs between versions. */
  public static @Nullable NodeStatus getStatus(NodeReport report) {
    try {
      return (NodeStatus) report.getClass().getMethod("status").invoke(report);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call status() of " + report.getClass(), e);
    }
  }
}
