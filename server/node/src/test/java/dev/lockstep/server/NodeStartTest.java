package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeStartTest {
  @Test
  void refusesAStoreThatIgnoresConditionalPuts(@TempDir Path directory) {
    InMemoryObjectStore objects = new InMemoryObjectStore();
    ObjectStore overwritingStore =
        new ForwardingObjectStore(objects) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            deleteObjects(List.of(key));
            super.putIfAbsent(key, content);
          }
        };
    NodeConfig config =
        TestCluster.createConfig("node", directory, EnumSet.allOf(Duty.class), null);
    Backends backends = new Backends(new InMemoryCatalog(), overwritingStore, List.of(), "region");

    assertThatThrownBy(() -> Node.start(config, backends)).hasMessageContaining("conditional PUT");
    assertThat(objects.streamObjects("")).isEmpty();
  }

  @Test
  void keepsSecretsOutOfTheConfigText(@TempDir Path directory) {
    NodeConfig config = TestCluster.createConfig("node", directory, Set.of(Duty.QUERY), null);

    assertThat(config.toString())
        .doesNotContain(config.adminToken(), config.network().security().clusterSecret());
  }
}
