package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.TlsFiles;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TlsTest extends EnsembleTest {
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
