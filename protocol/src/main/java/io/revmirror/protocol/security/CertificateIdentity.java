package io.revmirror.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Maps between an {@link Identity} and a certificate. The name is the most specific common name of
 * the subject. The role and each key prefix are URI subject alternative names, such as {@code
 * urn:revmirror:role:writer} and {@code urn:revmirror:prefix:devices%2F}.
 */
public final class CertificateIdentity {
  private static final String NAMESPACE = "urn:revmirror:";
  private static final String ROLE_PREFIX = NAMESPACE + "role:";
  private static final String KEY_PREFIX = NAMESPACE + "prefix:";
  private static final Integer URI_NAME_TYPE = 6;

  private CertificateIdentity() {}

  /** Returns the identity in the certificate that the other side of {@code session} presented. */
  public static Identity fromSession(SSLSession session) throws SSLPeerUnverifiedException {
    try {
      X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
      // The JDK does not check the certificate again when it resumes a session.
      certificate.checkValidity();
      if (getExpiryMillis(session) < System.currentTimeMillis()) {
        throw new CertificateExpiredException("an intermediate certificate has expired");
      }
      return fromCertificate(certificate);
    } catch (CertificateException e) {
      throw (SSLPeerUnverifiedException)
          new SSLPeerUnverifiedException(e.getMessage()).initCause(e);
    }
  }

  /**
   * Returns when the certificate of the other side or one of its intermediates expires, in
   * milliseconds since the epoch. A handshake ignores the validity of roots, and cannot have used a
   * certificate that had already expired.
   */
  public static long getExpiryMillis(SSLSession session) throws SSLPeerUnverifiedException {
    Certificate[] chain = session.getPeerCertificates();
    long expiryMillis = getNotAfterMillis((X509Certificate) chain[0]);
    for (Certificate element : chain) {
      X509Certificate certificate = (X509Certificate) element;
      long notAfterMillis = getNotAfterMillis(certificate);
      if (notAfterMillis >= session.getCreationTime()
          && !certificate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())) {
        expiryMillis = Math.min(expiryMillis, notAfterMillis);
      }
    }
    return expiryMillis;
  }

  private static long getNotAfterMillis(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant().toEpochMilli();
  }

  /**
   * Returns the identity in {@code certificate}, without verifying the certificate.
   *
   * @throws CertificateException unless it has exactly one role. An unknown URI of our namespace is
   *     also refused, because it may be a misspelled restriction.
   */
  public static Identity fromCertificate(X509Certificate certificate) throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      return parseIdentity(getNames(certificate), getUriNames(certificate));
    } catch (IllegalArgumentException e) {
      throw new CertificateException(
          "certificate '" + subject + "' has no valid identity: " + e.getMessage(), e);
    }
  }

  /** Like {@link #fromCertificate}, for the certificate file of {@code files}. */
  public static Identity readIdentity(TlsConfig files) throws CertificateException {
    return fromCertificate(PemDecoder.readCertificates(files.certificateFile()).getFirst());
  }

  /** Returns the URI subject alternative names that encode {@code identity}. */
  public static List<String> toUriNames(Identity identity) {
    return Stream.concat(
            Stream.of(ROLE_PREFIX + identity.role().name().toLowerCase(Locale.ROOT)),
            identity.keyPrefixes().stream()
                .map(prefix -> KEY_PREFIX + URLEncoder.encode(prefix, UTF_8).replace("+", "%20")))
        .toList();
  }

  private static Identity parseIdentity(List<String> names, List<String> uris) {
    List<Role> roles = new ArrayList<>();
    List<String> keyPrefixes = new ArrayList<>();
    for (String uri : uris) {
      if (uri.startsWith(ROLE_PREFIX)) {
        roles.add(Role.valueOf(uri.substring(ROLE_PREFIX.length()).toUpperCase(Locale.ROOT)));
      } else if (uri.startsWith(KEY_PREFIX)) {
        keyPrefixes.add(
            URLDecoder.decode(uri.substring(KEY_PREFIX.length()).replace("+", "%2B"), UTF_8));
      } else if (uri.toLowerCase(Locale.ROOT).startsWith(NAMESPACE)) {
        throw new IllegalArgumentException("unknown URI " + uri);
      }
    }
    if (roles.size() != 1) {
      throw new IllegalArgumentException(
          "expected one " + ROLE_PREFIX + " URI, found " + roles.size());
    }
    return new Identity(
        names.getFirst(), roles.getFirst(), keyPrefixes, names.subList(1, names.size()));
  }

  /**
   * Returns the name and then the aliases: the common names of the subject, most specific first.
   * The whole subject follows if no part has the type CN, because a stored revocation may name it.
   */
  static List<String> getNames(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      // getRdns starts at the least specific part, and a part may have several attributes.
      List<Rdn> parts = new LdapName(subject).getRdns().reversed();
      List<String> names = new ArrayList<>();
      for (Rdn part : parts) {
        Attribute commonNames = part.toAttributes().get("CN");
        for (int index = 0; commonNames != null && index < commonNames.size(); index++) {
          names.add(commonNames.get(index).toString());
        }
      }
      if (parts.stream().noneMatch(part -> part.getType().equals("CN"))) {
        names.add(subject);
      }
      // History takes the empty name for the store itself, and it cannot be revoked.
      return names.stream().map(name -> name.isEmpty() ? "unnamed" : name).toList();
    } catch (NamingException e) {
      throw new IllegalArgumentException("invalid subject " + subject, e);
    }
  }

  /** Returns true also for a certificate without a valid identity, which has no access. */
  static boolean hasKeyPrefixes(X509Certificate certificate) {
    try {
      return !fromCertificate(certificate).canReadAll();
    } catch (CertificateException _) {
      return true;
    }
  }

  private static List<String> getUriNames(X509Certificate certificate) throws CertificateException {
    return Stream.ofNullable(certificate.getSubjectAlternativeNames())
        .flatMap(Collection::stream)
        .filter(name -> URI_NAME_TYPE.equals(name.getFirst()))
        .map(name -> (String) name.get(1))
        .toList();
  }
}
