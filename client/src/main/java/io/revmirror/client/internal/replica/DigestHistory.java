package io.revmirror.client.internal.replica;

import io.revmirror.protocol.read.ProbeReply;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The state of a replica after each recent batch, since a probe reply may trail the stream. */
final class DigestHistory {
  private static final int CAPACITY = 4096;

  private final Deque<ProbeReply> states = new ArrayDeque<>();

  void recordState(long revision, long historyHash, long digest) {
    if (states.size() == CAPACITY) {
      states.removeLast();
    }
    states.addFirst(new ProbeReply(revision, historyHash, digest));
  }

  /** Returns the reply that a store with equal content gives at {@code revision}, if known. */
  @Nullable ProbeReply findState(long revision) {
    for (ProbeReply state : states) {
      if (state.revision() <= revision) {
        return state;
      }
    }
    return null;
  }

  void clear() {
    states.clear();
  }
}
