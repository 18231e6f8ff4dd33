package io.revmirror.cli.certs;

import io.revmirror.protocol.security.TlsConfig;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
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

  /**
   * Replaces the key and the certificate. Each file is replaced atomically and keeps its owner and
   * mode.
   */
  static void replaceFiles(TlsConfig files, String certificatePem, PrivateKey key)
      throws IOException {
    Path newKeyFile =
        writeReplacement(files.keyFile(), encodeObject(new JcaPKCS8Generator(key, null)));
    Path newCertificateFile = writeReplacement(files.certificateFile(), certificatePem);
    Files.move(newKeyFile, files.keyFile(), StandardCopyOption.ATOMIC_MOVE);
    Files.move(newCertificateFile, files.certificateFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path writeReplacement(Path file, String content) throws IOException {
    Path replacement = file.resolveSibling(file.getFileName() + ".new");
    Files.copy(
        file, replacement, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
    return Files.writeString(
        replacement, content, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
  }
}
