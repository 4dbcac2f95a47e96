package dev.lockstep.maintenance.compaction;

import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Earlier releases stored the row count that a client reported, which scans use for counts. */
class StoredRowCountTest {
  @Test
  @ExpectedToFail(
      value = "journal/bug-stored-false-file-description.md",
      withExceptions = AssertionError.class)
  void correctsFalseRowCountOfStandaloneFile(@TempDir Path directory) {
    try (MaintainedWarehouse warehouse = new MaintainedWarehouse(directory)) {
      TableName name = warehouse.createTable("events", false);
      warehouse.commit(
          stager -> {
            var write =
                (Change.WriteRows)
                    warehouse.stageRows(
                        stager.withoutPacking(), name, List.of(createRow(1, 1L, "a")));
            DataFile file = write.contents().getFirst().findFile().orElseThrow();
            DataFile inflated =
                new DataFile(
                        file.location(),
                        25,
                        file.schemaId(),
                        file.columnIds(),
                        List.of(),
                        file.bounds())
                    .withDecodedBytes(file.decodedBytes());
            return List.of(
                new Change.WriteRows(
                    write.target(), List.of(new EntryContent.Rows(inflated)), null));
          });

      warehouse.compactFully();

      assertThat(warehouse.getTable(name).listEntries(Filter.all()))
          .map(entry -> entry.content().findFile().orElseThrow().rowCount())
          .containsExactly(1L);
    }
  }
}
