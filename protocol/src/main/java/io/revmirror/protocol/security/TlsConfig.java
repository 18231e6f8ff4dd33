package io.revmirror.protocol.security;

import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;

/**
 * The PEM files of one process, which reloads them when they change.
 *
 * @param caFile one or more trusted certificate authorities
 * @param certificateFile the certificate of this process
 * @param keyFile its unencrypted private key, in PKCS#8, PKCS#1 or SEC1 format
 */
public record TlsConfig(Path caFile, Path certificateFile, Path keyFile) {

  /**
   * Returns the files {@code ca.pem}, {@code cert.pem} and {@code key.pem} in {@code directory}.
   */
  public static TlsConfig ofDirectory(Path directory) {
    return new TlsConfig(
        directory.resolve("ca.pem"), directory.resolve("cert.pem"), directory.resolve("key.pem"));
  }

  /** Reads the files, for outbound connections that verify the host name. */
  public SslContextBuilder createClientContextBuilder() {
    return TlsCredentials.readFiles(this).createClientContextBuilder();
  }
}
