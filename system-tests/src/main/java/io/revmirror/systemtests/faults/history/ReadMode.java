package io.revmirror.systemtests.faults.history;

/** The freshness that a read asked for. Every read without a mirror is {@code FRESH}. */
public enum ReadMode {
  DEFAULT,
  FRESH,
  AT_LEAST,
  PINNED
}
