package dev.lockstep.benchmark.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.benchmark.TestSettings;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.Timeline;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ReferenceWorkloadTest {
  private final WorkloadSettings settings = TestSettings.createReferenceWorkload();
  private final List<Dataset> datasets = DatasetLayout.createDatasets(settings);

  @Test
  void distributesAllTablesAndWriters() {
    assertThat(datasets.stream().mapToInt(dataset -> dataset.tables().size()).sum())
        .isEqualTo(2_000);
    assertThat(datasets.stream().mapToInt(Dataset::writerCount).sum()).isEqualTo(200);
    assertThat(datasets).allMatch(dataset -> dataset.writerCount() >= 1);
    assertThat(datasets.getFirst().writerCount()).isEqualTo(31);
  }

  @Test
  void commitsHaveTheSpecifiedTableAndRowCounts() {
    Dataset dataset = datasets.getFirst();
    BatchGenerator generator = new BatchGenerator(settings, dataset);
    CommitPlanner planner = new CommitPlanner(dataset, false);
    RandomGenerator random = settings.createRandom();
    IntSummaryStatistics tableCounts = new IntSummaryStatistics();
    IntSummaryStatistics rowCounts = new IntSummaryStatistics();

    for (int index = 0; index < 2_000; index++) {
      Batch batch =
          generator.drawBatch(
              index % dataset.writerCount(),
              Timeline.RUN_START + index * Timeline.MINUTE / 100,
              random);
      Commit commit = planner.planCommit("key", batch, OptionalLong.of(index));
      planner.finishCommit(commit, true);
      tableCounts.accept(commit.operations().size());
      rowCounts.accept(commit.countRows());
    }

    assertThat(tableCounts.getMin()).isEqualTo(5);
    assertThat(tableCounts.getMax()).isEqualTo(40);
    assertThat(rowCounts.getAverage()).isBetween(950.0, 1_050.0);
  }

  @Test
  void baseDoesNotPassCommitInFlightOnSameTenant() {
    Dataset dataset = datasets.getFirst();
    CommitPlanner planner = new CommitPlanner(dataset, false);
    planner.planCommit("in flight", new Batch.Erasure(Scope.ofTenant(1)), OptionalLong.of(10));

    assertThat(
            planner
                .planCommit(
                    "same tenant", new Batch.Erasure(Scope.ofTenant(1)), OptionalLong.of(20))
                .baseVersion())
        .hasValue(10);
    assertThat(
            planner
                .planCommit(
                    "other tenant", new Batch.Erasure(Scope.ofTenant(2)), OptionalLong.of(20))
                .baseVersion())
        .hasValue(20);
  }
}
