package dev.lockstep.maintenance.cleanup;

import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.retention.Pin;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.maintenance.InterceptingStore.Point;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.staging.Stager;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
