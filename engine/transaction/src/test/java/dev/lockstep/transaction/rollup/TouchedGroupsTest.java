package dev.lockstep.transaction.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.transaction.TestWarehouse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a delete costs a materialized view. */
final class TouchedGroupsTest {
  private final TestWarehouse warehouse;

  TouchedGroupsTest(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @Test
  void readsOnlyTheGroupsThatADeleteTouches() {
    warehouse.execute(
        "CREATE SCHEMA fleet",
        "CREATE TABLE fleet.rides (tenant INT, vehicle INT, meters BIGINT) CLUSTER BY (tenant)",
        "INSERT INTO fleet.rides SELECT range % 8, range % 1000, hash(range) >> 24 FROM range(800000)",
        "CREATE MATERIALIZED VIEW fleet.sums AS SELECT tenant, count(*), max(meters) FROM fleet.rides GROUP BY 1");
    DatasetCompactor compactor = warehouse.createCompactor();
    warehouse.compactUntilIdle(compactor, "fleet.rides", /* agedVersion= */ 0);
    long fileBytes =
        warehouse
            .getSnapshot(warehouse.getLatestVersion())
            .getTable(TableName.parse("fleet.rides"))
            .findSummary()
            .orElseThrow()
            .byteCount();
    warehouse.execute("DELETE FROM fleet.rides WHERE tenant = 7 AND vehicle = 7");
    List<String> expected =
        warehouse.query(
            "SELECT tenant, count(vehicle), max(meters) FROM fleet.rides GROUP BY 1 ORDER BY 1");
    assertThat(explainQuery("FROM fleet.sums WHERE tenant = 3")).contains("raw_file_count=0");

    long statementBytes =
        measureFetchedBytes(
            () -> assertThat(warehouse.query("FROM fleet.sums ORDER BY 1")).isEqualTo(expected));
    long compactionBytes =
        measureFetchedBytes(
            () -> warehouse.compactUntilIdle(compactor, "fleet.rides", /* agedVersion= */ 0));

    assertThat(List.of(statementBytes, compactionBytes))
        .allMatch(bytes -> bytes > 0 && bytes < fileBytes / 3);
    assertThat(warehouse.countDeletionVectors()).isOne();
    assertThat(explainQuery("FROM fleet.sums")).contains("raw_file_count=0");
    assertThat(warehouse.query("FROM fleet.sums ORDER BY 1")).isEqualTo(expected);
  }

  private long measureFetchedBytes(Runnable task) {
    warehouse.getEngine().clearCaches();
    long oldBytes = warehouse.getEngine().getMetrics().fetchedBytes();
    task.run();
    return warehouse.getEngine().getMetrics().fetchedBytes() - oldBytes;
  }

  private String explainQuery(String sql) {
    return String.join("\n", warehouse.query("EXPLAIN " + sql));
  }
}
