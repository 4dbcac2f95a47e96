package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.common.LoopbackPorts;
import dev.lockstep.common.PemFiles;
import dev.lockstep.common.TlsFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import javax.net.ssl.SSLException;
import org.apache.zookeeper.server.ZooKeeperServerMain;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs an unmodified ZooKeeper in its own process, because it reads TLS settings globally. */
final class ExternalZooKeeperTest {
  private static final String HOST = "127.0.0.1";

  @TempDir Path directory;

  @Test
  void presentsClientCertificateToSecurePort() throws Exception {
    TlsFiles tls = Identities.generateIdentity(directory, "identity");
    int port = LoopbackPorts.findBasePort(List.of(0), new Random());
    Process server = startServer(port, tls);
    try (Catalog catalog =
        ZooKeeperCatalog.connect(
            ZooKeeperCatalogConfig.of(HOST + ":" + port).withSecret("secret").withTls(tls))) {
      Fixtures.waitUntil(() -> catchThrowable(() -> catalog.read("/data/none")) == null);
      Fixtures.createEntry(catalog, "/data/entry", "value");

      assertThat(catalog.list("/data")).containsExactly("entry");
      try (Socket anonymous =
          PemFiles.createClientSslContext(tls.trustedCertificate())
              .getSocketFactory()
              .createSocket(HOST, port)) {
        anonymous.setSoTimeout(30_000);
        assertThatThrownBy(() -> anonymous.getInputStream().read())
            .isInstanceOf(SSLException.class)
            .hasMessageContaining("certificate_required");
      }
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private Process startServer(int port, TlsFiles tls) throws IOException {
    Path configFile =
        Files.write(
            directory.resolve("zoo.cfg"),
            List.of(
                "dataDir=" + directory.resolve("data"),
                "admin.enableServer=false",
                "secureClientPortAddress=" + HOST,
                "secureClientPort=" + port,
                "serverCnxnFactory=org.apache.zookeeper.server.NettyServerCnxnFactory",
                "ssl.keyStore.location=" + directory.resolve("identity.p12"),
                "ssl.keyStore.password=" + Identities.PASSWORD,
                "ssl.trustStore.location=" + tls.trustedCertificate(),
                "ssl.trustStore.type=PEM"));
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-cp",
            System.getProperty("java.class.path"),
            ZooKeeperServerMain.class.getName(),
            configFile.toString())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("zookeeper.log").toFile())
        .start();
  }
}
