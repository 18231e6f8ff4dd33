package io.revmirror.cli.certs;

import io.revmirror.protocol.security.TlsConfig;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Reads and writes certificates and private keys as PEM. */
final class PemFiles {
  private PemFiles() {}

  /** Creates {@code directory} with the files of one identity. Only the owner can read the key. */
  static TlsConfig writeDirectory(
      Path directory, String authoritiesPem, String certificatePem, PrivateKey key)
      throws IOException {
    TlsConfig files = TlsConfig.ofDirectory(Files.createDirectory(directory));
    Files.writeString(files.caFile(), authoritiesPem);
    Files.writeString(files.certificateFile(), certificatePem);
    Files.createFile(
        files.keyFile(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(files.keyFile(), encodeObject(new JcaPKCS8Generator(key, null)));
    return files;
  }

  static String encodeObject(Object object) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(object);
    }
    return text.toString();
  }

  static X509CertificateHolder readCertificate(Path file) throws IOException {
    return readObject(file, X509CertificateHolder.class, "certificate");
  }

  static PrivateKey readPrivateKey(Path file) throws IOException {
    return new JcaPEMKeyConverter()
        .getPrivateKey(readObject(file, PrivateKeyInfo.class, "unencrypted PKCS#8 key"));
  }

  private static <T> T readObject(Path file, Class<T> type, String description) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      Object object = parser.readObject();
      if (!type.isInstance(object)) {
        throw new IllegalArgumentException(file + " contains no PEM " + description);
      }
      return type.cast(object);
    }
  }
}
