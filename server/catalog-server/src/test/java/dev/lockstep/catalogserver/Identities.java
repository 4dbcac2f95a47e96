package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;

/** Self-signed certificates for 127.0.0.1, as PEM files and as the key store {@code NAME.p12}. */
final class Identities {
  static final String PASSWORD = "password";

  private Identities() {}

  static TlsFiles generateIdentity(Path directory, String name) throws Exception {
    Path keyStoreFile = directory.resolve(name + ".p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=" + name,
                "-ext",
                "SAN=IP:127.0.0.1",
                "-keystore",
                keyStoreFile.toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(keytool.waitFor()).isZero();
    KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), PASSWORD.toCharArray());
    Path certificate =
        writePem(
            directory.resolve(name + ".crt"),
            "CERTIFICATE",
            keyStore.getCertificate("mykey").getEncoded());
    Path key =
        writePem(
            directory.resolve(name + ".key"),
            "PRIVATE KEY",
            keyStore.getKey("mykey", PASSWORD.toCharArray()).getEncoded());
    return new TlsFiles(certificate, key, certificate);
  }

  private static Path writePem(Path file, String label, byte[] contents) throws Exception {
    return Files.write(
        file,
        List.of(
            "-----BEGIN " + label + "-----",
            Base64.getMimeEncoder().encodeToString(contents),
            "-----END " + label + "-----"));
  }
}
