package io.revmirror.systemtests.regressions;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.read.Probe;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.stream.BatchFrame;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.protocol.stream.Subscribed;
import io.revmirror.systemtests.faults.testbed.Progress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Subscribes to a node's stream at its current revision, and then stops reading its socket. */
final class StalledSubscriber implements RpcListener, AutoCloseable {
  private static final long TIMEOUT_NANOS = Progress.TIMEOUT.toNanos();

  private final Environment environment = SystemEnvironment.create(null);
  private final EventLoop loop = environment.createEventLoop("stalled-subscriber");
  private final Endpoint endpoint;
  private final ProbeReply start;
  private final RpcConnection connection;
  private final AtomicLong byteCount = new AtomicLong();
  private volatile long revision;
  private volatile boolean hasEnded;

  StalledSubscriber(Endpoint endpoint) {
    this.endpoint = endpoint;
    start =
        openConnection(RpcListener.NONE)
            .call(new Probe(0, "READY", 0, 0), ProbeReply.class, TIMEOUT_NANOS)
            .join();
    connection = subscribe();
    CompletableFuture.runAsync(() -> connection.setReadEnabled(false), loop).join();
  }

  /** Subscribes on a new connection, after the revision at which this subscriber was created. */
  RpcConnection subscribe() {
    RpcConnection opened = openConnection(this);
    opened
        .call(
            new Subscribe(start.revision(), start.historyHash(), Subscribe.Mode.REPLICA),
            Subscribed.class,
            TIMEOUT_NANOS)
        .join();
    return opened;
  }

  /** Reads until {@code lastRevision} has arrived or the node has ended the stream. */
  void readUntil(long lastRevision) {
    loop.execute(() -> connection.setReadEnabled(true));
    Progress.waitUntil(
        "revision " + lastRevision + " or an error", () -> hasEnded || revision >= lastRevision);
  }

  long getRevision() {
    return revision;
  }

  long getByteCount() {
    return byteCount.get();
  }

  @Override
  public void onPush(RpcConnection source, Message message) {
    if (message instanceof BatchFrame frame) {
      byteCount.addAndGet(frame.batch().getBytes().length);
      revision = frame.batch().getRevision();
    } else if (message instanceof Failure) {
      hasEnded = true;
    }
  }

  @Override
  public void onClose(RpcConnection source) {
    hasEnded = true;
  }

  @Override
  public void close() {
    environment.close();
  }

  private RpcConnection openConnection(RpcListener listener) {
    return RpcConnection.connect(
            environment.getNetwork(),
            loop,
            endpoint,
            Hello.forClient(null, "stalled"),
            TIMEOUT_NANOS,
            listener)
        .join();
  }
}
