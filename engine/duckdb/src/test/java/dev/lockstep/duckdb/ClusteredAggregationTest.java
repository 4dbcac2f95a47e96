package dev.lockstep.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.duckdb.process.ChildProcess;
import dev.lockstep.duckdb.process.ExitCause;
import dev.lockstep.duckdb.process.ProcessGroup;
import dev.lockstep.duckdb.process.Supervisor;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

/** See journal/bugs/duckdb-aggregate-missed-rows-once.md. */
final class ClusteredAggregationTest {
  /** Allocates vectors of over 4 GiB and touches none, so later memory has a distant address. */
  private static final String RESERVE_ADDRESSES_SQL =
      "SELECT count(a) FROM (SELECT NULL::BIGINT[100000] AS a FROM range(0))";

  @TempDir Path directory;

  /** The defect depends on the random address layout, so each repetition has a new process. */
  @RepeatedTest(6)
  void countsEveryRowOfGroupsWithDistantAddresses() {
    ProcessGroup processes = Supervisor.getInstance().getGroup(Workload.QUERIES);
    processes.getSharedProcess().kill(ExitCause.STOPPED);
    ChildProcess process = processes.getSharedProcess();
    try (Database database = new Database(directory, 1, 32L << 30)) {
      // The allocator keeps this statement's memory, and uses it for the next one's first groups.
      assertTotals(database, 100_000);
      runQuery(database, RESERVE_ADDRESSES_SQL);
      assertTotals(database, 8_000_000);
    }
    // A statement that crashes is repeated in another process, where it may succeed.
    assertThat(process.isRunning()).as("the process is running").isTrue();
  }

  /**
   * Of every ten chunks, the first and third have a new group in a dictionary, which the join makes
   * because of its duplicate key. The second has no match, so its group is a constant. The others
   * fill the hash table.
   */
  private static void assertTotals(Database database, long rowCount) {
    String sql =
        """
        SELECT sum(row_count)::BIGINT, sum(total)::BIGINT FROM (
          SELECT count(*) AS row_count, sum(i) AS total
          FROM (SELECT i, if(i // 2048 %% 10 = 1, -1, i // 20480) AS k FROM range(%d) AS numbers(i))
          LEFT JOIN (SELECT least(range, 1000) AS k, -range - 1 AS v FROM range(1002)) USING (k)
          GROUP BY if(i // 2048 %% 10 > 2, i // 8, v))
        """
            .formatted(rowCount);
    assertThat(runQuery(database, sql).rows().getFirst())
        .containsExactly(rowCount, rowCount * (rowCount - 1) / 2);
  }

  private static RowBatch runQuery(Database database, String sql) {
    try (Execution execution = database.openExecution(Duration.ofMinutes(5))) {
      return execution.startQuery(sql);
    }
  }
}
