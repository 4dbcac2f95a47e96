package dev.lockstep.benchmark.workload.dashboards;

import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.workload.Query;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Statements that a dashboard sends together, and that read one version. */
record Page(String name, TimeRange timeRange, List<Panel> panels) {
  /** The orders that a page reads. */
  enum TimeRange {
    /** The current minute and up to five before it. */
    MINUTES,
    /** The current and the previous period of the rollup. */
    PERIODS,
    /** At least two days of the history. */
    DAYS
  }

  /** A statement shape, with the variables of {@link Selection}, and the model of its answer. */
  record Panel(String template, Function<SelectedData, Rows> oracle) {}

  static Page of(
      String name, TimeRange timeRange, String template, Function<SelectedData, Rows> oracle) {
    return new Page(name, timeRange, List.of(new Panel(template, oracle)));
  }

  Page withPanel(String template, Function<SelectedData, Rows> oracle) {
    return new Page(
        name,
        timeRange,
        Stream.concat(panels.stream(), Stream.of(new Panel(template, oracle))).toList());
  }

  Query createQuery(Selection selection) {
    return new Query(
        panels.stream().map(panel -> selection.createStatement(panel.template())).toList(),
        model ->
            panels.stream()
                .map(panel -> panel.oracle().apply(new SelectedData(model, selection)))
                .map(rows -> new ResultTable(rows.values()))
                .toList());
  }
}
