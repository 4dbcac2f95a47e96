package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.common.PemFiles;
import dev.lockstep.common.TlsFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.Properties;
import java.util.Set;
import javax.net.ssl.SSLSocket;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.ssl.WrappedFactory;

class TlsDrainTest {
  /** pgjdbc creates it from the option {@code sslfactory}. */
  public static final class Tls12Factory extends WrappedFactory {
    public Tls12Factory(Properties options) {
      factory =
          PemFiles.createClientSslContext(Path.of(options.getProperty("sslrootcert")))
              .getSocketFactory();
    }

    @Override
    public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
        throws IOException {
      SSLSocket secured = (SSLSocket) super.createSocket(socket, host, port, autoClose);
      secured.setEnabledProtocols(new String[] {"TLSv1.2"});
      return secured;
    }
  }

  @Test
  void finishesTheRunningStatementOfATls12Session(@TempDir Path directory) throws Exception {
    HeldCertificate identity =
        new HeldCertificate.Builder().addSubjectAlternativeName("127.0.0.1").build();
    Path certificate = Files.writeString(directory.resolve("node.pem"), identity.certificatePem());
    Path key = Files.writeString(directory.resolve("key.pem"), identity.privateKeyPkcs8Pem());
    try (TestNodes nodes = new TestNodes(directory)) {
      var endpoint =
          nodes.startNode(Set.of(Duty.values()), new TlsFiles(certificate, key, certificate), 1);
      try (Connection connection =
          endpoint.connect(
              TestNodes.ADMIN_TOKEN,
              "sslmode=require&sslrootcert=%s&sslfactory=%s"
                  .formatted(certificate, Tls12Factory.class.getName()))) {
        // The result exceeds the socket's buffers, so the statement runs until it is read.
        CopyOut copy =
            connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT repeat('x', 1000) FROM range(30000)) TO STDOUT");

        Thread drain = Thread.startVirtualThread(endpoint.server()::close);
        // The node looks for disconnects several times a second.
        Thread.sleep(Duration.ofSeconds(2));

        int rowCount = 0;
        while (copy.readFromCopy() != null) {
          rowCount++;
        }
        assertThat(rowCount).isEqualTo(30_000);
        drain.join();
      }
    }
  }
}
