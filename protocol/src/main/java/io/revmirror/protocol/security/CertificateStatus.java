package io.revmirror.protocol.security;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;

/**
 * The certificate that a process presents.
 *
 * @param chain the certificate and its intermediates
 * @param identityNames the name of its identity, and then the aliases
 * @param expiry the earliest expiry in its chain
 * @param warning what an operator has to correct; otherwise empty
 */
public record CertificateStatus(
    List<X509Certificate> chain, List<String> identityNames, Instant expiry, String warning) {
  public String identityName() {
    return identityNames.getFirst();
  }

  /** Returns whether its identity is limited to key prefixes. */
  public boolean hasKeyPrefixes() {
    return CertificateIdentity.hasKeyPrefixes(chain.getFirst());
  }

  public CertificateStatus withoutWarning() {
    return new CertificateStatus(chain, identityNames, expiry, "");
  }
}
