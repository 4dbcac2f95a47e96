package dev.lockstep.maintenance.backup;

import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.task.FileTaskPool;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.StoreLocation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A warehouse with one table, and its backup location. */
abstract class BackupFixture {
  static final String LOCATION = "s3://backups/fleet";
  static final BackupRestore.Selector NEWEST = new BackupRestore.Selector(null, null);

  @TempDir Path directory;
  volatile Consumer<String> putListener = _ -> {};
  ByteString accessSnapshot = ByteString.EMPTY;
  List<String> nodeAddresses = List.of();
  FileTaskPool pool = FileTaskPool.NONE;
  MaintainedWarehouse warehouse;
  BackupService backups;
  TableName table;

  private final Map<StoreLocation, InMemoryObjectStore> stores = new ConcurrentHashMap<>();

  @BeforeEach
  final void createWarehouse() {
    warehouse = new MaintainedWarehouse(directory);
    backups = createService(UnaryOperator.identity());
    table = warehouse.createTable("events", /* keyed= */ true);
  }

  @AfterEach
  final void closeWarehouse() {
    warehouse.close();
  }

  /** {@code decorator} applies to the warehouse's store and to those of the locations. */
  final BackupService createService(UnaryOperator<ObjectStore> decorator) {
    MaintenanceContext context = warehouse.context;
    return new BackupService(
        new MaintenanceContext(
            context.catalog(),
            decorator.apply(context.store()),
            context.nodes(),
            context.committer(),
            context.heads(),
            context.retention(),
            context.snapshots(),
            context.scheduler()),
        new BackupLocations(
            List.of(StoreLocation.parse("s3://backups"), StoreLocation.parse("s3://memory")),
            location -> decorator.apply(openStore(location))),
        () -> accessSnapshot,
        Optional::empty,
        () -> nodeAddresses,
        directory,
        (tasks, resultListener, waitListener) ->
            pool.runTasks(tasks, resultListener, waitListener));
  }

  /** Overwrites {@code uri} with a file that has one row, and imports it. */
  final void importRow(TableName name, String uri, long id) throws Exception {
    importRows(name, uri, "SELECT %d::BIGINT AS id".formatted(id));
  }

  final void importRows(TableName name, String uri, String query) throws Exception {
    Path file = directory.resolve("import.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s' (COMPRESSION uncompressed)".formatted(query, file));
    }
    warehouse.objects.overwriteObject(uri, Files.readAllBytes(file));
    Table target = warehouse.getTable(name);
    Stager stager =
        new Stager(warehouse.objects, new StagingPrefix("0123456789"), directory, new Random(1));
    EntryContent rows =
        new EntryContent.Rows(
            new ParquetImporter(warehouse.objects, stager)
                .importFile(uri, target.getSchema())
                .getFirst());
    warehouse.commit(
        _ -> List.of(new Change.WriteRows(TableTarget.of(target), List.of(rows), null)));
  }

  @CanIgnoreReturnValue
  final long writeRow(long id) {
    return warehouse.writeRows(table, List.of(createRow(id, 1L, "row")));
  }

  @CanIgnoreReturnValue
  final BackupProgress createBackup() {
    return backups.createBackup(LOCATION, _ -> {});
  }

  final List<String> listProblems() {
    return backups.verifyBackups(LOCATION, _ -> {}).problems();
  }

  final void assertRestoredRowCount(int expectedCount) {
    try (MaintainedWarehouse restored = restoreBackup(null, new InMemoryObjectStore())) {
      assertThat(restored.readRows(table)).hasSize(expectedCount);
    }
  }

  final MaintainedWarehouse restoreBackup(Long version, InMemoryObjectStore target) {
    InMemoryCatalog catalog = new InMemoryCatalog();
    runRestore(
        new BackupRestore.Selector(null, version), catalog, target, UnaryOperator.identity());
    return new MaintainedWarehouse(directory, target, catalog);
  }

  @CanIgnoreReturnValue
  final BackupRestore.Result runRestore(
      BackupRestore.Selector selector,
      Catalog catalog,
      ObjectStore target,
      UnaryOperator<ObjectStore> decorator) {
    return new BackupRestore(
            BackupRepository.open(
                StoreLocation.parse(LOCATION), location -> decorator.apply(openStore(location))),
            catalog,
            decorator.apply(interceptPuts(target)),
            SystemScheduler.INSTANCE)
        .restoreBackup(selector, _ -> {}, directory, _ -> {});
  }

  final BackupRepository openRepository() {
    return openRepository(LOCATION);
  }

  final BackupRepository openRepository(String uri) {
    return BackupRepository.open(StoreLocation.parse(uri), this::openStore);
  }

  final ObjectStore openStore(StoreLocation location) {
    return interceptPuts(stores.computeIfAbsent(location, _ -> new InMemoryObjectStore()));
  }

  /** Matches a backup's PUTs under {@code keyPrefix}, but not its claim's update of the index. */
  static Predicate<String> createPutMatcher(String keyPrefix) {
    AtomicBoolean hasManifest = new AtomicBoolean();
    return key -> {
      if (key.endsWith(BackupRepository.MANIFEST_SUFFIX)) {
        hasManifest.set(true);
      }
      return key.startsWith(keyPrefix) && (hasManifest.get() || !key.startsWith("backup-index/"));
    };
  }

  /** A catalog restore would otherwise observe the store for 5 s. */
  final Scheduler createSleeplessScheduler() {
    return Reflection.newProxy(
        Scheduler.class,
        (_, method, arguments) ->
            method.getName().equals("sleep")
                ? null
                : method.invoke(warehouse.scheduler, arguments));
  }

  private ObjectStore interceptPuts(ObjectStore store) {
    return new ForwardingObjectStore(store) {
      @Override
      public void putIfAbsent(String key, byte[] content) {
        putListener.accept(key);
        super.putIfAbsent(key, content);
      }
    };
  }
}
