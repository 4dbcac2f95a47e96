package dev.lockstep.maintenance.cleanup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A metadata pack with files lives as long as either its nodes or its files are needed. */
class EmbeddedFilesTest {
  private static final List<Object> ROW = createRow(1, 1L, "embedded");

  private MaintainedWarehouse warehouse;
  private TableName table;
  private List<FileEntry> entries;
  private String packKey;

  @BeforeEach
  void commitEmbeddedFile(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
    table = warehouse.createTable("events", false);
    warehouse.writeAttachedRows(table, List.of(ROW));
    entries = warehouse.getTable(table).listEntries(Filter.all());
    packKey = entries.getFirst().content().findFile().orElseThrow().location().objectKey();
  }

  @AfterEach
  void verifyAndStop() {
    try (MaintainedWarehouse closing = warehouse) {
      assertThat(closing.verify().problems()).isEmpty();
    }
  }

  @Test
  void keepsPackAfterItsNodesHaveMoved() {
    warehouse.passTime(RETENTION.multipliedBy(3));
    long idleVersion = warehouse.getLatest().getVersion();
    warehouse.passTime(RETENTION.multipliedBy(2));

    assertThat(warehouse.listKeys(StagingPrefix.ROOT)).isEmpty();
    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), table)).containsExactly(ROW);
    assertThat(warehouse.getLatest().getVersion()).isEqualTo(idleVersion);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deletesPackOfIdleWarehouseAfterCompaction(int periodsBeforeCompaction) {
    warehouse.passTime(RETENTION.multipliedBy(periodsBeforeCompaction));
    warehouse.compactFully();
    warehouse.passTime(RETENTION);
    assertThat(warehouse.listKeys(PackId.ROOT)).contains(packKey);

    warehouse.passTime(RETENTION.dividedBy(2));

    assertThat(warehouse.listKeys(PackId.ROOT)).doesNotContain(packKey);
    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), table)).containsExactly(ROW);
  }

  @Test
  void restoreRevivesDroppedPack() {
    warehouse.compactFully();
    warehouse.passTime(RETENTION.dividedBy(2));
    TableTarget copy = new TableTarget(new TableName("fleet", "copy"), 1_000, 1);
    TableSchema schema = warehouse.getTable(table).getSchema();

    warehouse.commit(
        _ ->
            List.of(
                new Change.CreateTable(copy.name(), copy.tableId(), schema),
                new Change.RestoreEntries(copy, entries)));
    warehouse.passTime(RETENTION.multipliedBy(3));

    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), copy.name()))
        .containsExactly(ROW);
  }
}
