package io.revmirror.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.support.Timeouts;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The settings that {@link MirrorBuilder} and {@link StoreClientBuilder} share. */
public abstract sealed class ClientBuilder<B extends ClientBuilder<B>>
    permits MirrorBuilder, StoreClientBuilder {

  private List<Endpoint> endpoints = List.of();
  private String clientName = "pid-" + ProcessHandle.current().pid();
  private @Nullable TlsConfig tlsConfig;
  private @Nullable UUID expectedClusterId;
  private long commitTimeoutNanos = SECONDS.toNanos(10);
  private long readTimeoutNanos = SECONDS.toNanos(3);
  private @Nullable Executor executor;
  private ClientProvider provider = InstalledProvider.INSTANCE;
  private @Nullable RevisionFloor revisionFloor;

  ClientBuilder() {}

  /**
   * Sets the nodes to contact first, as comma-separated {@code host:port} pairs. The client uses
   * the cluster that has a majority of them, and discovers its other members. Required.
   */
  public B endpoints(String endpoints) {
    return endpoints(Endpoint.parseList(endpoints));
  }

  /** Sets the nodes to contact first. */
  public B endpoints(List<Endpoint> endpoints) {
    this.endpoints = endpoints.stream().distinct().toList();
    return getThis();
  }

  /**
   * Restricts the client to one cluster, whose id {@code revmirror status} prints. The client then
   * does not follow a restore, which creates a new id. Default: null, for the cluster that has a
   * majority of the endpoints.
   */
  public B expectedClusterId(@Nullable UUID expectedClusterId) {
    this.expectedClusterId = expectedClusterId;
    return getThis();
  }

  /** Sets the name under which the store's status lists this client. Default: the process id. */
  public B clientName(String clientName) {
    this.clientName = requireNonNull(clientName, "clientName");
    return getThis();
  }

  /** Sets the certificates for mutual TLS. Default: null, for nodes on loopback without TLS. */
  public B tls(@Nullable TlsConfig tlsConfig) {
    this.tlsConfig = tlsConfig;
    return getThis();
  }

  /** Sets how long a transaction may take, retries included. Default: 10 s. */
  public B commitTimeout(Duration commitTimeout) {
    commitTimeoutNanos = Timeouts.toTimeoutNanos("commitTimeout", commitTimeout);
    return getThis();
  }

  /** Sets how long a read may wait for a revision or for a node's reply. Default: 3 s. */
  public B readTimeout(Duration readTimeout) {
    readTimeoutNanos = Timeouts.toTimeoutNanos("readTimeout", readTimeout);
    return getThis();
  }

  /**
   * Sets where listeners, asynchronous callbacks and future completions run. If it rejects a task
   * or does not start it by the timeout of its call, the future completes on a thread of the
   * client. Its {@code execute} method may block or run the task directly. Default: as many virtual
   * threads as the tasks need, and a platform thread for each change listener that is running.
   */
  public B executor(Executor executor) {
    this.executor = requireNonNull(executor, "executor");
    return getThis();
  }

  /** Replaces the implementation, as the library's own tests do. */
  public B provider(ClientProvider provider) {
    this.provider = requireNonNull(provider, "provider");
    return getThis();
  }

  /** Replaces the JVM-wide {@link RevisionFloor}, so that the client acts as another process. */
  public B revisionFloor(RevisionFloor revisionFloor) {
    this.revisionFloor = requireNonNull(revisionFloor, "revisionFloor");
    return getThis();
  }

  abstract B getThis();

  ClientProvider getProvider() {
    return provider;
  }

  ClientProvider.Settings createSettings() {
    if (endpoints.isEmpty()) {
      throw new IllegalStateException("endpoints must be set, such as \"store1:7400,store2:7400\"");
    }
    return new ClientProvider.Settings(
        endpoints,
        expectedClusterId,
        tlsConfig,
        clientName,
        commitTimeoutNanos,
        readTimeoutNanos,
        executor,
        revisionFloor);
  }
}
