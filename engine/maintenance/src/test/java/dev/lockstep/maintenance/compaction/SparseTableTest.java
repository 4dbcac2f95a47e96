package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table of an id, 198 signals of which a row has few, and a clustering column. */
class SparseTableTest {
  private static final int COLUMN_COUNT = 200;
  private static final int COMMIT_COUNT = 8;
  private static final int ROWS_PER_COMMIT = 1_000;
  private static final long MAX_OUTPUT_BYTES = 1 << 20;

  private final List<List<Object>> rows = new ArrayList<>();
  private MaintainedWarehouse warehouse;
  private TableName table;

  @BeforeEach
  void loadRows(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory, MAX_OUTPUT_BYTES);
    List<Column> columns =
        IntStream.rangeClosed(1, COLUMN_COUNT)
            .mapToObj(id -> new Column(id, "v" + id, ColumnType.of(getKind(id)), true))
            .toList();
    table =
        warehouse.createTable(
            "signals", TableSchema.create(columns, List.of(), List.of(COLUMN_COUNT)));
    Random random = new Random(1);
    for (int commit = 0; commit < COMMIT_COUNT; commit++) {
      int start = rows.size();
      IntStream.range(0, ROWS_PER_COMMIT).forEach(_ -> rows.add(createRow(rows.size(), random)));
      warehouse.writeRows(table, rows.subList(start, rows.size()));
    }
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  /** With 8 bytes for each NULL, the rows would weigh more than six sealed files. */
  @Test
  void sealsFilesByTheirStoredSize() {
    warehouse.compactFully();

    assertThat(listFiles()).hasSize(2).allMatch(file -> file.decodedBytes() > 6 * MAX_OUTPUT_BYTES);
    assertThat(listFiles().stream().mapToLong(DataFile::nullCount).sum())
        .isEqualTo(rows.stream().flatMap(List::stream).filter(Objects::isNull).count());
    assertThat(readRows()).isEqualTo(rows);
    assertThat(warehouse.verify().problems()).isEmpty();
  }

  @Test
  void keepsBoundsOfLeadingAndClusteringColumns() {
    List<DataFile> files = new ArrayList<>(listFiles());
    warehouse.compactFully();
    files.addAll(listFiles());

    for (DataFile file : files) {
      assertThat(file.bounds().listColumnIds()).hasSize(33).contains(1, 32, COLUMN_COUNT);
      assertThat(file.listUncheckedColumnIds()).isEmpty();
    }
  }

  @Test
  void deletesByAColumnWithoutBounds() {
    int expectedCount = rows.size();
    for (int id : List.of(100, 101)) {
      warehouse.deleteRows(table, "v%d IS NOT NULL".formatted(id));
      rows.removeIf(row -> row.get(id - 1) != null);

      assertThat(rows).hasSizeLessThan(expectedCount);
      assertThat(readRows()).isEqualTo(rows);
      warehouse.compactFully();
      assertThat(readRows()).isEqualTo(rows);
      expectedCount = rows.size();
    }
  }

  private static TypeKind getKind(int id) {
    if (id == 1 || id == COLUMN_COUNT) {
      return TypeKind.BIGINT;
    }
    return id % 2 == 0 ? TypeKind.DOUBLE : TypeKind.VARCHAR;
  }

  private static List<Object> createRow(long id, Random random) {
    Object[] row = new Object[COLUMN_COUNT];
    for (int index = 1; index < COLUMN_COUNT - 1; index++) {
      if (random.nextInt(50) == 0) {
        double value = random.nextInt(1_000) / 10.0;
        row[index] = getKind(index + 1) == TypeKind.DOUBLE ? (Object) value : "t" + value;
      }
    }
    row[0] = id;
    row[COLUMN_COUNT - 1] = id % 10 == 0 ? null : random.nextLong(100);
    return Arrays.asList(row);
  }

  private List<List<Object>> readRows() {
    return warehouse.readRows(table).stream()
        .sorted(Comparator.comparing(row -> (Long) row.getFirst()))
        .toList();
  }

  private List<DataFile> listFiles() {
    return warehouse.getTable(table).listEntries(Filter.all()).stream()
        .map(FileWeights::getFile)
        .toList();
  }
}
