package dev.lockstep.maintenance.compaction;

import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Earlier releases stored the row count and the bounds that a client reported. */
class StoredRowCountTest {
  private static final int ROW_COUNT = 20;

  @TempDir Path directory;
  @AutoClose private MaintainedWarehouse warehouse;

  @BeforeEach
  void createWarehouse() {
    warehouse = new MaintainedWarehouse(directory);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3, 25})
  void correctsFalseRowCountOfStandaloneFile(long falseCount) {
    TableName name = warehouse.createTable("events", false);
    commitFile(name, file -> describeFile(file, falseCount, file.bounds()));

    warehouse.compactFully();

    assertThat(listEntries(name))
        .map(entry -> FileWeights.getFile(entry).rowCount())
        .containsExactly((long) ROW_COUNT);
    assertThat(countRows("true")).isEqualTo(ROW_COUNT);
  }

  /** Readers see a staged file of format version 1 without its bounds. */
  @ParameterizedTest
  @ValueSource(longs = {3, ROW_COUNT, 25})
  void countsAndRewritesFileWithoutBounds(long storedCount) {
    TableName name = warehouse.createTable("events", false);
    commitFile(name, file -> describeFile(file, storedCount, Bounds.UNKNOWN));
    assertThat(countRows("true")).isEqualTo(ROW_COUNT);

    warehouse.compactFully();

    assertThat(listEntries(name))
        .map(entry -> FileWeights.getFile(entry).bounds().listColumnIds())
        .containsExactly(Set.of(1, 2, 3));
  }

  @Test
  void correctsFileThatAnEarlierCompactionKept() {
    TableName name = warehouse.createTable("events", false);
    commitFile(name, file -> replaceIdBounds(file, 0, 5));
    FileEntry entry = listEntries(name).getFirst();
    var table = warehouse.getTable(name);
    var keep =
        new Change.Compact(
            TableTarget.of(table),
            warehouse.getLatest().getVersion(),
            List.of(entry.getKey()),
            List.of(new EntryContent.Rows(FileWeights.getFile(entry).withLevel(1))));
    warehouse.commit(_ -> List.of(keep));
    assertThat(countRows("id > 9")).isZero();

    warehouse.compactFully();

    assertThat(countRows("id > 9")).isEqualTo(10);
  }

  @Test
  void keepsTheNewerRowOfAKeyOutsideFalseBounds() {
    TableName name = warehouse.createTable("events", true);
    commitFile(name, file -> replaceIdBounds(file, 0, 5));
    warehouse.writeRows(name, List.of(createRow(10, 1L, "new")));

    assertThat(
            warehouse.compactor.compactLargeFiles(
                warehouse.getLatest(), warehouse.getTable(name), 0, () -> {}))
        .isTrue();

    assertThat(countRows("id > 9")).isEqualTo(10);
    assertThat(countRows("id = 10 AND payload = 'new'")).isEqualTo(1);
  }

  @Test
  void keepsFileWithTrueDescription() {
    TableName name = warehouse.createTable("events", false);
    commitFile(name, file -> file);
    List<FileEntry> entries = listEntries(name);

    warehouse.compactFully();

    assertThat(listEntries(name)).isEqualTo(entries);
  }

  @Test
  void correctsValueListWithTrueExtremes() {
    TableName name = warehouse.createTable("events", false);
    commitFile(name, file -> replaceIdBounds(file, 0, ROW_COUNT - 1));

    warehouse.compactFully();

    assertThat(countRows("id = 10")).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/stored-false-value-list.md",
      withExceptions = AssertionError.class)
  void ignoresFalseValueListBeforeMaintenance() {
    TableName name = warehouse.createTable("events", false);
    commitFile(name, file -> replaceIdBounds(file, 0, ROW_COUNT - 1));

    assertThat(countRows("id = 10")).isEqualTo(1);
  }

  private void commitFile(TableName name, UnaryOperator<DataFile> describer) {
    List<List<Object>> rows =
        LongStream.range(0, ROW_COUNT).mapToObj(id -> createRow(id, 1L, "a")).toList();
    warehouse.commit(
        stager -> {
          var write = (Change.WriteRows) warehouse.stageRows(stager.withoutPacking(), name, rows);
          DataFile file = describer.apply(write.contents().getFirst().findFile().orElseThrow());
          return List.of(
              new Change.WriteRows(write.target(), List.of(new EntryContent.Rows(file)), null));
        });
  }

  /** The bounds list only {@code min} and {@code max}. */
  private static DataFile replaceIdBounds(DataFile file, long min, long max) {
    Map<Integer, ColumnBounds> bounds = new HashMap<>(file.bounds().columns());
    bounds.put(1, ColumnBounds.ofValues(List.of(Value.ofLong(min), Value.ofLong(max)), false));
    return describeFile(file, file.rowCount(), new Bounds(bounds));
  }

  private static DataFile describeFile(DataFile file, long rowCount, Bounds bounds) {
    return new DataFile(
            file.location(), rowCount, file.schemaId(), file.columnIds(), List.of(), bounds)
        .withDecodedBytes(file.decodedBytes());
  }

  private List<FileEntry> listEntries(TableName name) {
    return warehouse.getTable(name).listEntries(Filter.all());
  }

  private long countRows(String condition) {
    return (Long)
        warehouse
            .engine
            .execute(
                QueryContext.of(warehouse.getLatest(), AccessPolicy.ALLOW_ALL),
                "SELECT count(*) FROM fleet.events WHERE " + condition,
                List.of())
            .readAllRows()
            .getFirst()
            .getFirst();
  }
}
