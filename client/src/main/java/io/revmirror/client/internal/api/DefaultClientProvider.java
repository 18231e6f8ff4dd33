package io.revmirror.client.internal.api;

import io.revmirror.client.ClientProvider;
import io.revmirror.client.Mirror;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.ValueCodec;
import io.revmirror.client.internal.BurstExecutor;
import io.revmirror.client.internal.ClientConfig;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.client.internal.codec.BytesCodec;
import io.revmirror.client.internal.codec.JacksonVersion;
import io.revmirror.client.internal.codec.JsonBinding;
import io.revmirror.client.internal.codec.JsonCodec;
import io.revmirror.client.internal.codec.Utf8Codec;
import io.revmirror.client.internal.codec.jackson2.Jackson2Binding;
import io.revmirror.client.internal.codec.jackson3.Jackson3Binding;
import io.revmirror.client.internal.sync.LoadOptions;
import io.revmirror.client.internal.sync.RetainedState;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.snapshot.ZstdLibrary;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.SystemEnvironment;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates clients, tables and codecs. */
public final class DefaultClientProvider implements ClientProvider {
  private final @Nullable Environment environment;
  private final CompressionPolicy compression;

  /** Gives each client a system environment of its own. */
  public DefaultClientProvider() {
    environment = null;
    compression = CompressionPolicy.DEFAULT;
  }

  /**
   * Replaces the clock, threads, network and disk, as a simulator does. The caller closes {@code
   * environment}, and its network replaces the TLS setting.
   */
  public DefaultClientProvider(Environment environment) {
    this(environment, CompressionPolicy.DEFAULT);
  }

  /** Also replaces the default policy of mirrors, so that a small data set is compressed. */
  public DefaultClientProvider(Environment environment, CompressionPolicy compression) {
    this.environment = environment;
    this.compression = compression;
  }

  @Override
  public StoreClient startStoreClient(Settings settings) {
    return new DefaultStoreClient(createContextFactory(settings));
  }

  @Override
  public Mirror startMirror(
      Settings settings,
      Scope scope,
      @Nullable Path cacheDirectory,
      @Nullable Endpoint peerEndpoint,
      @Nullable Boolean compressesValues) {
    ZstdLibrary.requireLoaded();
    return new DefaultMirror(
        createContextFactory(settings),
        new RetainedState(
            new LoadOptions(
                scope, cacheDirectory, peerEndpoint, selectCompression(compressesValues))),
        settings.executor() == null ? BurstExecutor.ofPlatformThreads("revmirror-listener") : null);
  }

  @Override
  public void waitForFirstLoad(Mirror mirror, long timeoutNanos) {
    ((DefaultMirror) mirror).waitForFirstLoad(timeoutNanos);
  }

  @Override
  public <T> Table<T> createTable(String prefix, ValueCodec<T> codec) {
    return new DefaultTable<>(prefix, codec);
  }

  @Override
  public <T> ValueCodec<T> createJsonCodec(Class<T> type) {
    return new JsonCodec<>(type, new Jackson2Binding<>(type));
  }

  @Override
  public <T> ValueCodec<T> createJsonCodec(Class<T> type, Object mapper) {
    JsonBinding<T> binding =
        switch (JacksonVersion.ofMapper(mapper)) {
          case JACKSON_2 -> new Jackson2Binding<>(type, mapper);
          case JACKSON_3 -> new Jackson3Binding<>(type, mapper);
        };
    return new JsonCodec<>(type, binding);
  }

  @Override
  public ValueCodec<String> createStringCodec() {
    return new Utf8Codec();
  }

  @Override
  public ValueCodec<byte[]> createBytesCodec() {
    return new BytesCodec();
  }

  private Supplier<ClientContext> createContextFactory(Settings settings) {
    ClientConfig config =
        new ClientConfig(
            new ClusterSelector(settings.endpoints(), settings.expectedClusterId()),
            settings.clientName(),
            settings.commitTimeoutNanos(),
            settings.readTimeoutNanos(),
            settings.executor() == null ? BurstExecutor.ofVirtualThreads() : settings.executor(),
            ProcessHistory.forProcess(settings.revisionFloor()));
    Supplier<SystemEnvironment> environmentFactory =
        SystemEnvironment.createFactory(settings.tlsConfig());
    return () ->
        environment == null
            ? new ClientContext(config, environmentFactory.get(), true)
            : new ClientContext(config, environment, false);
  }

  private CompressionPolicy selectCompression(@Nullable Boolean compressesValues) {
    if (compressesValues == null) {
      return compression;
    }
    return compressesValues ? CompressionPolicy.ALWAYS : CompressionPolicy.NONE;
  }
}
