package io.revmirror.server.service;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import java.util.function.Supplier;

/**
 * Pushes a changed {@link ClusterHistory} ahead of the next message. The history changes before any
 * revision of a new epoch is visible, so a client knows the epoch of every revision that it
 * receives (P12).
 */
@SuppressWarnings("ReferenceEquality") // Each change creates a new instance.
final class HistoryAnnouncingConnection implements Connection {
  private final Connection delegate;
  private final Supplier<ClusterHistory> historySource;
  private volatile ClusterHistory announcedHistory;

  /** The first message must be a {@code Welcome} that is created after this call. */
  HistoryAnnouncingConnection(Connection delegate, Supplier<ClusterHistory> historySource) {
    this.delegate = delegate;
    this.historySource = historySource;
    announcedHistory = historySource.get();
  }

  @Override
  public void send(long requestId, Message message) {
    announceHistoryIfChanged();
    delegate.send(requestId, message);
  }

  @Override
  public void sendLazily(long requestId, Message message) {
    announceHistoryIfChanged();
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

  private void announceHistoryIfChanged() {
    if (historySource.get() != announcedHistory) {
      announceHistory();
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
