package dev.lockstep.cli.option;

import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.maintenance.backup.BackupLocations;
import dev.lockstep.storage.S3Config;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** The part of a node's config file that names the catalog and the store. */
public record NodeConfigFile(ConfigValues values) {
  public ZooKeeperCatalogConfig createCatalogConfig() {
    return bindOptions(new BackendOptions())
        .createCatalogConfig(bindOptions(new TlsOptions()).getTlsFiles());
  }

  public String getClusterSecret() {
    return bindOptions(new BackendOptions()).getClusterSecret();
  }

  public S3Config createStoreConfig() {
    return bindOptions(new BackendOptions()).createStoreConfig();
  }

  public BackupLocations createBackupLocations() {
    return bindOptions(new BackupOptions()).createLocations(createStoreConfig());
  }

  /** Fills {@code options} as the {@code node} command would. */
  private <T> T bindOptions(T options) {
    new CommandLine(options)
        .setDefaultValueProvider(argument -> values.findDefaultValue((OptionSpec) argument))
        .parseArgs();
    return options;
  }
}
