package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.duckdb.Workload;
import dev.lockstep.duckdb.process.ExitCause;
import dev.lockstep.duckdb.process.Supervisor;
import dev.lockstep.query.QueryResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart of DuckDB's process during a scan that its own threads read from Parquet files. */
class ParallelScanRestartTest extends EngineTestBase {
  private static final int FILE_ROW_COUNT = 100_000;
  private static final int ROW_COUNT = 8 * FILE_ROW_COUNT;

  /** With deleted rows, the order depends on thread scheduling. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void continuesAScan(int deletedRowCount) {
    engine = openEngine(config -> config.setMaxSerialRows(0).setThreadCount(4));
    warehouse.createTable("f.t", "id INTEGER");
    for (int first = 0; first < ROW_COUNT; first += FILE_ROW_COUNT) {
      List<Object[]> rows =
          IntStream.range(first, first + FILE_ROW_COUNT).mapToObj(id -> row(id)).toList();
      warehouse.write("f.t", warehouse.stagePaddedRows("f.t", rows, FILE_ROW_COUNT));
    }
    warehouse.write("f.t", warehouse.bindDelete(engine, "f.t", "id < " + deletedRowCount));
    IntStream.Builder ids = IntStream.builder();

    try (QueryResult result = execute("SELECT [id][1] FROM f.t")) {
      int rowCount = 0;
      for (List<Object> row = result.readRow(); row != null; row = result.readRow()) {
        ids.add((Integer) row.getFirst());
        if (++rowCount == ROW_COUNT / 2) {
          Supervisor.getInstance()
              .getGroup(Workload.QUERIES)
              .getSharedProcess()
              .kill(ExitCause.STOPPED);
        }
      }
    }

    assertThat(ids.build().sorted().toArray())
        .isEqualTo(IntStream.range(deletedRowCount, ROW_COUNT).toArray());
  }
}
