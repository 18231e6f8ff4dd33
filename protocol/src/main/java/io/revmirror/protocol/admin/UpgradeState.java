package io.revmirror.protocol.admin;

/** The progress of the rolling upgrade, as one node knows it. The ordinal is the wire encoding. */
public enum UpgradeState {
  /** The node runs an earlier version. */
  OUTDATED,
  /** The node runs the current version, but its membership does not record the upgrade. */
  PENDING,
  /** The membership records that every member runs the current version. */
  COMPLETE
}
