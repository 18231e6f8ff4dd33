package io.revmirror.testkit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.RaftPayload;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.wire.Frame;
import io.revmirror.protocol.wire.FrameCodec;
import java.net.ConnectException;
import java.net.SocketException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Function;

/**
 * One side of a TCP connection. Every message passes through the real frame codec.
 *
 * <p>A side whose machine lost power sends nothing, so the other side stays half-open until one of
 * its packets reaches the restarted machine.
 */
final class SimulatedConnection implements Connection {
  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final Endpoint remoteEndpoint;
  private final Machine remoteMachine;
  private final PacketStream outbound;
  private final Queue<Runnable> unreadEvents = new ArrayDeque<>();
  private final Queue<Frame> lazyFrames = new ArrayDeque<>();
  private EventLoop loop;
  private ConnectionHandler handler;
  private SimulatedConnection peer;
  private byte[] duplicateFrame;
  private int unreadBytes;
  private boolean writable = true;
  private WireVersion wireVersion = WireVersion.CURRENT;
  private boolean readEnabled = true;
  private boolean closed;
  private boolean hasSentClose;

  SimulatedConnection(SimulatedProcess process, Endpoint remoteEndpoint, EventLoop loop) {
    this.process = process;
    this.network = process.machine.network;
    this.remoteEndpoint = remoteEndpoint;
    this.remoteMachine = network.getMachine(remoteEndpoint.host());
    this.outbound = new PacketStream(process.machine, remoteMachine);
    this.loop = loop;
  }

  void startConnecting(ConnectionHandler clientHandler) {
    handler = clientHandler;
    outbound.sendPacket(
        () -> {
          peer =
              remoteMachine.isRunning()
                  ? remoteMachine.getProcess().sockets.acceptConnection(this, process.getHost())
                  : null;
          if (peer == null) {
            new PacketStream(remoteMachine, process.machine)
                .sendPacket(() -> closeWithCause(new ConnectException("Connection refused")));
          }
        });
  }

  void openAccepted(
      SimulatedConnection client, Function<Connection, ConnectionHandler> handlerFactory) {
    peer = client;
    outbound.sendPacket(() -> client.receiveEvent(() -> client.handler.onOpen(client)));
    receiveEvent(
        () -> {
          handler = handlerFactory.apply(this);
          handler.onOpen(this);
        });
  }

  @Override
  public void sendLazily(long requestId, Message message) {
    lazyFrames.add(new Frame(requestId, message));
    loop.schedule(MAX_LAZY_DELAY_NANOS, this::flushLazyFrames);
  }

  @Override
  public void send(long requestId, Message message) {
    flushLazyFrames();
    sendMessage(requestId, message);
  }

  private void flushLazyFrames() {
    lazyFrames.forEach(frame -> sendMessage(frame.requestId(), frame.message()));
    lazyFrames.clear();
  }

  private void sendMessage(long requestId, Message message) {
    ByteWriter writer = new ByteWriter();
    FrameCodec.writeFrame(writer, requestId, process.sendInterceptor.apply(message), wireVersion);
    if (!closed) {
      byte[] frame = writer.toByteArray();
      sendFrame(message, frame);
      if (message instanceof RaftPayload && network.drawDuplication()) {
        // TCP duplicates nothing, but consensus is meant to tolerate a replay of an old message.
        sendFrame(message, duplicateFrame == null ? frame : duplicateFrame);
        duplicateFrame = process.scheduler.drawBoolean(0.5) ? frame : null;
      }
    }
  }

  @Override
  public boolean isWritable() {
    return writable && !closed;
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    scheduleRead();
  }

  @Override
  public void moveTo(EventLoop newLoop, ConnectionHandler newHandler) {
    loop = newLoop;
    handler = newHandler;
    loop.execute(() -> newHandler.onOpen(this));
    if (((SimulatedEventLoop) newLoop).isClosing()) {
      close();
    }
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
    return remoteMachine.getIdentity();
  }

  @Override
  public Endpoint getRemoteEndpoint() {
    return remoteEndpoint;
  }

  @Override
  public EventLoop getEventLoop() {
    return loop;
  }

  @Override
  public void close() {
    closeWithCause(null);
  }

  void reset() {
    closeWithCause(new SocketException("Connection reset"));
  }

  private void sendFrame(Message message, byte[] frame) {
    process.scheduler.addToFingerprint(Arrays.hashCode(frame));
    unreadBytes += frame.length;
    writable &= unreadBytes <= network.getHighWatermarkBytes();
    outbound.addBytes(network.getSizeModel().getSizeBytes(message, frame.length));
    sendEvent(
        () -> {
          acknowledgeBytes(frame.length);
          Frame decoded =
              FrameCodec.readBody(
                  new ByteReader(
                      frame, FrameCodec.PREFIX_BYTES, frame.length - FrameCodec.PREFIX_BYTES),
                  peer.wireVersion);
          SimulationLog.findCurrent().ifPresent(log -> log.traceFrame(process.getHost(), decoded));
          peer.handler.onMessage(peer, decoded.requestId(), decoded.message());
        });
  }

  /** Runs {@code event} on the loop of the other side, once it has read everything before it. */
  private void sendEvent(Runnable event) {
    outbound.sendPacket(
        () -> {
          if (peer != null) {
            peer.receiveEvent(event);
          }
        });
  }

  private void receiveEvent(Runnable event) {
    if (closed) {
      sendClose();
    } else {
      unreadEvents.add(event);
      scheduleRead();
    }
  }

  private void scheduleRead() {
    if (canRead()) {
      loop.execute(this::readEvents);
    }
  }

  private boolean canRead() {
    return readEnabled && !closed && !unreadEvents.isEmpty();
  }

  private void readEvents() {
    while (canRead() && loop.isInEventLoop()) {
      unreadEvents.remove().run();
    }
    scheduleRead();
  }

  private void acknowledgeBytes(int byteCount) {
    unreadBytes -= byteCount;
    if (!writable && unreadBytes <= network.getHighWatermarkBytes() / 2) {
      writable = true;
      loop.execute(this::notifyWritable);
    }
  }

  private void notifyWritable() {
    if (!loop.isInEventLoop()) {
      loop.execute(this::notifyWritable);
    } else if (!closed) {
      handler.onWritable(this);
    }
  }

  private void closeWithCause(Throwable cause) {
    if (closed) {
      return;
    }
    closed = true;
    process.sockets.removeConnection(this);
    if (cause != null || !process.isAlive()) {
      outbound.dropRandomSuffix();
    }
    sendClose();
    if (handler != null) {
      loop.execute(() -> handler.onClose(this, cause));
    }
  }

  private void sendClose() {
    if (!hasSentClose && process.machine.hasPower()) {
      hasSentClose = true;
      sendEvent(() -> peer.close());
    }
  }
}
