package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.common.PemFiles;
import dev.lockstep.common.TlsFiles;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLHandshakeException;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class TlsTest {
  @Test
  void encryptsClientAndInternalTraffic(@TempDir Path directory) throws IOException {
    HeldCertificate identity =
        new HeldCertificate.Builder().addSubjectAlternativeName("127.0.0.1").build();
    Path certificate = Files.writeString(directory.resolve("node.pem"), identity.certificatePem());
    Path key = Files.writeString(directory.resolve("key.pem"), identity.privateKeyPkcs8Pem());
    TlsFiles tls = new TlsFiles(certificate, key, certificate);

    try (TestCluster cluster = new TestCluster(directory);
        HttpClient trusting =
            HttpClient.newBuilder().sslContext(PemFiles.createSslContext(tls)).build();
        HttpClient distrusting = HttpClient.newHttpClient()) {
      cluster.startNode(tls, trusting, Duty.SEQUENCER);
      TestClient client = cluster.startNode(tls, trusting, Duty.INGEST);

      assertThat(client.url()).hasScheme("https");
      // The commit reaches the sequencer over RPC.
      client.commitSql("CREATE SCHEMA fleet").expectOk();
      assertThatThrownBy(() -> new TestClient(distrusting, client.url(), "").get("/health"))
          .hasCauseInstanceOf(SSLHandshakeException.class);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/tls-is-off-by-default.md",
      withExceptions = AssertionError.class)
  void encryptsTokensWithoutConfiguration(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      assertThat(cluster.startNode().url()).hasScheme("https");
    }
  }
}
