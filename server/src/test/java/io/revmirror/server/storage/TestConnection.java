package io.revmirror.server.storage;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.stream.BatchFrame;
import java.util.ArrayList;
import java.util.List;

/** Records the messages that a service sends. */
public final class TestConnection implements Connection {
  private final EventLoop loop;
  private final List<Message> sentMessages = new ArrayList<>();
  private Identity identity = Identity.LOOPBACK;
  private int maxSentCount = Integer.MAX_VALUE;
  private boolean closed;
  private WireVersion wireVersion = WireVersion.CURRENT;

  public TestConnection(EventLoop loop) {
    this.loop = loop;
  }

  List<Message> getSentMessages() {
    return sentMessages;
  }

  List<ChangeBatch> getSentBatches() {
    return sentMessages.stream()
        .filter(BatchFrame.class::isInstance)
        .map(frame -> ((BatchFrame) frame).batch())
        .toList();
  }

  /** Makes the connection unwritable once {@code maxSentCount} messages have been sent. */
  void setMaxSentCount(int maxSentCount) {
    this.maxSentCount = maxSentCount;
  }

  void setIdentity(Identity identity) {
    this.identity = identity;
  }

  @Override
  public void send(long requestId, Message message) {
    if (!closed) {
      sentMessages.add(message);
    }
  }

  @Override
  public boolean isWritable() {
    return sentMessages.size() < maxSentCount;
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void moveTo(EventLoop newLoop, ConnectionHandler handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setWireVersion(WireVersion version) {
    wireVersion = version;
  }

  @Override
  public WireVersion getWireVersion() {
    return wireVersion;
  }

  @Override
  public Identity getIdentity() {
    return identity;
  }

  @Override
  public Endpoint getRemoteEndpoint() {
    return new Endpoint("mirror", 0);
  }

  @Override
  public EventLoop getEventLoop() {
    return loop;
  }

  @Override
  public void close() {
    closed = true;
  }
}
