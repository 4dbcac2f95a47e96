package dev.lockstep.maintenance.backup;

import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.storage.InMemoryObjectStore;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Cleanup, backups and verification must reach the same objects, for every kind of entry. */
final class FileReachabilityTest extends BackupFixture {
  private static final String IMPORT_URI = "s3://lake/rows.parquet";

  @Test
  void reachesTheFilesOfEveryKindOfEntry() throws Exception {
    TableName name = createTableWithEveryKind();
    List<EntryContent> contents =
        warehouse.getTable(name).listEntries(Filter.all()).stream()
            .map(FileEntry::content)
            .toList();
    assertThat(contents)
        .<Class<?>>map(EntryContent::getClass)
        .containsOnly(EntryContent.class.getPermittedSubclasses());
    List<String> ownedKeys =
        contents.stream()
            .flatMap(content -> content.listFiles().stream())
            .filter(file -> !file.isImported())
            .map(FileLocation::objectKey)
            .distinct()
            .toList();
    // The rows, their partial aggregates, their vector and the equality delete.
    assertThat(ownedKeys).hasSize(4);

    warehouse.passTime(MaintainedWarehouse.RETENTION.multipliedBy(4));
    assertThat(warehouse.listKeys("data/")).hasSameElementsAs(ownedKeys);

    createBackup();
    try (MaintainedWarehouse restored = restoreBackup(null, new InMemoryObjectStore())) {
      assertThat(restored.listKeys("data/")).hasSameElementsAs(ownedKeys);
      assertThat(restored.listKeys("restored-imports/")).hasSize(1);
    }

    warehouse.objects.deleteObjects(ownedKeys);
    warehouse.objects.overwriteObject(IMPORT_URI, new byte[4_096]);
    assertThat(warehouse.verify().problems())
        .hasSize(ownedKeys.size() + 1)
        .asString()
        .contains(ownedKeys)
        .contains(IMPORT_URI);
  }

  private TableName createTableWithEveryKind() throws Exception {
    TableName name = warehouse.createTable("trips", /* keyed= */ false);
    Table created = warehouse.getTable(name);
    Rollup rollup =
        Rollup.of(
            "totals",
            warehouse
                .engine
                .defineRollup(
                    QueryContext.of(warehouse.getLatest(), AccessPolicy.ALLOW_ALL),
                    "SELECT customer, sum(id) FROM fleet.trips GROUP BY 1")
                .definition());
    warehouse.commit(
        _ ->
            List.of(
                new Change.AlterTable(
                    TableTarget.of(created), created.getSchema().replaceRollups(List.of(rollup)))));
    warehouse.writeRows(
        name, LongStream.range(0, 100).mapToObj(id -> createRow(id, id % 2, "")).toList());
    warehouse.compactFully();
    warehouse.deleteRows(name, "id = 0");
    // To this compactor, the file is large enough for a deletion vector.
    new DatasetCompactor(
            warehouse.context,
            warehouse.engine,
            directory,
            MaintenanceDuties.ALL,
            warehouse.metrics,
            /* maxOutputBytes= */ 4 << 10)
        .compactLargeFiles(
            warehouse.getLatest(), warehouse.getTable(name), /* agedVersion= */ 0, () -> {});
    importRow(name, IMPORT_URI, 1_000);
    warehouse.deleteRows(name, "id = 1");
    warehouse.commit(
        stager -> {
          Change rows = warehouse.stageRows(stager, name, List.of(createRow(2, 0L, "")));
          return List.of(
              new Change.WriteRows(
                  TableTarget.of(warehouse.getTable(name)),
                  List.of(
                      new EntryContent.EqualityDelete(
                          rows.listContents().getFirst().findFile().orElseThrow())),
                  null));
        });
    return name;
  }
}
