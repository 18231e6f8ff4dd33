package io.revmirror.protocol.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/** The content of the files of a {@link TlsConfig} at one time. */
record TlsCredentials(
    List<X509Certificate> authorities, List<X509Certificate> chain, PrivateKey key) {
  private static final String TLS_VERSION = "TLSv1.3";
  private static final Duration MAX_WARNING_PERIOD = Duration.ofDays(14);
  private static final int LIFETIME_PER_WARNING_PERIOD = 10;
  private static final String CLIENT_AUTH_OID = "1.3.6.1.5.5.7.3.2";
  private static final String ANY_USAGE_OID = "2.5.29.37.0";
  private static final int DIGITAL_SIGNATURE_BIT = 0;

  /** Throws {@link IllegalArgumentException} if a file is missing or invalid. */
  static TlsCredentials readFiles(TlsConfig files) {
    return new TlsCredentials(
        PemDecoder.readCertificates(files.caFile()),
        PemDecoder.readCertificates(files.certificateFile()),
        PemDecoder.readPrivateKey(files.keyFile()));
  }

  SslContextBuilder createServerContextBuilder() {
    return configureTrust(SslContextBuilder.forServer(key, chain)).clientAuth(ClientAuth.REQUIRE);
  }

  SslContextBuilder createClientContextBuilder() {
    return configureTrust(SslContextBuilder.forClient())
        .keyManager(key, chain)
        .endpointIdentificationAlgorithm("HTTPS");
  }

  boolean hasMatchingKey() {
    if (key instanceof RSAKey privateKey) {
      return chain.getFirst().getPublicKey() instanceof RSAKey publicKey
          && publicKey.getModulus().equals(privateKey.getModulus());
    }
    try {
      Signature algorithm =
          Signature.getInstance(key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "EdDSA");
      algorithm.initSign(key);
      byte[] signature = algorithm.sign();
      algorithm.initVerify(chain.getFirst().getPublicKey());
      return algorithm.verify(signature);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  boolean allowsClientAuthentication() {
    boolean[] usages = chain.getFirst().getKeyUsage();
    try {
      List<String> purposes = chain.getFirst().getExtendedKeyUsage();
      return (usages == null || usages[DIGITAL_SIGNATURE_BIT])
          && (purposes == null
              || purposes.contains(CLIENT_AUTH_OID)
              || purposes.contains(ANY_USAGE_OID));
    } catch (CertificateParsingException e) {
      return false;
    }
  }

  /** Returns whether the signatures of {@code candidate} lead to an authority, expired or not. */
  boolean trustsChain(List<X509Certificate> candidate) {
    List<X509Certificate> remaining = new ArrayList<>(candidate);
    Queue<X509Certificate> reached = new ArrayDeque<>(List.of(remaining.removeFirst()));
    while (!reached.isEmpty()) {
      X509Certificate subject = reached.remove();
      if (authorities.contains(subject)
          || authorities.stream().anyMatch(issuer -> isIssuedBy(subject, issuer))) {
        return true;
      }
      remaining.removeIf(issuer -> isIssuedBy(subject, issuer) && reached.add(issuer));
    }
    return false;
  }

  Instant getValidityStart() {
    return chain.getFirst().getNotBefore().toInstant();
  }

  Instant getExpiry() {
    return chain.stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  boolean isValidAt(Instant now) {
    return !now.isBefore(getValidityStart()) && !now.isAfter(getExpiry());
  }

  /** Returns an empty string unless the certificate is invalid or expires soon. */
  String describeValidity(Instant now) {
    if (now.isBefore(getValidityStart())) {
      return "is not valid before " + getValidityStart();
    }
    Duration remaining = Duration.between(now, getExpiry());
    Duration lifetime = Duration.between(getValidityStart(), getExpiry());
    if (remaining.isNegative()) {
      return "expired at " + getExpiry();
    }
    return remaining.compareTo(MAX_WARNING_PERIOD) < 0
            && remaining.multipliedBy(LIFETIME_PER_WARNING_PERIOD).compareTo(lifetime) < 0
        ? "expires at " + getExpiry()
        : "";
  }

  private static boolean isIssuedBy(X509Certificate subject, X509Certificate issuer) {
    if (!subject.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
      return false;
    }
    try {
      subject.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private SslContextBuilder configureTrust(SslContextBuilder builder) {
    return builder.sslProvider(SslProvider.JDK).protocols(TLS_VERSION).trustManager(authorities);
  }
}
