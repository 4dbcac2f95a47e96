package dev.lockstep.catalogserver;

import static dev.lockstep.catalogserver.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.commit.witness.ConfirmedRoot;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WitnessTest extends EnsembleTest {
  private final ObjectStore store = new InMemoryObjectStore();

  @Test
  void readsNeedOnlyMajorityOfWitnesses() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    ZooKeeperCatalogConfig config = ensemble.createClientConfig();
    WitnessNode sequencer = WitnessNode.startNode(config, store, true);
    try (WitnessNode reader = WitnessNode.startNode(config, store, false)) {
      long version = 0;
      try (sequencer) {
        for (int index = 0; index < 20; index++) {
          version = sequencer.createDataset("Fleet" + index);
          ConfirmedRoot root = reader.getHeads().readLatest(List.of("FLEET" + index));
          assertThat(root.pointer().version()).isEqualTo(version);
          assertThat(root.datasets()).containsOnlyKeys("fleet" + index);
        }
      }
      ensemble.stopMember(0);
      assertThat(reader.getHeads().readLatest().version()).isEqualTo(version);

      // Only witnesses that have lost their memory remain.
      ensemble.stopAll();
      ensemble.startAll();
      assertThat(reader.getHeads().readLatest().version()).isEqualTo(version);
      waitUntil(() -> !reader.getHeads().readLatest(List.of("fleet3")).datasets().isEmpty());

      ensemble.stopMember(0);
      ensemble.stopMember(1);
      assertThatThrownBy(reader.getHeads()::readLatest)
          .isInstanceOfSatisfying(
              LockstepException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
  }

  @Test
  void separatesWarehousesAndRefusesWrongSecret() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 1);
    CatalogServerConfig member = ensemble.getConfig(0);
    ZooKeeperCatalogConfig config = member.createClientConfig();
    try (WitnessNode first = WitnessNode.startNode(config, store, true);
        WitnessNode second =
            WitnessNode.startNode(
                member.createClientConfig(member.members(), "/second"),
                new InMemoryObjectStore(),
                true)) {
      assertThat(first.createDataset("fleet")).isEqualTo(first.getHeads().readLatest().version());
      assertThat(second.getHeads().readLatest().version()).isZero();
      assertThat(discoverWitnesses(first.catalog(), config)).isEqualTo(1);
      assertThat(discoverWitnesses(first.catalog(), config.withSecret("wrong"))).isZero();
    }
  }

  static int discoverWitnesses(ZooKeeperCatalog catalog, ZooKeeperCatalogConfig config) {
    try (WitnessClient client = new WitnessClient(catalog, config)) {
      return client.discoverWitnesses(List.of()).size();
    }
  }
}
