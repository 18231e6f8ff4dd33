package io.revmirror.protocol.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;

/**
 * The PEM files of one process.
 *
 * @param caFile one or more trusted certificate authorities
 * @param certificateFile the certificate of this process
 * @param keyFile its unencrypted PKCS#8 private key
 */
public record TlsConfig(Path caFile, Path certificateFile, Path keyFile) {
  private static final String TLS_VERSION = "TLSv1.3";

  /**
   * Returns the files {@code ca.pem}, {@code cert.pem} and {@code key.pem} in {@code directory}.
   */
  public static TlsConfig ofDirectory(Path directory) {
    return new TlsConfig(
        directory.resolve("ca.pem"), directory.resolve("cert.pem"), directory.resolve("key.pem"));
  }

  /** Reads the files, for a listener that requires a client certificate. */
  public SslContextBuilder createServerContextBuilder() {
    return configureTrust(SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile()))
        .clientAuth(ClientAuth.REQUIRE);
  }

  /** Reads the files, for outbound connections that verify the host name. */
  public SslContextBuilder createClientContextBuilder() {
    return configureTrust(SslContextBuilder.forClient())
        .keyManager(certificateFile.toFile(), keyFile.toFile())
        .endpointIdentificationAlgorithm("HTTPS");
  }

  private SslContextBuilder configureTrust(SslContextBuilder builder) {
    return builder
        .sslProvider(SslProvider.JDK)
        .protocols(TLS_VERSION)
        .trustManager(caFile.toFile());
  }
}
