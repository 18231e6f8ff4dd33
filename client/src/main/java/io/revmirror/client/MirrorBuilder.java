package io.revmirror.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.internal.support.Timeouts;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.Endpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a {@link Mirror}. */
public final class MirrorBuilder extends ClientBuilder<MirrorBuilder> {
  private long connectTimeoutNanos = SECONDS.toNanos(30);
  private @Nullable Path cacheDirectory;
  private @Nullable Endpoint peerEndpoint;
  private Scope scope = Scope.ALL;
  private @Nullable Boolean compressesValues = readCompressionProperty();

  MirrorBuilder() {}

  /** Sets how long {@link #connect()} waits while the mirror makes no progress. Default: 30 s. */
  public MirrorBuilder connectTimeout(Duration connectTimeout) {
    connectTimeoutNanos = Timeouts.toTimeoutNanos("connectTimeout", connectTimeout);
    return this;
  }

  /**
   * Makes this a partial mirror, which holds and receives only the keyspaces with these {@code
   * prefixes}, all at one revision. A read outside them fails with {@code OUT_OF_SCOPE}; writes may
   * name any key. Each prefix must be exactly that of a keyspace, which {@code revmirror keyspace
   * create} declares. Default: all keys.
   *
   * @throws IllegalArgumentException if there is no prefix, or one is empty or inside another
   */
  public MirrorBuilder keyspaces(String... prefixes) {
    return keyspaces(List.of(prefixes));
  }

  /** Like {@link #keyspaces(String...)}. */
  public MirrorBuilder keyspaces(Collection<String> prefixes) {
    if (prefixes.isEmpty()) {
      throw new IllegalArgumentException("keyspaces needs at least one prefix");
    }
    scope = Scope.of(prefixes.toArray(String[]::new));
    return this;
  }

  /**
   * Sets a directory in which the mirror keeps a current copy, so that the next start, also after a
   * crash, needs only the changes since. The files hold all mirrored data, unencrypted. Default:
   * none.
   */
  public MirrorBuilder cacheDirectory(Path cacheDirectory) {
    this.cacheDirectory = cacheDirectory.toAbsolutePath();
    return this;
  }

  /**
   * Sets the {@code host:port} on which this mirror exchanges snapshot chunks with other loading
   * mirrors, which spares the store when many load at once. Port 0 picks a free port. Default:
   * none.
   */
  public MirrorBuilder peerListenAddress(String address) {
    peerEndpoint = Endpoint.parse(address);
    return this;
  }

  /**
   * Sets whether the mirror compresses the values in its memory. That typically saves a third to a
   * half of it, and makes reads a tenth to a third slower. Default: the system property {@code
   * revmirror.compressValues}, or else once the keys and values have 256 MiB.
   */
  public MirrorBuilder compressValues(boolean isEnabled) {
    compressesValues = isEnabled;
    return this;
  }

  /**
   * Starts a mirror and waits until it serves reads.
   *
   * @throws UnavailableException if it makes no progress for the connect timeout
   * @throws RejectedException if the store denies access, or lacks one of the keyspaces
   */
  public Mirror connect() {
    Mirror mirror = start();
    try {
      getProvider().waitForFirstLoad(mirror, connectTimeoutNanos);
      return mirror;
    } catch (RuntimeException e) {
      mirror.close();
      throw e;
    }
  }

  /**
   * Starts a mirror and returns at once, even while the store is down. Reads fail with {@code
   * NOT_READY} until it has loaded.
   */
  public Mirror start() {
    return getProvider()
        .startMirror(createSettings(), scope, cacheDirectory, peerEndpoint, compressesValues);
  }

  @Override
  MirrorBuilder getThis() {
    return this;
  }

  private static @Nullable Boolean readCompressionProperty() {
    String value = System.getProperty("revmirror.compressValues");
    if (value != null && !value.equals("true") && !value.equals("false")) {
      throw new IllegalArgumentException(
          "revmirror.compressValues is '" + value + "', expected true or false");
    }
    return value == null ? null : Boolean.valueOf(value);
  }
}
