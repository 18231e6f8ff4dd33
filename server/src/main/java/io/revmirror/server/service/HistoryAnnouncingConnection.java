package io.revmirror.server.service;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.AppliedRevision;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Pushes a changed {@link ClusterHistory} ahead of the next message. The history changes before any
 * revision of a new epoch is visible, so a client knows the epoch of every revision that it
 * receives (P12).
 *
 * <p>It also pushes the {@link AppliedRevision} ahead of a reply (P5). Every reply is created from
 * applied state, or waits until the pending state that decided it has been applied.
 */
@SuppressWarnings("ReferenceEquality") // Each change creates a new instance.
final class HistoryAnnouncingConnection implements Connection {
  private final Connection delegate;
  private final Supplier<ClusterHistory> historySource;
  private final LongSupplier revisionSource;
  private volatile ClusterHistory announcedHistory;
  private volatile long announcedRevision;

  /** The first message must be a {@code Welcome} that is created after this call. */
  HistoryAnnouncingConnection(
      Connection delegate, Supplier<ClusterHistory> historySource, LongSupplier revisionSource) {
    this.revisionSource = revisionSource;
    this.delegate = delegate;
    this.historySource = historySource;
    announcedHistory = historySource.get();
  }

  @Override
  public void send(long requestId, Message message) {
    announceState(requestId, message);
    delegate.send(requestId, message);
  }

  @Override
  public void sendLazily(long requestId, Message message) {
    announceState(requestId, message);
    delegate.sendLazily(requestId, message);
  }

  @Override
  public boolean isWritable() {
    return delegate.isWritable();
  }

  @Override
  public boolean isReceivingMessage(long maxIdleNanos) {
    return delegate.isReceivingMessage(maxIdleNanos);
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    delegate.setReadEnabled(enabled);
  }

  @Override
  public void moveTo(EventLoop loop, ConnectionHandler handler) {
    delegate.moveTo(loop, handler);
  }

  @Override
  public void setWireVersion(WireVersion version) {
    delegate.setWireVersion(version);
  }

  @Override
  public WireVersion getWireVersion() {
    return delegate.getWireVersion();
  }

  @Override
  public Identity getIdentity() {
    return delegate.getIdentity();
  }

  @Override
  public Endpoint getRemoteEndpoint() {
    return delegate.getRemoteEndpoint();
  }

  @Override
  public EventLoop getEventLoop() {
    return delegate.getEventLoop();
  }

  @Override
  public void close() {
    delegate.close();
  }

  /** The revision is loaded first, so that the announced history covers it. */
  private void announceState(long requestId, Message message) {
    long revision =
        requestId != PUSH_REQUEST_ID && AppliedRevision.isRequiredBefore(message)
            ? revisionSource.getAsLong()
            : 0;
    if (historySource.get() != announcedHistory) {
      announceHistory();
    }
    if (revision > announcedRevision && getWireVersion().isAtLeast(WireVersion.V0_7_0)) {
      // The reply flushes it. A race can only lower the field, which causes a redundant push.
      delegate.sendLazily(PUSH_REQUEST_ID, new AppliedRevision(revision));
      announcedRevision = revision;
    }
  }

  /** The field changes after the push, so that no other thread's message overtakes it. */
  private synchronized void announceHistory() {
    ClusterHistory history = historySource.get();
    if (history != announcedHistory && getWireVersion().isAtLeast(WireVersion.V0_6_0)) {
      delegate.send(PUSH_REQUEST_ID, history);
    }
    announcedHistory = history;
  }
}
