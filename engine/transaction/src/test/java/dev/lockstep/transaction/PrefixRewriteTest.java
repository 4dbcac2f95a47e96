package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compaction rewrites rows of a LATEST BY table below a delete whose column has been dropped. */
class PrefixRewriteTest extends WarehouseTestBase {
  private static final String POSITIONS = "fleet.positions";
  private static final int ROW_COUNT = 3_000;
  private static final long AGED_VERSION = Long.MAX_VALUE - 1;
  private static final Operation DROP = Operation.Sql.of("ALTER TABLE fleet.positions DROP status");

  private DatasetCompactor compactor;

  /** Each condition matches a tenth of the rows. DuckDB rewrites them if the limit is small. */
  static Stream<Arguments> listCases() {
    return Stream.of("status IS NULL", "status = 'retired'")
        .flatMap(condition -> Stream.of(8, 64).map(kib -> Arguments.of(condition, kib << 10)));
  }

  @BeforeEach
  void createPositions() {
    warehouse.execute(
        "CREATE TABLE fleet.positions (id VARCHAR PRIMARY KEY, t INT NOT NULL, status VARCHAR) LATEST BY (t)");
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void keepsRowsInAMajorStepBeforeAnUpsert(String condition, int maxOutputBytes) {
    compactor = warehouse.createCompactor(maxOutputBytes);
    warehouse.commit(BaseVersion.LATEST, createUpsert(0, ROW_COUNT, 5));
    warehouse.compactUntilIdle(compactor, POSITIONS, AGED_VERSION);
    warehouse.commit(BaseVersion.LATEST, createUpsert(2, 3, 6));
    warehouse.commit(BaseVersion.LATEST, TestWarehouse.createDelete(POSITIONS, condition), DROP);

    runMajorSteps();

    assertRowsKept();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void keepsRowsWhenALargeUpsertWithALateRowIsResolved(String condition, int maxOutputBytes) {
    compactor = warehouse.createCompactor(maxOutputBytes);
    warehouse.commit(BaseVersion.LATEST, createUpsert(2, 3, 6));
    warehouse.commit(
        BaseVersion.LATEST,
        createUpsert(0, ROW_COUNT, 5),
        TestWarehouse.createDelete(POSITIONS, condition),
        DROP);

    runMajorSteps();

    assertRowsKept();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void keepsRowsInAMinorMergeBeforeALargeUpsert(String condition, int maxOutputBytes) {
    compactor = warehouse.createCompactor(maxOutputBytes);
    warehouse.commit(BaseVersion.LATEST, createUpsert(0, 10, 5));
    warehouse.commit(BaseVersion.LATEST, createUpsert(10, ROW_COUNT, 5));
    warehouse.commit(BaseVersion.LATEST, TestWarehouse.createDelete(POSITIONS, condition), DROP);

    Snapshot snapshot = getLatest();
    assertThat(compactor.compactTables(snapshot, List.of(getTable()), AGED_VERSION).isIdle())
        .isFalse();

    assertRowsKept();
  }

  private static Operation createUpsert(int startId, int endId, int time) {
    List<String> statuses = List.of("null", "'retired'", "'active'");
    return TestWarehouse.createUpsert(
        POSITIONS,
        IntStream.range(startId, endId)
            .mapToObj(
                id ->
                    "{'id':'%d','t':%d,'status':%s}"
                        .formatted(id, time, statuses.get(Math.min(id % 10, 2))))
            .collect(Collectors.joining(",")));
  }

  /** A file that keeps the dropped column must not be due again. */
  private void runMajorSteps() {
    for (int step = 0;
        compactor.compactLargeFiles(getLatest(), getTable(), AGED_VERSION, () -> {});
        step++) {
      assertThat(step).isLessThan(100);
    }
  }

  private void assertRowsKept() {
    assertRowCount();
    warehouse.compactUntilIdle(compactor, POSITIONS, AGED_VERSION);
    assertRowCount();
    assertThat(getTable().listEntries(Filter.all()))
        .noneMatch(FileEntry::isDelete)
        .allSatisfy(
            entry ->
                assertThat(entry.content().findFile().orElseThrow().columnIds())
                    .containsExactly(1, 2));
  }

  private void assertRowCount() {
    warehouse.getEngine().clearCaches();
    assertThat(warehouse.query("SELECT count(id) FROM fleet.positions"))
        .containsExactly(String.valueOf(ROW_COUNT / 10 * 9));
  }

  private Snapshot getLatest() {
    return warehouse.getSnapshot(warehouse.getLatestVersion());
  }

  private Table getTable() {
    return getLatest().getTable(TableName.parse(POSITIONS));
  }
}
