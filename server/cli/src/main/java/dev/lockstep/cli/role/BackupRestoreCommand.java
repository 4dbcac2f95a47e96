package dev.lockstep.cli.role;

import static java.util.Objects.requireNonNull;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.cli.option.NodeConfigFile;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.maintenance.backup.BackupProgress;
import dev.lockstep.maintenance.backup.BackupRepository;
import dev.lockstep.maintenance.backup.BackupRestore;
import dev.lockstep.server.StoreEndpoints;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.storage.StoreLocation;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lockstep backup restore}. */
@Command(
    name = "restore",
    description =
        "Copy a backup into an empty prefix and an empty catalog. It needs no running node.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BackupRestoreCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

  @Spec private CommandSpec command;
  @Mixin private final RestoreTargetOptions target = new RestoreTargetOptions();

  @Parameters(paramLabel = "URI", description = "The location of the backups.")
  private String uri;

  @Option(
      names = "--at-version",
      paramLabel = "N",
      description = "The version of a backup; of several, the last. Default: the highest.")
  private @Nullable Long version;

  @Option(
      names = "--backup-id",
      paramLabel = "ID",
      description = "The id of a backup, as `backup list` shows it.")
  private @Nullable Long backupId;

  private long lastProgressNanos = MonotonicClock.SYSTEM.getNanos();

  @Override
  public Integer call() throws IOException, InterruptedException {
    StoreLocation location = StoreLocation.parse(uri);
    NodeConfigFile config = target.loadNodeConfig();
    try (Catalog catalog = ZooKeeperCatalog.connect(config.createCatalogConfig());
        S3ObjectStore store = S3ObjectStore.open(config.createStoreConfig());
        BackupRepository repository =
            BackupRepository.openForReading(
                location, config.createBackupLocations().storeFactory())) {
      store.verifyAllEndpoints();
      BackupRestore.Result result =
          new BackupRestore(repository, catalog, store, SystemScheduler.INSTANCE)
              .restoreBackup(
                  new BackupRestore.Selector(backupId, version),
                  snapshot -> TokenStore.restoreSnapshot(store, snapshot),
                  Path.of(requireNonNull(System.getProperty("java.io.tmpdir"))),
                  this::printProgress);
      StoreEndpoints.read(catalog)
          .replaceEndpoints(
              StoreEndpoints.listVerified(store, config.createStoreConfig().endpoints()));
      command
          .commandLine()
          .getOut()
          .printf(
              "Restored version %d, and continued as version %d. The backup has id %d. Start the nodes, enable the tokens that are still valid, and schedule backups to a new prefix.%n",
              result.version(), result.latestVersion(), result.backupId());
    }
    return ExitCode.OK;
  }

  private void printProgress(BackupProgress progress) {
    if (MonotonicClock.SYSTEM.hasElapsed(lastProgressNanos, PROGRESS_INTERVAL)) {
      lastProgressNanos = MonotonicClock.SYSTEM.getNanos();
      command
          .commandLine()
          .getErr()
          .printf(
              "copied_object_count=%d copied_bytes=%d%n",
              progress.copiedObjectCount(), progress.copiedBytes());
    }
  }
}
