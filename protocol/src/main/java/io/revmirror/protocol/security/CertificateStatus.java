package io.revmirror.protocol.security;

import java.time.Instant;

/**
 * The certificate that a process presents.
 *
 * @param expiry the earliest expiry in its chain
 * @param warning what an operator has to correct; otherwise empty
 */
public record CertificateStatus(String identityName, Instant expiry, String warning) {
  public CertificateStatus withoutWarning() {
    return new CertificateStatus(identityName, expiry, "");
  }
}
