package dev.lockstep.benchmark.workload.dashboards;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.benchmark.TestSettings;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.model.Answers;
import dev.lockstep.benchmark.model.DatasetModel;
import dev.lockstep.benchmark.targets.CommitOutcome;
import dev.lockstep.benchmark.targets.DuckDbTarget;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.BatchGenerator;
import dev.lockstep.benchmark.workload.CommitPlanner;
import dev.lockstep.benchmark.workload.DatasetLayout;
import dev.lockstep.benchmark.workload.Query;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** DuckDB is the second opinion on the model of each statement. */
class DashboardsWorkloadTest {
  static Stream<DashboardsWorkload> listWorkloads() {
    return Stream.of(new DashboardsWorkload(), new HoldoutWorkload());
  }

  @ParameterizedTest
  @MethodSource("listWorkloads")
  void everyStatementHasRowsAndMatchesItsModel(DashboardsWorkload workload) {
    WorkloadSettings settings = TestSettings.createWorkload(workload, false);
    List<Dataset> datasets = DatasetLayout.createDatasets(settings);
    Dataset dataset = datasets.getFirst();
    RandomGenerator random = settings.createRandom();
    try (Target target = new DuckDbTarget()) {
      DatasetModel model = loadDataset(settings, dataset, target);
      loadDataset(settings, datasets.getLast(), target);
      for (Page page : workload.getPages()) {
        PageSource source = new PageSource(List.of(page), settings, dataset, datasets.getLast());
        boolean hasRows = false;
        for (int index = 0; index < 6; index++) {
          Query query = source.drawQuery(Timeline.RUN_START, random).query();
          List<ResultTable> results =
              target.query(dataset, query.statements(), Target.ANY_NODE).results();

          assertThat(Answers.findDifference(query.oracle().apply(model), results))
              .as(page.name())
              .isEmpty();
          hasRows |= results.stream().noneMatch(result -> result.rows().isEmpty());
        }
        assertThat(hasRows).as(page.name()).isTrue();
      }
    }
  }

  private static DatasetModel loadDataset(
      WorkloadSettings settings, Dataset dataset, Target target) {
    RandomGenerator random = settings.createRandom(dataset.index());
    BatchGenerator generator = new BatchGenerator(settings, dataset);
    CommitPlanner planner = new CommitPlanner(dataset, false);
    List<Commit> commits = new ArrayList<>();
    for (int day = 1; day <= settings.historyDayCount(); day++) {
      Operation history =
          generator.drawHistory(Timeline.HISTORY_END - day * Timeline.DAY, 500, random);
      commits.add(
          new Commit("history", dataset, OptionalLong.empty(), List.of(), List.of(history)));
    }
    List<Long> times =
        LongStream.range(-30, 3)
            .mapToObj(index -> Timeline.RUN_START + index * Timeline.MINUTE / 6)
            .toList();
    for (int writer = 0; writer < dataset.writerCount(); writer++) {
      commits.add(
          planner.planCommit(
              "initial", generator.drawInitialBatch(writer, random), OptionalLong.empty()));
      commits.add(
          planner.planCommit(
              "recent", generator.drawCombinedBatch(writer, times, random), OptionalLong.empty()));
    }
    target.createDataset(dataset);
    DatasetModel model = settings.workload().createModel(settings, dataset);
    commits.forEach(
        commit ->
            model.applyCommit(commit, ((CommitOutcome.Committed) target.commit(commit)).version()));
    return model;
  }
}
