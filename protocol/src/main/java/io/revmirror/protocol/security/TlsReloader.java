package io.revmirror.protocol.security;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps TLS contexts equal to the files of a {@link TlsConfig}. Its owner calls {@link #pollFiles}
 * periodically. Thread-safe.
 *
 * <p>It compares content, because modification times and file events miss a swap of symbolic links.
 * New content is installed once two consecutive polls agree on it and it is usable, so a renewal
 * that is half written changes nothing.
 */
public final class TlsReloader {
  public static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(TlsReloader.class);

  private final TlsConfig files;
  private final List<ReloadingSslContext> contexts = new ArrayList<>();

  /** The authorities that are known to trust the other side of each channel. */
  private final Map<Channel, List<X509Certificate>> authoritiesByChannel =
      new ConcurrentHashMap<>();

  private volatile TlsCredentials installed;
  private volatile CertificateStatus status;
  private @Nullable TlsCredentials lastRead;
  private String lastWarning = "";
  private @Nullable String nodeHost;

  /** Throws {@link IllegalArgumentException} if a file is missing or invalid. */
  public TlsReloader(TlsConfig files) {
    this(files, TlsCredentials.readFiles(files));
  }

  private TlsReloader(TlsConfig files, TlsCredentials credentials) {
    this.files = files;
    installed = credentials;
    requireMatchingKey(installed);
    status = createStatus(describeProblems(""));
    logWarning(status.warning());
  }

  /**
   * Returns a reloader that has this one's credentials, unless the files hold usable newer ones.
   */
  public TlsReloader createCopy() {
    TlsReloader copy = new TlsReloader(files, installed);
    // New content is installed once two polls agree on it.
    copy.pollFiles();
    copy.pollFiles();
    return copy;
  }

  public TlsConfig getFiles() {
    return files;
  }

  /**
   * Installs only certificates with which other nodes can connect to and from {@code host}. If the
   * current one fails that check, no replacement can be worse.
   */
  public synchronized void setNodeHost(String host) {
    String failure = TrialHandshake.findFailure(installed, host);
    if (failure == null) {
      nodeHost = host;
    } else {
      logWarning(describeHostFailure(host, failure));
    }
  }

  public CertificateStatus getStatus() {
    return status;
  }

  /**
   * Returns a context that requires a client certificate, unless {@code configurer} changes that.
   */
  public SslContext createServerContext(UnaryOperator<SslContextBuilder> configurer) {
    return addContext(credentials -> configurer.apply(credentials.createServerContextBuilder()));
  }

  /** Returns a context that verifies the host name. */
  public SslContext createClientContext() {
    return addContext(TlsCredentials::createClientContextBuilder);
  }

  /** Closes {@code channel} when its authority is removed. Call it before creating the handler. */
  public void registerChannel(Channel channel) {
    authoritiesByChannel.put(channel, installed.authorities());
    var _ = channel.closeFuture().addListener(_ -> authoritiesByChannel.remove(channel));
  }

  /** Closes the socket without the handlers of {@code channel}, which may wait for open calls. */
  public static void abortChannel(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var _ = first == null ? channel.close() : first.close();
  }

  /** Reads the files, and so may block. */
  public synchronized void pollFiles() {
    TlsCredentials previousRead = lastRead;
    lastRead = null;
    String reloadFailure = "";
    try {
      TlsCredentials current = TlsCredentials.readFiles(files);
      lastRead = current;
      if (current.equals(previousRead) && !current.equals(installed)) {
        installCredentials(current);
      }
    } catch (IllegalArgumentException e) {
      reloadFailure = "the TLS files are not reloaded: " + e.getMessage();
    }
    publishStatus(describeProblems(reloadFailure));
    authoritiesByChannel.forEach(this::closeIfUntrusted);
  }

  private synchronized SslContext addContext(
      Function<TlsCredentials, SslContextBuilder> builderFactory) {
    contexts.add(new ReloadingSslContext(installed, builderFactory));
    return contexts.getLast();
  }

  private void installCredentials(TlsCredentials candidate) {
    requireMatchingKey(candidate);
    Instant now = Instant.now();
    if (!candidate.isValidAt(now) && !candidate.chain().equals(installed.chain())) {
      throw new IllegalArgumentException(
          "the new " + files.certificateFile() + " " + candidate.describeValidity(now));
    }
    if (installed.trustsChain(installed.chain()) && !candidate.trustsChain(candidate.chain())) {
      throw new IllegalArgumentException(
          "no authority in " + files.caFile() + " has signed " + files.certificateFile());
    }
    if (!candidate.allowsClientAuthentication()) {
      throw new IllegalArgumentException(
          "the key usage of the new "
              + files.certificateFile()
              + " lacks clientAuth or digitalSignature");
    }
    Identity identity;
    try {
      identity = CertificateIdentity.fromCertificate(candidate.chain().getFirst());
      if (nodeHost != null) {
        requireSameNode(candidate, identity, nodeHost);
      }
    } catch (CertificateException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    contexts.forEach(context -> context.installCredentials(candidate));
    installed = candidate;
    LOGGER.info(
        "Reloaded {}: identity '{}', expiry {}, authority count {}",
        files.certificateFile(),
        identity.name(),
        candidate.getExpiry(),
        candidate.authorities().size());
  }

  private void requireSameNode(TlsCredentials candidate, Identity identity, String host)
      throws CertificateException {
    Identity expected = CertificateIdentity.fromCertificate(installed.chain().getFirst());
    if (!identity.equals(expected)) {
      throw new IllegalArgumentException(
          "the new %s has identity '%s' and role %s, expected '%s' and %s"
              .formatted(
                  files.certificateFile(),
                  identity.name(),
                  identity.role(),
                  expected.name(),
                  expected.role()));
    }
    if (!installed.trustsChain(candidate.chain())) {
      throw new IllegalArgumentException(
          "no loaded authority has signed the new %s; first add its authority to %s on every node"
              .formatted(files.certificateFile(), files.caFile()));
    }
    // An expired certificate fails any handshake, and must not block a change of the authorities.
    String failure =
        candidate.isValidAt(Instant.now()) ? TrialHandshake.findFailure(candidate, host) : null;
    if (failure != null) {
      throw new IllegalArgumentException(describeHostFailure(host, failure));
    }
  }

  private String describeHostFailure(String host, String failure) {
    return "a node at " + host + " cannot use " + files.certificateFile() + ": " + failure;
  }

  private void requireMatchingKey(TlsCredentials credentials) {
    if (!credentials.hasMatchingKey()) {
      throw new IllegalArgumentException(
          files.keyFile() + " is not the key of " + files.certificateFile());
    }
  }

  private String describeProblems(String reloadFailure) {
    String validity = installed.describeValidity(Instant.now());
    return validity.isEmpty()
        ? reloadFailure
        : "the certificate from "
            + files.certificateFile()
            + " "
            + validity
            + (reloadFailure.isEmpty() ? "" : "; " + reloadFailure);
  }

  /** A problem that lasts for only one poll is a renewal in progress. */
  private void publishStatus(String warning) {
    String published =
        warning.isEmpty() || warning.equals(lastWarning) ? warning : status.warning();
    lastWarning = warning;
    if (!published.equals(status.warning())) {
      logWarning(published);
    }
    status = createStatus(published);
  }

  private CertificateStatus createStatus(String warning) {
    return new CertificateStatus(
        installed.chain(),
        CertificateIdentity.getNames(installed.chain().getFirst()),
        installed.getExpiry(),
        warning);
  }

  private static void logWarning(String warning) {
    if (!warning.isEmpty()) {
      LOGGER.warn("TLS: {}", warning);
    }
  }

  private void closeIfUntrusted(Channel channel, List<X509Certificate> authorities) {
    SslHandler handler =
        authorities.equals(installed.authorities())
            ? null
            : channel.pipeline().get(SslHandler.class);
    if (handler == null || !handler.handshakeFuture().isSuccess()) {
      return;
    }
    if (isTrusted(handler.engine().getSession())) {
      authoritiesByChannel.replace(channel, installed.authorities());
    } else {
      LOGGER.info(
          "Closing the connection with {}: its authority is no longer in {}",
          channel.remoteAddress(),
          files.caFile());
      abortChannel(channel);
    }
  }

  private boolean isTrusted(SSLSession session) {
    try {
      return installed.trustsChain(
          Arrays.stream(session.getPeerCertificates()).map(X509Certificate.class::cast).toList());
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }
}
