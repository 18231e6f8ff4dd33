package io.revmirror.client.admin;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.NodeStatus;
import org.jspecify.annotations.Nullable;

/**
 * One node as an {@link AdminClient} found it.
 *
 * @param id 0 if the node did not answer and no other node lists its endpoint
 * @param detail why the node did not answer or is not ready; otherwise empty
 * @param status null if the node is starting or unreachable
 */
public record NodeReport(
    int id, Endpoint endpoint, NodeRole role, String detail, @Nullable NodeStatus status) {
  /** Returns whether the node is verified and has recently caught up with a majority. */
  public boolean isReady() {
    return status != null && status.ready();
  }

  String describeState() {
    return endpoint + " (" + role.getLabel() + "): " + detail;
  }
}
