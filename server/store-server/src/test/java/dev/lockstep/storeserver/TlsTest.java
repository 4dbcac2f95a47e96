package dev.lockstep.storeserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.PemFiles;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.StoreLocation;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;

class TlsTest {
  private static final String PASSWORD = "password";

  @TempDir private Path directory;

  @Test
  void replicatesAndServesOverTlsOnlyToClientsThatTrustTheCertificate() throws Exception {
    TlsFiles tls = generateSelfSignedIdentity();
    byte[] content = TestData.createContent(1 << 20, 1);
    try (TestCluster cluster = new TestCluster(directory, 3, tls);
        ObjectStore trusting = openStore(cluster, tls.certificate());
        ObjectStore distrusting = openStore(cluster, null);
        // Over TLS the SDK's default body is aws-chunked with unsigned chunks.
        S3Client sdkClient =
            SdkClients.createBuilder(cluster.getUrls().getFirst())
                .httpClientBuilder(
                    Apache5HttpClient.builder()
                        .tlsTrustManagersProvider(
                            () -> PemFiles.loadTrustManagers(tls.certificate())))
                .build()) {
      sdkClient.putObject(put -> put.bucket("bucket").key("a"), RequestBody.fromBytes(content));
      trusting.putIfAbsent("b", content);

      assertThat(trusting.getObject("a")).isEqualTo(content);
      assertThat(trusting.getObject("b")).isEqualTo(content);
      assertThatThrownBy(() -> distrusting.getObject("a")).hasMessageContaining("PKIX");
    }
  }

  private static ObjectStore openStore(TestCluster cluster, Path trustedCertificate) {
    return S3ObjectStore.open(
        new S3Config(
            StoreLocation.parse("s3://bucket"),
            cluster.getUrls(),
            S3Config.DEFAULT_REGION,
            TestCluster.CREDENTIALS,
            trustedCertificate,
            null),
        Duration.ZERO);
  }

  private TlsFiles generateSelfSignedIdentity() throws Exception {
    Path keyStoreFile = directory.resolve("identity.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-alias",
                "store",
                "-keyalg",
                "EC",
                "-dname",
                "CN=store",
                "-ext",
                "san=ip:127.0.0.1",
                "-storepass",
                PASSWORD,
                "-keystore",
                keyStoreFile.toString())
            .start();
    assertThat(keytool.waitFor()).isZero();
    KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), PASSWORD.toCharArray());
    Path certificate = writePem("CERTIFICATE", keyStore.getCertificate("store").getEncoded());
    Path key =
        writePem("PRIVATE KEY", keyStore.getKey("store", PASSWORD.toCharArray()).getEncoded());
    return new TlsFiles(certificate, key, certificate);
  }

  private Path writePem(String label, byte[] encoded) throws IOException {
    return Files.writeString(
        directory.resolve(label + ".pem"),
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(encoded), label));
  }
}
