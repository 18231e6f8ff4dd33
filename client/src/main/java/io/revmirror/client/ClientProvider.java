package io.revmirror.client;

import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The service through which this package reaches its implementation. It is not for applications,
 * and changes without notice.
 */
public interface ClientProvider {
  /**
   * The values of a {@link ClientBuilder}.
   *
   * @param executor null for the default
   */
  record Settings(
      List<Endpoint> endpoints,
      @Nullable UUID expectedClusterId,
      @Nullable TlsConfig tlsConfig,
      String clientName,
      long commitTimeoutNanos,
      long readTimeoutNanos,
      @Nullable Executor executor,
      @Nullable RevisionFloor revisionFloor) {}

  StoreClient startStoreClient(Settings settings);

  Mirror startMirror(
      Settings settings,
      Scope scope,
      @Nullable Path cacheDirectory,
      @Nullable Endpoint peerEndpoint,
      @Nullable Boolean compressesValues);

  /** Waits until {@code mirror} serves reads, or makes no progress for {@code timeoutNanos}. */
  void waitForFirstLoad(Mirror mirror, long timeoutNanos);

  <T> Table<T> createTable(String prefix, ValueCodec<T> codec);

  <T> ValueCodec<T> createJsonCodec(Class<T> type);

  <T> ValueCodec<T> createJsonCodec(Class<T> type, Object mapper);

  ValueCodec<String> createStringCodec();

  ValueCodec<byte[]> createBytesCodec();
}
