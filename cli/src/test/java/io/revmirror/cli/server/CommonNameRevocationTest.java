package io.revmirror.cli.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.protocol.security.PemDecoder;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Files;
import java.security.cert.X509Certificate;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;

/** Revokes a certificate under its least specific common name, which 0.4.0 uses as its name. */
class CommonNameRevocationTest extends IdentityRevocationTest {
  @Override
  void modifyCertificates(TlsConfig authorityTls) throws Exception {
    replaceSubject(writerTls, "CN=alice,CN=writer", authorityTls);
    replaceSubject(nodeTls, "CN=node,CN=Computers", authorityTls);
  }

  @Test
  void commonNameOfAMemberCannotBeRevoked() {
    assertThatThrownBy(() -> revokeName("Computers")).hasMessageContaining("Computers");
  }

  static void replaceSubject(TlsConfig tls, String subject, TlsConfig authorityTls)
      throws Exception {
    X509Certificate original = PemDecoder.readCertificates(tls.certificateFile()).getFirst();
    X509v3CertificateBuilder builder =
        new JcaX509v3CertificateBuilder(
            original.getIssuerX500Principal(),
            original.getSerialNumber(),
            original.getNotBefore(),
            original.getNotAfter(),
            new X500Principal(subject),
            original.getPublicKey());
    X509CertificateHolder holder = new JcaX509CertificateHolder(original);
    for (var identifier : holder.getExtensions().getExtensionOIDs()) {
      builder.addExtension(holder.getExtension(identifier));
    }
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(tls.certificateFile()))) {
      writer.writeObject(
          builder.build(
              new JcaContentSignerBuilder("SHA256withECDSA")
                  .build(PemDecoder.readPrivateKey(authorityTls.keyFile()))));
    }
  }
}
