package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.format.Feature;
import dev.lockstep.format.FeatureSet;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MaterializedViewIngestTest {
  private static final int LOADED_ROW_COUNT = 300_000;

  @Test
  void staysExactWhileMaintenanceAggregatesExistingFiles(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient writer = cluster.startNode(Duty.values());
      TestClient reader = cluster.startNode();
      writer
          .commitSql(
              "CREATE SCHEMA d",
              "CREATE TABLE d.events AS SELECT range %% 7 AS tenant, random() AS speed FROM range(%d)"
                  .formatted(LOADED_ROW_COUNT))
          .expectVersion();
      writer
          .commitSql(
              "CREATE MATERIALIZED VIEW d.totals AS SELECT tenant, count(*) AS n FROM events GROUP BY 1")
          .expectVersion();

      AtomicLong rowCount = new AtomicLong(LOADED_ROW_COUNT);
      TestCluster.waitUntil(
          () -> {
            boolean isAggregated =
                reader
                    .query("EXPLAIN FROM d.totals")
                    .expectRows()
                    .contains("aggregated_file_count");
            writer.commitSql("INSERT INTO d.events VALUES (1, 0)").expectVersion();
            assertThat(reader.query("SELECT sum(n) FROM d.totals").expectRows())
                .isEqualTo("[[%d]]", rowCount.incrementAndGet());
            return isAggregated;
          });
      // A minor compaction of the inserts, which may have run by now, writes a column batch.
      assertThat(
              RootEntry.readLatest(cluster.getNode(0).getServices().backends().catalog())
                  .pointer()
                  .requiredFeatures()
                  .minus(FeatureSet.of(Feature.COLUMN_BATCHES)))
          .isEqualTo(
              FeatureSet.of(
                  Feature.MATERIALIZED_VIEWS, Feature.ENTRY_GROUPS, Feature.VIEW_SIGNATURES));
    }
  }
}
