package io.revmirror.etcd;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Server;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.netty.handler.ssl.SslProvider;
import io.revmirror.engine.model.Limits;
import io.revmirror.etcd.call.Caller;
import io.revmirror.etcd.call.CallerInterceptor;
import io.revmirror.etcd.call.ConnectionPinger;
import io.revmirror.etcd.call.CredentialMonitor;
import io.revmirror.etcd.call.EndedStreamCloser;
import io.revmirror.etcd.call.Http2Transport;
import io.revmirror.etcd.call.MonotonicRevision;
import io.revmirror.etcd.call.RequestMarshaller;
import io.revmirror.etcd.call.RequestMeter;
import io.revmirror.etcd.call.UnaryResponder;
import io.revmirror.etcd.kv.KvService;
import io.revmirror.etcd.watch.WatchService;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.HostAddresses;
import io.revmirror.protocol.runtime.WorkerPool;
import io.revmirror.protocol.security.TlsReloader;
import io.revmirror.server.service.StoreService;
import java.io.IOException;
import java.net.BindException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the etcd v3 gRPC API of one node, under the access rules of its main port: mutual TLS, or
 * loopback only. gRPC answers every method that is not registered here with {@code UNIMPLEMENTED}.
 */
public final class EtcdServer implements AutoCloseable {
  private static final int READER_THREAD_COUNT = 4;
  private static final int WATCH_LOOP_COUNT = 2;
  private static final int MAX_CONNECTION_COUNT = 16_384;
  private static final int CALL_OVERHEAD_BYTES = 2 << 10;
  private static final int MAX_REQUEST_BYTES = Limits.MAX_COMMIT_BYTES;

  private static final Logger LOGGER = LoggerFactory.getLogger(EtcdServer.class);

  private final Http2Transport transport;

  private final WorkerPool readers;
  private final List<EventLoop> watchLoops;
  private final Server server;

  private EtcdServer(
      NettyServerBuilder builder,
      StoreService store,
      Environment environment,
      @Nullable TlsReloader tls) {
    String urlScheme = tls == null ? "http" : "https";
    transport =
        new Http2Transport(
            MAX_CONNECTION_COUNT,
            channel -> {
              ConnectionPinger.recordAcceptTime(channel);
              if (tls != null) {
                tls.registerChannel(channel);
              }
            });
    readers = environment.createWorkerPool("etcd-reader", READER_THREAD_COUNT);
    watchLoops =
        IntStream.range(0, WATCH_LOOP_COUNT)
            .mapToObj(index -> environment.createEventLoop("etcd-watch-" + index))
            .toList();
    UnaryResponder responder = new UnaryResponder(store);
    MonotonicRevision revisions = new MonotonicRevision(store);
    KvService kv = new KvService(store, revisions, responder, readers, environment);
    RequestMeter requestMeter =
        new RequestMeter(
            store.getMemoryBudget(), () -> Caller.getCurrent().clientId(), CALL_OVERHEAD_BYTES);
    server =
        transport
            .configureServer(builder)
            .directExecutor() // No handler blocks.
            .maxInboundMessageSize(MAX_REQUEST_BYTES)
            .keepAliveTime(1, MINUTES)
            .permitKeepAliveTime(1, SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addTransportFilter(new CredentialMonitor(store, transport))
            .addTransportFilter(new EndedStreamCloser(transport))
            .addTransportFilter(new ConnectionPinger(transport))
            .addStreamTracerFactory(requestMeter)
            .intercept(requestMeter)
            .intercept(new CallerInterceptor(store))
            .intercept(transport)
            .addService(RequestMarshaller.wrapService(kv))
            .addService(RequestMarshaller.wrapService(kv.createLeaseService()))
            .addService(RequestMarshaller.wrapService(kv.createLockService(watchLoops.getLast())))
            .addService(
                RequestMarshaller.wrapService(new WatchService(store, revisions, watchLoops)))
            .addService(
                RequestMarshaller.wrapService(
                    new ClusterService(store, revisions, responder, urlScheme, this::getPort)))
            .addService(
                RequestMarshaller.wrapService(new MaintenanceService(store, revisions, responder)))
            .addService(RequestMarshaller.wrapService(new HealthService()))
            .build();
  }

  /**
   * Binds {@code listenEndpoint}.
   *
   * @param environment supplies the TLS credentials, and the threads of reads and watches
   */
  public static EtcdServer start(
      Endpoint listenEndpoint, StoreService store, Environment environment) throws IOException {
    TlsReloader tls = environment.getTlsReloader().orElse(null);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(
            HostAddresses.resolveListenAddress(listenEndpoint, tls != null));
    if (tls != null) {
      builder.sslContext(
          tls.createServerContext(context -> GrpcSslContexts.configure(context, SslProvider.JDK)));
    }

    EtcdServer etcd = new EtcdServer(builder, store, environment, tls);
    try {
      etcd.server.start();
      var _ = store.getRemoval().thenRunAsync(etcd::stopServing, etcd.readers);
      return etcd;
    } catch (IOException e) {
      etcd.close();
      throw new BindException(
          "cannot listen on "
              + listenEndpoint
              + ": "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage());
    }
  }

  public int getPort() {
    return server.getPort();
  }

  /**
   * etcd clients move to another endpoint only when theirs closes, as a removed etcd member does.
   */
  private void stopServing() {
    LOGGER.warn("This node was removed from the cluster, and has closed its etcd port; stop it");
    server.shutdownNow();
  }

  /** Cancels the calls in progress. */
  @Override
  public void close() {
    server.shutdownNow();
    readers.close();
    watchLoops.forEach(EventLoop::close);
    transport.close();
  }
}
