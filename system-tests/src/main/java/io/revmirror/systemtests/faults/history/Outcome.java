package io.revmirror.systemtests.faults.history;

/** What a client was told about an attempt. */
public enum Outcome {
  COMMITTED,
  NOT_COMMITTED,
  UNKNOWN
}
