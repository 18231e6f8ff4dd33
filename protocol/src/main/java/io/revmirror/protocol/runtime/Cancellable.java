package io.revmirror.protocol.runtime;

/** A scheduled task. */
public interface Cancellable {
  /** Prevents the task from running, unless it has already started. */
  void cancel();
}
