package dev.lockstep.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DatasetMetricsTest {
  @Test
  void sumsUnknownNamesAndTheDatasetsBeyondTheLimit() {
    DatasetMetrics metrics = new DatasetMetrics();
    metrics.recordSuccess("alias", _ -> false, 1, 1);
    for (int index = 0; index < DatasetMetrics.MAX_LABEL_COUNT + 50; index++) {
      metrics.recordSuccess("dataset" + index, _ -> true, 1, 1);
    }

    assertThat(
            metrics
                .formatText(_ -> true)
                .lines()
                .filter(line -> line.startsWith("lockstep_dataset_queries_total")))
        .hasSize(DatasetMetrics.MAX_LABEL_COUNT + 1)
        .contains("lockstep_dataset_queries_total{dataset=\"*\"} 51.0")
        .noneMatch(line -> line.contains("alias"));
  }
}
