package io.revmirror.client.admin;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.NodeRole;
import java.util.OptionalLong;

/** One node as an {@link AdminClient} found it. */
public abstract class NodeReport {
  private final int id;
  private final Endpoint endpoint;
  private final NodeRole role;
  private final String detail;

  /** Only the library extends this class. */
  protected NodeReport(int id, Endpoint endpoint, NodeRole role, String detail) {
    this.id = id;
    this.endpoint = endpoint;
    this.role = role;
    this.detail = detail;
  }

  /** Returns 0 if the node did not answer and no other node lists its endpoint. */
  public final int id() {
    return id;
  }

  public final Endpoint endpoint() {
    return endpoint;
  }

  public final NodeRole role() {
    return role;
  }

  /** Returns why the node did not answer or is not ready; otherwise an empty string. */
  public final String detail() {
    return detail;
  }

  /** Returns whether the node is verified and has recently caught up with a majority. */
  public abstract boolean isReady();

  /** Returns whether the node leads and accepts commits. */
  public abstract boolean acceptsCommits();

  /** Returns the node's term, unless it is starting or unreachable. */
  public abstract OptionalLong term();

  /** Returns the node's applied revision, unless it is starting or unreachable. */
  public abstract OptionalLong revision();

  @Override
  public final String toString() {
    return endpoint + " (" + role.getLabel() + "): " + detail;
  }
}
