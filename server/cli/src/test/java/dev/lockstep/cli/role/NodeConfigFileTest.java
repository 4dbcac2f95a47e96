package dev.lockstep.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cli.option.ConfigValues;
import dev.lockstep.cli.option.NodeConfigFile;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class NodeConfigFileTest {
  @Test
  void derivesOmittedCatalogSecretFromClusterSecret() {
    Map<String, String> file =
        Map.of("catalog", "127.0.0.1:2181", "store", "s3://file/prefix", "cluster-secret", "abc");

    // The output of: printf catalog:abc | sha256sum
    assertThat(new NodeConfigFile(new ConfigValues(file, Map.of())).createCatalogConfig().secret())
        .isEqualTo("05f5d413d9a76cafcc608b47189ca1719a826286d6db68cad6d3989bc1d4f0a1");
  }

  @Test
  void takesOptionsThatTheFileOmitsFromTheEnvironment() {
    ConfigValues values =
        new ConfigValues(
            Map.of("catalog", "127.0.0.1:2181", "store", "s3://file/prefix"),
            Map.of(
                "LOCKSTEP_CATALOG_SECRET",
                "a${user.name}$$b",
                "LOCKSTEP_STORE",
                "s3://environment"));
    NodeConfigFile config = new NodeConfigFile(values);

    assertThat(config.createCatalogConfig().secret()).isEqualTo("a${user.name}$$b");
    assertThat(config.createStoreConfig().location().bucket()).isEqualTo("file");
  }
}
