package io.revmirror.cli.certs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.protocol.security.CertificateIdentity;
import java.lang.reflect.Proxy;
import java.math.BigInteger;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads certificates that {@code revmirror certs} would not issue. */
class OwnAuthorityTest {
  private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CN=alice,CN=Users,DC=example,DC=com",
        "OU=staff,CN=alice",
        "C=DE+CN=alice,CN=Users"
      })
  void nameIsTheMostSpecificCommonName(String subject) throws Exception {
    assertThat(CertificateIdentity.fromCertificate(createCertificate(subject, "CN=root", 1)).name())
        .isEqualTo("alice");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CN="})
  void emptyNameIsReplaced(String subject) throws Exception {
    assertThat(CertificateIdentity.fromCertificate(createCertificate(subject, "CN=root", 1)).name())
        .isEqualTo("unnamed");
  }

  /** Each second value is the name that 0.4.0 gives the subject. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "CN=alice,CN=Users,DC=example;Users",
        "DC=example,CN=Users,CN=alice;alice",
        "C=DE+CN=alice;C=DE+CN=alice",
        "OU=staff;OU=staff"
      })
  void formerNameStillMatches(String subject, String formerName) throws Exception {
    X509Certificate certificate = createCertificate(subject, "CN=root", 1);

    assertThat(CertificateIdentity.fromCertificate(certificate).matchesAnyName(formerName::equals))
        .isTrue();
  }

  @Test
  void sessionExpiresWithItsIntermediate() throws Exception {
    SSLSession session =
        createSession(
            now,
            createCertificate("CN=alice", "CN=intermediate", 9),
            createCertificate("CN=intermediate", "CN=root", 5),
            createCertificate("CN=root", "CN=former-root", -1),
            createCertificate("CN=root", "CN=root", 2));

    assertThat(CertificateIdentity.getExpiryMillis(session))
        .isEqualTo(now.plus(Duration.ofDays(5)).toEpochMilli());
  }

  @Test
  void resumedSessionIsRefusedOnceItsIntermediateHasExpired() throws Exception {
    SSLSession session =
        createSession(
            now.minus(Duration.ofDays(2)),
            createCertificate("CN=alice", "CN=intermediate", 9),
            createCertificate("CN=intermediate", "CN=root", -1));

    assertThatThrownBy(() -> CertificateIdentity.fromSession(session))
        .isInstanceOf(SSLPeerUnverifiedException.class);
  }

  private static SSLSession createSession(Instant creationTime, X509Certificate... chain) {
    return (SSLSession)
        Proxy.newProxyInstance(
            OwnAuthorityTest.class.getClassLoader(),
            new Class<?>[] {SSLSession.class},
            (_, method, _) ->
                method.getName().equals("getCreationTime") ? creationTime.toEpochMilli() : chain);
  }

  private X509Certificate createCertificate(String subject, String issuer, int remainingDays)
      throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    return new JcaX509CertificateConverter()
        .getCertificate(
            new JcaX509v3CertificateBuilder(
                    new X500Principal(issuer),
                    BigInteger.ONE,
                    Date.from(now.minus(Duration.ofDays(10))),
                    Date.from(now.plus(Duration.ofDays(remainingDays))),
                    new X500Principal(subject),
                    keys.getPublic())
                .addExtension(
                    Extension.subjectAlternativeName,
                    subject.isEmpty(),
                    new GeneralNames(
                        new GeneralName(
                            GeneralName.uniformResourceIdentifier, "urn:revmirror:role:writer")))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
  }
}
