package dev.lockstep.maintenance.cleanup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.proto.RetentionProtos.RetentionRecord;
import dev.lockstep.commit.retention.ReadScope;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.Feature;
import dev.lockstep.format.Messages;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A version that only readers of the dataset {@code fleet} use, after both tables were dropped. */
class DatasetExpiryTest {
  private static final TableName SECRET = new TableName("Private", "secret");
  private static final List<List<Object>> ROWS = List.of(createRow(1, 1L, "value"));

  @TempDir private Path directory;
  private MaintainedWarehouse warehouse;
  private SnapshotResolver limited;
  private TableName own;
  private long version;
  private VersionSelector selector;

  @BeforeEach
  void createTables() {
    warehouse = new MaintainedWarehouse(directory);
    limited = warehouse.context.snapshots().withScope(ReadScope.of(List.of("fleet")));
    own = warehouse.createTable("own", false);
    warehouse.commit(
        _ ->
            List.of(
                new Change.CreateDataset(SECRET.dataset()),
                new Change.CreateTable(SECRET, 1_000, warehouse.getTable(own).getSchema())));
    warehouse.writeRows(own, ROWS);
    version = warehouse.writeRows(SECRET, ROWS);
    selector = new VersionSelector.Exact(version);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @Test
  void deletesTheFilesAndExportsOfOtherDatasets() {
    List<String> ownKeys = List.of(getFileKey(own), putExport(own));
    List<String> secretKeys = List.of(getFileKey(SECRET), putExport(SECRET));

    dropTablesAndKeepReading(() -> {});

    assertThat(warehouse.listKeys("")).containsAll(ownKeys).doesNotContainAnyElementsOf(secretKeys);
    assertThat(warehouse.readRowsCold(selector, own)).isEqualTo(ROWS);
    assertThat(limited.createLimitedPin(selector, "fleet"::equals).version()).isEqualTo(version);
    assertExpired(() -> openSecret(warehouse));
    assertExpired(() -> warehouse.context.snapshots().createPin(selector));
    assertExpired(() -> warehouse.context.retention().createTag("late", version));
    assertThat(warehouse.verify().problems()).isEmpty();
  }

  @Test
  void reportsAMissingFileOfTheRemainingDataset() {
    String key = getFileKey(own);
    dropTablesAndKeepReading(() -> {});
    var _ = warehouse.objects.deleteObjects(List.of(key));

    assertThat(warehouse.verify().problems()).singleElement().asString().contains(key);
  }

  @Test
  void keepsAPackThatBothDatasetsUse() {
    warehouse.commit(
        stager ->
            List.of(
                warehouse.stageRows(stager, own, ROWS), warehouse.stageRows(stager, SECRET, ROWS)));
    selector = new VersionSelector.Exact(warehouse.getLatest().getVersion());

    dropTablesAndKeepReading(() -> {});

    assertExpired(() -> openSecret(warehouse));
    assertThat(warehouse.readRowsCold(selector, own)).hasSize(2);
  }

  @Test
  void keepsTheDatasetOfASecondReaderOfTheVersion() {
    SnapshotResolver second = limited.withScope(ReadScope.of(List.of("private")));

    dropTablesAndKeepReading(() -> second.openSnapshot(selector).close());

    assertThat(warehouse.readRowsCold(selector, SECRET)).isEqualTo(ROWS);
    warehouse.context.retention().createTag("whole", version);
    warehouse.passTime(RETENTION.multipliedBy(2));
    assertThat(warehouse.readRowsCold(selector, own)).isEqualTo(ROWS);
    assertThat(warehouse.readRowsCold(selector, SECRET)).isEqualTo(ROWS);
  }

  @Test
  void keepsEverythingOfATag() {
    warehouse.context.retention().createTag("kept", version);

    dropTablesAndKeepReading(() -> {});

    assertThat(warehouse.readRowsCold(selector, SECRET)).isEqualTo(ROWS);
  }

  @Test
  void keepsEverythingWhileAnEarlierReleaseRewritesTheRecord() {
    dropTablesAndKeepReading(this::removeNewFields);

    assertThat(warehouse.readRowsCold(selector, SECRET)).isEqualTo(ROWS);
    assertThat(
            warehouse
                .context
                .heads()
                .readLatest()
                .requiredFeatures()
                .contains(Feature.RETENTION_BY_DATASET))
        .isFalse();
  }

  @Test
  void keepsTheLaterFilesOfAnIntentsDataset() {
    String secretKey = getFileKey(SECRET);
    try (Attempt _ =
        warehouse.context.committer().withHeldDatasets(Set.of("fleet")).openMaintenanceAttempt()) {
      selector = new VersionSelector.Exact(warehouse.writeRows(own, ROWS));
      dropTables();
      var _ = warehouse.collector.runStep();
      warehouse.passTimeWithoutCleanup(RETENTION.multipliedBy(2));
      var _ = warehouse.collector.runStep();
      warehouse.passTimeWithoutCleanup(RETENTION.dividedBy(2));
      assertThat(warehouse.collector.listGarbage().sampleKeys()).contains(secretKey);
      var _ = warehouse.collector.runStep();

      assertThat(warehouse.listKeys("")).doesNotContain(secretKey);
      assertThat(warehouse.readRowsCold(selector, own)).hasSize(2);
    }
  }

  @Test
  void knowsTheExpiredDatasetsAfterACatalogRestore() {
    dropTablesAndKeepReading(() -> {});
    InMemoryCatalog catalog = new InMemoryCatalog();
    CatalogRestore.restoreCatalog(catalog, warehouse.objects, false, SystemScheduler.INSTANCE);

    try (var restored = new MaintainedWarehouse(directory, warehouse.objects, catalog)) {
      assertExpired(() -> openSecret(restored));
      restored.passTime(RETENTION.dividedBy(2));
      assertThat(restored.readRowsCold(selector, own)).isEqualTo(ROWS);
      assertThat(restored.verify().problems()).isEmpty();
    }
  }

  private void dropTablesAndKeepReading(Runnable afterRead) {
    dropTables();
    for (int count = 0; count < 6; count++) {
      limited.openSnapshot(selector).close();
      afterRead.run();
      warehouse.passTime(RETENTION.dividedBy(2));
    }
  }

  private void dropTables() {
    warehouse.commit(
        _ ->
            List.of(
                new Change.DropTable(TableTarget.of(warehouse.getTable(own))),
                new Change.DropTable(TableTarget.of(warehouse.getTable(SECRET)))));
  }

  private void removeNewFields() {
    Entry entry = warehouse.context.catalog().read(Retention.PATH).orElseThrow();
    var record =
        Messages.parse(RetentionRecord.parser(), entry.value()).toBuilder().clearReadableVersions();
    record.getGenerationsBuilderList().forEach(generation -> generation.clearHolds());
    var _ =
        warehouse
            .context
            .catalog()
            .transact(
                new Operation.Update(
                    Retention.PATH, entry.revision(), record.build().toByteString()));
  }

  private void openSecret(MaintainedWarehouse source) {
    try (SnapshotLease lease = source.context.snapshots().openSnapshot(selector)) {
      var _ = lease.getSnapshot().getTable(SECRET);
    }
  }

  private String getFileKey(TableName name) {
    var entry = warehouse.getTable(name).listEntries(Filter.all()).getFirst();
    return entry.content().findFile().orElseThrow().location().objectKey();
  }

  private String putExport(TableName name) {
    String key = new ExportPrefix(version, warehouse.getTable(name).getId()).getKey("file");
    warehouse.objects.putIfAbsent(key, new byte[1]);
    return key;
  }

  private static void assertExpired(ThrowingCallable call) {
    assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
  }
}
