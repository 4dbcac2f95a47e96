package dev.lockstep.common;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Loads TLS key material from PEM files. */
public final class PemFiles {
  private static final Pattern PRIVATE_KEY_PATTERN =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");
  private static final char[] NO_PASSWORD = {};

  private PemFiles() {}

  /** Returns a context that presents the identity in {@code files} and trusts its authority. */
  public static SSLContext createSslContext(TlsFiles files) {
    return createContext(
        loadKeyManagers(files.certificate(), files.privateKey()), files.trustedCertificate());
  }

  /** Returns a context with no identity, which trusts the certificates in the file. */
  public static SSLContext createClientSslContext(Path trustedCertificate) {
    return createContext(null, trustedCertificate);
  }

  private static SSLContext createContext(
      KeyManager @Nullable [] keyManagers, Path trustedCertificate) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers, loadTrustManagers(trustedCertificate), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot set up TLS from " + trustedCertificate, e);
    }
  }

  /** Returns trust managers that accept only chains ending in a certificate of the file. */
  public static TrustManager[] loadTrustManagers(Path certificateFile) {
    try {
      KeyStore keyStore = createKeyStore();
      Certificate[] certificates = readCertificates(certificateFile);
      for (int index = 0; index < certificates.length; index++) {
        keyStore.setCertificateEntry("trusted-" + index, certificates[index]);
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(keyStore);
      return factory.getTrustManagers();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot load certificate file %s: %s".formatted(certificateFile, e), e);
    }
  }

  /** Returns key managers for a certificate chain and its unencrypted PKCS #8 private key. */
  private static KeyManager[] loadKeyManagers(Path certificateFile, Path privateKeyFile) {
    try {
      Certificate[] chain = readCertificates(certificateFile);
      PrivateKey key = readPrivateKey(privateKeyFile, chain[0].getPublicKey().getAlgorithm());
      KeyStore keyStore = createKeyStore();
      keyStore.setKeyEntry("identity", key, NO_PASSWORD, chain);
      var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(keyStore, NO_PASSWORD);
      return factory.getKeyManagers();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot load certificate file %s with private key file %s: %s"
              .formatted(certificateFile, privateKeyFile, e),
          e);
    }
  }

  private static Certificate[] readCertificates(Path file)
      throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(file)) {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(input);
      if (certificates.isEmpty()) {
        throw new CertificateException("the file contains no certificate");
      }
      return certificates.toArray(Certificate[]::new);
    }
  }

  private static PrivateKey readPrivateKey(Path file, String algorithm)
      throws IOException, GeneralSecurityException {
    Matcher matcher = PRIVATE_KEY_PATTERN.matcher(Files.readString(file));
    if (!matcher.find()) {
      throw new InvalidKeySpecException(
          "no 'BEGIN PRIVATE KEY' block; convert the key with: openssl pkcs8 -topk8 -nocrypt");
    }
    byte[] encodedKey = Base64.getMimeDecoder().decode(String.valueOf(matcher.group(1)));
    return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
  }

  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    KeyStore keyStore = KeyStore.getInstance(KeyStore.getDefaultType());
    keyStore.load(null, null);
    return keyStore;
  }
}
