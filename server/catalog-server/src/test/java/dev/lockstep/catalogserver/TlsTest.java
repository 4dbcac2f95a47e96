package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TlsTest extends EnsembleTest {
  private static final String PASSWORD = "password";

  @Test
  void servesOnlyClientsThatUseTlsAndTrustTheCertificate() throws Exception {
    ensemble = new LoopbackEnsemble(directory, 3, generateIdentity("member"));
    CatalogServer.requestBootstrap(ensemble.getConfig(0).dataDirectory());
    ensemble.startAll();
    writeEntry(0);
    ensemble.stopAll();
    wipeDisk(1);
    assertRecoversAllWrites();

    ZooKeeperCatalogConfig config = ensemble.createClientConfig();
    List<TlsFiles> wrongIdentities = Arrays.asList(null, generateIdentity("other"));
    try (ZooKeeperCatalog catalog = ZooKeeperCatalog.connect(config)) {
      Fixtures.waitUntil(() -> WitnessTest.discoverWitnesses(catalog, config) == 3);
      assertThat(WitnessTest.discoverWitnesses(catalog, config.withTls(wrongIdentities.getLast())))
          .isZero();
    }
    for (TlsFiles trusted : wrongIdentities) {
      try (Catalog client =
          ZooKeeperCatalog.connect(
              config
                  .withTls(trusted)
                  .withTimeouts(config.sessionTimeout(), Duration.ofSeconds(2)))) {
        assertThatThrownBy(() -> client.read("/data/0")).isInstanceOf(LockstepException.class);
      }
    }
  }

  private TlsFiles generateIdentity(String name) throws Exception {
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
        writePem(name + ".crt", "CERTIFICATE", keyStore.getCertificate("mykey").getEncoded());
    Path key =
        writePem(
            name + ".key",
            "PRIVATE KEY",
            keyStore.getKey("mykey", PASSWORD.toCharArray()).getEncoded());
    return new TlsFiles(certificate, key, certificate);
  }

  private Path writePem(String fileName, String label, byte[] contents) throws Exception {
    return Files.write(
        directory.resolve(fileName),
        List.of(
            "-----BEGIN " + label + "-----",
            Base64.getMimeEncoder().encodeToString(contents),
            "-----END " + label + "-----"));
  }
}
