package io.revmirror.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.OpenSession;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.commit.SessionOpened;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.rpc.RpcConnection;
import io.revmirror.protocol.rpc.RpcException;
import io.revmirror.protocol.rpc.RpcListener;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import io.revmirror.protocol.security.TlsConfig;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A blocking client of the wire protocol, for requests that the client library never sends. */
public final class RawClient implements AutoCloseable {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(30);

  private final Environment environment;
  private final RpcConnection connection;
  private final Queue<Message> pushes = new ConcurrentLinkedQueue<>();
  private long sessionId;
  private long lastSequence;

  public RawClient(Endpoint endpoint) {
    this(endpoint, null, Hello.forClient(null, "raw"));
  }

  public RawClient(Endpoint endpoint, TlsConfig tlsConfig, Hello hello) {
    environment = SystemEnvironment.create(tlsConfig);
    try {
      connection =
          RpcConnection.connect(
                  environment.getNetwork(),
                  environment.createEventLoop("raw-client"),
                  endpoint,
                  hello,
                  TIMEOUT_NANOS,
                  new RpcListener() {
                    @Override
                    public void onPush(RpcConnection source, Message message) {
                      pushes.add(message);
                    }
                  })
              .join();
    } catch (CompletionException e) {
      environment.close();
      throw RpcException.from(e);
    }
  }

  public CompletableFuture<Message> sendAsync(Message request) {
    return connection.call(request, TIMEOUT_NANOS);
  }

  public Message sendRequest(Message request) {
    return sendAsync(request).join();
  }

  /** Returns the code of a failure reply, or null for any other reply. */
  public ErrorCode getErrorCode(Message request) {
    return sendRequest(request) instanceof Failure failure ? failure.code() : null;
  }

  /** Returns the oldest message that the node has pushed, or null. */
  public Message pollPush() {
    return pushes.poll();
  }

  public void pushMessage(Message message) {
    connection.push(message);
  }

  public TransactionId createTransactionId() {
    if (sessionId == 0) {
      sessionId = ((SessionOpened) sendRequest(new OpenSession())).sessionId();
    }
    return new TransactionId(sessionId, ++lastSequence);
  }

  public CommitRequest createCommit(Write... writes) {
    return new CommitRequest(
        createTransactionId(),
        0,
        List.of(),
        0,
        List.of(),
        List.of(),
        List.of(),
        List.of(writes),
        Conflict.NO_GRANT,
        false,
        RetryTiming.UNKNOWN,
        "",
        null);
  }

  public long putRow(String key, byte[] value) {
    return ((Committed) sendRequest(createCommit(new Write.Put(Keys.fromString(key), value))))
        .revision();
  }

  @Override
  public void close() {
    environment.close();
  }
}
