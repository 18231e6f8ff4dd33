package io.revmirror.server.service;

import io.revmirror.protocol.Message;

/** Is told of each commit that a node answers. It may run on any thread and must not block. */
@FunctionalInterface
public interface CommitObserver {
  /**
   * Reports one answered commit.
   *
   * @param reply a {@code Committed}, {@code Conflict} or {@code Failure}
   * @param latencyNanos the time from the arrival of the request until the reply
   */
  void onCommitAnswered(Message reply, long latencyNanos);
}
