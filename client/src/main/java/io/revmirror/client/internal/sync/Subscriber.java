package io.revmirror.client.internal.sync;

import io.revmirror.client.internal.replica.AnsweredProbe;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.stream.Subscribe;
import java.util.List;

/**
 * The consumer of a {@link Subscription}, which owns the position. It is called on the event loop,
 * and must not block. It calls {@link Subscription#disconnect} whenever its position changes other
 * than by {@link #onBatches}.
 */
interface Subscriber {
  /** Decides whether there is a source, and how soon a slow one is left. */
  enum State {
    /** It has no position, and takes no batches. */
    IDLE,
    /** It has not yet reached a probed revision, so the source may be reading its disk. */
    CATCHING_UP,
    /** It has caught up once, but is not known to be current. */
    STALE,
    CURRENT
  }

  State getState();

  /** Returns the keys whose changes it receives. */
  Scope getScope();

  /** Returns the revision after which the next batch is due. */
  long getRevision();

  /** Returns the request that continues after {@link #getRevision}. */
  Subscribe createRequest(RpcConnection connection);

  /** Returns the next probe, which is about to be sent on {@code connection}. */
  Probe createProbe(RpcConnection connection);

  /** The request has been sent on {@code connection}, which replaces any earlier source. */
  void onSourceChanged(RpcConnection connection);

  /**
   * Receives batches that arrived together. It checks that their history hashes continue its own.
   */
  void onBatches(List<ChangeBatch> batches);

  /** Receives the source's other pushes, which may precede batches that are not yet passed on. */
  void onPush(RpcConnection connection, Message message);

  /** Receives the first answer to a probe, unless a later probe has been answered. */
  void onProbeAnswered(RpcConnection connection, AnsweredProbe probe);

  /**
   * The probe of {@code sequence} has failed, and no later one has been answered.
   *
   * @param failureRevision the revision that {@code cause} reflects, or 0. The process has seen it.
   */
  void onProbeFailed(long sequence, RpcException cause, long failureRevision);

  /** No reachable node can continue after {@link #getRevision}. */
  void onHistoryUnavailable(RpcException cause);

  /** One node has refused the stream. The subscription tries the others. */
  void onAccessDenied(RpcException cause);
}
