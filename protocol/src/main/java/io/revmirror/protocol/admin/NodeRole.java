package io.revmirror.protocol.admin;

import java.util.Locale;

/** The role of a node as operators see it. Constants may only be appended. */
public enum NodeRole {
  LEADER,
  CANDIDATE,
  FOLLOWER,
  /** Receives the log and serves reads, but does not vote. */
  LEARNER,
  /** Has not yet proved that its disk is current, so it neither votes nor serves reads. */
  RECOVERING,
  /** Is loading its checkpoint, or asking its peers for the cluster id. */
  STARTING,
  /** Did not answer. */
  UNREACHABLE,
  /** Receives the log and serves mirrors and reads, but never votes. */
  REPLICA;

  /** Returns the name in lower case. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
