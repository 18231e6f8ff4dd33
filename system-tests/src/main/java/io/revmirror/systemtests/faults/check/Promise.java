package io.revmirror.systemtests.faults.check;

/** The properties that a history is checked against; docs/guarantees.md defines them. */
public enum Promise {
  P1_DURABLE,
  P2_RESOLVABLE,
  P3_SERIALIZABLE,
  P4_ONE_REVISION,
  P5_MONOTONIC,
  P6_OWN_COMMITS,
  P7_FRESH_READS,
  P8_BOUNDED_STALENESS,
  P9_NO_QUEUEING,
  P10_REVOCATION_BARRIER,
  P11_CURRENT_TRANSACTIONS,
  P13_SCOPE,
  P14_SCHEMA,
  P15_EXPIRY,
  P16_LEASE,
  COMPLETE_NOTIFICATIONS,
  UNIQUE_INDEXES,
  COMPLETE_BACKUPS,
  ACCESS_CONTROL
}
