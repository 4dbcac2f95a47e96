package dev.lockstep.catalogserver;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TlsTest extends EnsembleTest {
  @Test
  void reconnectsWithoutReadingAnyFile() throws Exception {
    TlsFiles tls = Identities.generateIdentity(directory, "member");
    ensemble = new LoopbackEnsemble(directory, 1, tls);
    CatalogServer.requestBootstrap(ensemble.getConfig(0).dataDirectory());
    ensemble.startAll();
    writeEntry(0);
    Path certificate = Files.copy(tls.certificate(), directory.resolve("client.crt"));
    Path key = Files.copy(tls.privateKey(), directory.resolve("client.key"));
    try (Catalog client =
        ZooKeeperCatalog.connect(
            ensemble.createClientConfig().withTls(new TlsFiles(certificate, key, certificate)))) {
      assertThat(client.read("/data/0")).isPresent();
      Files.delete(certificate);
      Files.delete(key);

      ensemble.stopAll();
      ensemble.startAll();

      Fixtures.waitUntil(() -> catchThrowable(() -> client.read("/data/0")) == null);
    }
  }

  @Test
  void refusesServerWhoseCertificateNamesAnotherHost() throws Exception {
    ensemble = new LoopbackEnsemble(directory, 1, Identities.generateIdentity(directory, "member"));
    CatalogServer.requestBootstrap(ensemble.getConfig(0).dataDirectory());
    ensemble.startAll();
    writeEntry(0);
    ZooKeeperCatalogConfig config = ensemble.createClientConfig();

    try (Catalog client =
        ZooKeeperCatalog.connect(
            ZooKeeperCatalogConfig.of("localhost:" + config.servers().getFirst().getPort())
                .withSecret(requireNonNull(config.secret()))
                .withTls(config.tls())
                .withTimeouts(config.sessionTimeout(), Duration.ofSeconds(3)))) {
      assertThatThrownBy(() -> client.read("/data/0")).isInstanceOf(LockstepException.class);
    }
  }

  @Test
  void servesOnlyClientsThatUseTlsAndTrustTheCertificate() throws Exception {
    ensemble = new LoopbackEnsemble(directory, 3, Identities.generateIdentity(directory, "member"));
    CatalogServer.requestBootstrap(ensemble.getConfig(0).dataDirectory());
    ensemble.startAll();
    writeEntry(0);
    ensemble.stopAll();
    wipeDisk(1);
    assertRecoversAllWrites();

    ZooKeeperCatalogConfig config = ensemble.createClientConfig();
    List<TlsFiles> wrongIdentities =
        Arrays.asList(null, Identities.generateIdentity(directory, "other"));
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
}
