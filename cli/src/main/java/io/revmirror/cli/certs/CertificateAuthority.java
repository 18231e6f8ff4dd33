package io.revmirror.cli.certs;

import io.revmirror.cli.command.UsageException;
import io.revmirror.protocol.security.CertificateIdentity;
import io.revmirror.protocol.security.Identity;
import io.revmirror.protocol.security.PemDecoder;
import io.revmirror.protocol.security.Role;
import io.revmirror.protocol.security.TlsConfig;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A directory with a certificate authority in {@code authority/}, and one subdirectory for each
 * issued identity in the layout of {@link TlsConfig#ofDirectory}. Only a renewal overwrites files.
 */
public final class CertificateAuthority {
  private static final String AUTHORITY_DIRECTORY = "authority";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;
  private static final Pattern NAME = Pattern.compile("\\w[\\w.@-]{0,63}");
  private static final Pattern DNS_NAME =
      Pattern.compile("(\\*\\.)?\\p{Alnum}([\\p{Alnum}.-]{0,250}\\p{Alnum})?");

  private final Path directory;

  private CertificateAuthority(Path directory) {
    this.directory = directory;
  }

  /** Creates a self-signed authority in {@code directory}. */
  public static CertificateAuthority create(Path directory)
      throws IOException, GeneralSecurityException {
    // The name is unique so that an old and a new authority can share a trust file.
    X500Name name = new X500Name("CN=Revmirror CA " + UUID.randomUUID());
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder builder =
        startCertificate(name, name, keys, AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    String certificate = PemFiles.encodeObject(signCertificate(builder, keys.getPrivate()));
    Files.createDirectories(directory);
    PemFiles.writeDirectory(
        directory.resolve(AUTHORITY_DIRECTORY), certificate, certificate, keys.getPrivate());
    return new CertificateAuthority(directory);
  }

  /** Returns the authority that {@link #create} put in {@code directory}. */
  public static CertificateAuthority open(Path directory) {
    return new CertificateAuthority(directory);
  }

  /**
   * Writes a new key and certificate to the subdirectory named after {@code identity}.
   *
   * @param hosts the DNS names and IP addresses of a node; empty for a client
   */
  public TlsConfig issueCertificate(Identity identity, List<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    validateRequest(identity, hosts);
    KeyPair keys = generateKeys();
    String certificatePem =
        createCertificatePem(
            new X500Name("CN=" + identity.name()),
            createAlternativeNames(identity, hosts),
            keys,
            validity);
    return PemFiles.writeDirectory(
        directory.resolve(identity.name()),
        Files.readString(getAuthorityFiles().caFile()),
        certificatePem,
        keys.getPrivate());
  }

  /**
   * Replaces the key and certificate in subdirectory {@code name}, with the same identity and
   * hosts.
   */
  public void renewCertificate(String name, Duration validity)
      throws IOException, GeneralSecurityException {
    validateName(name);
    TlsConfig files = TlsConfig.ofDirectory(directory.resolve(name));
    X509Certificate previous = PemDecoder.readCertificates(files.certificateFile()).getFirst();
    if (previous.getBasicConstraints() >= 0) {
      throw new IllegalArgumentException(
          files.certificateFile() + " is an authority, which cannot be renewed");
    }
    try {
      // Whoever can write the subdirectory must not be able to choose a role.
      previous.verify(
          PemDecoder.readCertificates(getAuthorityFiles().certificateFile())
              .getFirst()
              .getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          files.certificateFile() + " is from another authority; use `certs issue`", e);
    }
    // Certificates are public, so the signature alone does not tie one to this subdirectory.
    String identityName = CertificateIdentity.fromCertificate(previous).name();
    if (!identityName.equals(name)) {
      throw new IllegalArgumentException(
          "%s has identity '%s', expected '%s', the name of its directory"
              .formatted(files.certificateFile(), identityName, name));
    }
    X509CertificateHolder template = new X509CertificateHolder(previous.getEncoded());
    KeyPair keys = generateKeys();
    GeneralNames alternativeNames =
        GeneralNames.fromExtensions(template.getExtensions(), Extension.subjectAlternativeName);
    PemFiles.replaceFiles(
        files,
        createCertificatePem(template.getSubject(), alternativeNames, keys, validity),
        keys.getPrivate());
  }

  private TlsConfig getAuthorityFiles() {
    return TlsConfig.ofDirectory(directory.resolve(AUTHORITY_DIRECTORY));
  }

  private String createCertificatePem(
      X500Name subject, GeneralNames alternativeNames, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    TlsConfig authority = getAuthorityFiles();
    X509CertificateHolder issuer =
        new X509CertificateHolder(
            PemDecoder.readCertificates(authority.certificateFile()).getFirst().getEncoded());
    // Clients need serverAuth too, because a mirror may serve snapshot chunks to other mirrors.
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
    X509v3CertificateBuilder builder =
        startCertificate(issuer.getSubject(), subject, keys, validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, alternativeNames)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()));
    return PemFiles.encodeObject(
        signCertificate(builder, PemDecoder.readPrivateKey(authority.keyFile())));
  }

  static void validateName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new UsageException(
          "name '" + name + "' must be 1 to 64 letters, digits or the characters _.@-");
    }
  }

  static void validateRequest(Identity identity, List<String> hosts) {
    validateName(identity.name());
    if (identity.role() == Role.NODE && hosts.isEmpty()) {
      throw new UsageException("a node certificate needs at least one host");
    }
    for (String host : hosts) {
      if (!IPAddress.isValid(host) && !DNS_NAME.matcher(host).matches()) {
        throw new UsageException("host '" + host + "' is not a DNS name or an IP address");
      }
    }
  }

  private static GeneralNames createAlternativeNames(Identity identity, List<String> hosts) {
    return new GeneralNames(
        Stream.concat(
                hosts.stream()
                    .map(
                        host ->
                            new GeneralName(
                                IPAddress.isValid(host)
                                    ? GeneralName.iPAddress
                                    : GeneralName.dNSName,
                                host)),
                CertificateIdentity.toUriNames(identity).stream()
                    .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri)))
            .toArray(GeneralName[]::new));
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey issuerKey) throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("the key of the authority is not an ECDSA key", e);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }
}
