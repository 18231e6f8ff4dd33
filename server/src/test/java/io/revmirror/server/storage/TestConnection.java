package io.revmirror.server.storage;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.stream.BatchFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** One end of a connection. Until it is connected to another, it records what is sent. */
final class TestConnection implements Connection {
  private final EventLoop loop;
  private final int remotePort;
  private final List<Message> sentMessages = new ArrayList<>();
  private BiConsumer<Long, Message> receiver = (_, message) -> sentMessages.add(message);
  private Runnable closeAction = () -> {};
  private Identity identity = Identity.LOOPBACK;
  private int maxSentCount = Integer.MAX_VALUE;
  private boolean closed;
  private boolean usesPreviousVersion;

  TestConnection(EventLoop loop, int remotePort) {
    this.remotePort = remotePort;
    this.loop = loop;
  }

  void connectTo(TestConnection other, ConnectionHandler otherHandler, TestUplink uplink) {
    receiver =
        (requestId, message) ->
            uplink.transmitMessage(
                message,
                other.loop,
                delivered -> otherHandler.onMessage(other, requestId, delivered));
    closeAction =
        () -> {
          other.close();
          other.loop.execute(() -> otherHandler.onClose(other, null));
        };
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
      receiver.accept(requestId, message);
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
  public void selectPreviousVersion() {
    usesPreviousVersion = true;
  }

  @Override
  public boolean usesPreviousVersion() {
    return usesPreviousVersion;
  }

  @Override
  public Identity getIdentity() {
    return identity;
  }

  @Override
  public Endpoint getRemoteEndpoint() {
    return new Endpoint("mirror", remotePort);
  }

  @Override
  public EventLoop getEventLoop() {
    return loop;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      closeAction.run();
    }
  }
}
