package io.revmirror.protocol.security;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Decodes certificates and unencrypted private keys with the JDK alone. A missing or invalid file
 * causes an {@link IllegalArgumentException} that names it.
 */
public final class PemDecoder {
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----([A-Za-z0-9+/=\\s]*)-----END \\1-----");
  private static final List<String> KEY_ALGORITHMS = List.of("EC", "RSA", "EdDSA", "RSASSA-PSS");

  // DER tags and values of RFC 5208 (PKCS#8) and RFC 5915 (SEC1).
  private static final int SEQUENCE_TAG = 0x30;
  private static final int OCTET_STRING_TAG = 0x04;
  private static final byte CURVE_TAG = (byte) 0xa0;
  private static final byte[] VERSION_ZERO = HexFormat.of().parseHex("020100");
  private static final byte[] RSA_ALGORITHM = HexFormat.of().parseHex("06092a864886f70d0101010500");
  private static final byte[] EC_ALGORITHM = HexFormat.of().parseHex("06072a8648ce3d0201");

  private record Block(String label, String base64) {
    byte[] decodeBytes() {
      return Base64.getMimeDecoder().decode(base64);
    }
  }

  private interface Decoder<T> {
    T decodeText(String pem) throws GeneralSecurityException;
  }

  private PemDecoder() {}

  /** Returns the certificates in {@code file}, of which there must be at least one. */
  public static List<X509Certificate> readCertificates(Path file) {
    return readFile(file, PemDecoder::decodeCertificates);
  }

  /** Returns the first key in {@code file}, in PKCS#8, PKCS#1 or SEC1 format. */
  public static PrivateKey readPrivateKey(Path file) {
    return readFile(file, PemDecoder::decodePrivateKey);
  }

  private static List<X509Certificate> decodeCertificates(String pem)
      throws GeneralSecurityException {
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    List<X509Certificate> certificates = new ArrayList<>();
    for (Block block : findBlocks(pem, "CERTIFICATE")) {
      certificates.add(
          (X509Certificate)
              factory.generateCertificate(new ByteArrayInputStream(block.decodeBytes())));
    }
    return List.copyOf(certificates);
  }

  private static PrivateKey decodePrivateKey(String pem) throws GeneralSecurityException {
    if (pem.contains("BEGIN ENCRYPTED") || pem.contains(",ENCRYPTED")) {
      throw new GeneralSecurityException("the key is encrypted; decrypt it with `openssl pkey`");
    }
    PKCS8EncodedKeySpec encoded =
        new PKCS8EncodedKeySpec(convertToPkcs8(findBlocks(pem, "PRIVATE KEY").getFirst()));
    GeneralSecurityException failure =
        new GeneralSecurityException(
            "the key is malformed, or its algorithm is not in " + KEY_ALGORITHMS);
    for (String algorithm : KEY_ALGORITHMS) {
      try {
        return KeyFactory.getInstance(algorithm).generatePrivate(encoded);
      } catch (InvalidKeySpecException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }

  private static List<Block> findBlocks(String pem, String labelSuffix)
      throws GeneralSecurityException {
    if (BLOCK.matcher(pem).replaceAll("").contains("-----BEGIN")) {
      throw new GeneralSecurityException("a PEM block is truncated or malformed");
    }
    List<Block> blocks =
        BLOCK
            .matcher(pem)
            .results()
            .map(match -> new Block(match.group(1), match.group(2)))
            .filter(block -> block.label().endsWith(labelSuffix))
            .toList();
    if (blocks.isEmpty()) {
      throw new GeneralSecurityException("there is no PEM block of type " + labelSuffix);
    }
    return blocks;
  }

  private static byte[] convertToPkcs8(Block block) throws GeneralSecurityException {
    byte[] key = block.decodeBytes();
    return switch (block.label()) {
      case "RSA PRIVATE KEY" -> wrapKey(key, RSA_ALGORITHM);
      case "EC PRIVATE KEY" -> wrapKey(key, EC_ALGORITHM, findCurve(ByteBuffer.wrap(key)));
      default -> key;
    };
  }

  private static byte[] wrapKey(byte[] key, byte[]... algorithm) {
    return encodeValue(
        SEQUENCE_TAG,
        VERSION_ZERO,
        encodeValue(SEQUENCE_TAG, algorithm),
        encodeValue(OCTET_STRING_TAG, key));
  }

  private static byte[] findCurve(ByteBuffer key) throws GeneralSecurityException {
    try {
      key.get();
      ByteBuffer fields = readContent(key);
      while (fields.get() != CURVE_TAG) {
        readContent(fields);
      }
      ByteBuffer content = readContent(fields);
      byte[] curve = new byte[content.remaining()];
      content.get(curve);
      return curve;
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new GeneralSecurityException("the EC key is malformed or names no curve", e);
    }
  }

  /** Reads the length and the content that follow a DER tag. */
  private static ByteBuffer readContent(ByteBuffer input) {
    byte first = input.get();
    int length = Math.max(0, first);
    for (int remaining = first < 0 ? first & 0x7f : 0; remaining > 0; remaining--) {
      length = (length << 8) | Byte.toUnsignedInt(input.get());
    }
    ByteBuffer content = input.slice(input.position(), length);
    input.position(input.position() + length);
    return content;
  }

  private static byte[] encodeValue(int tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(tag);
    if (length > 0xff) {
      output.write(0x82);
      output.write(length >> 8);
    } else if (length > 0x7f) {
      output.write(0x81);
    }
    output.write(length);
    Arrays.stream(parts).forEach(output::writeBytes);
    return output.toByteArray();
  }

  private static <T> T readFile(Path file, Decoder<T> decoder) {
    try {
      return decoder.decodeText(Files.readString(file, StandardCharsets.ISO_8859_1));
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(
          "cannot read "
              + file
              + ": no such file; a TLS directory, such as certs/admin, holds ca.pem, cert.pem and key.pem",
          e);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot load " + file + ": " + e.getMessage(), e);
    }
  }
}
