package dev.lockstep.benchmark.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.benchmark.TestSettings;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.workload.DatasetLayout;
import dev.lockstep.benchmark.workload.FleetWorkload;
import dev.lockstep.benchmark.workload.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
  private final Dataset dataset =
      DatasetLayout.createDatasets(TestSettings.createWorkload(new FleetWorkload(), false))
          .getFirst();
  private final Findings findings = new Findings(_ -> {});
  private final HistoryChecker checker =
      new HistoryChecker(dataset, new PartitionModel(dataset), findings, Runnable::run);
  private final List<Long> amountsRead = new ArrayList<>();

  @Test
  void readWaitsForCommitThatIsAcknowledgedLater() {
    HistoryChecker.Ticket commit = checker.beginCommit();
    finishRead(checker.beginRead(), 5);
    assertThat(amountsRead).isEmpty();

    checker.acknowledgeCommit(commit, createAppend(Timeline.RUN_START, 10), 5);

    assertThat(amountsRead).containsExactly(10L);
  }

  @Test
  void skipsReadsAfterUnresolvedCommit() {
    HistoryChecker.Ticket commit = checker.beginCommit();
    AtomicInteger skipCount = new AtomicInteger();
    checker.finishRead(
        checker.beginRead(), 5, _ -> amountsRead.add(0L), skipCount::incrementAndGet);

    checker.abandonCommit(commit, createAppend(Timeline.RUN_START, 10), "timeout");
    finishRead(checker.beginRead(), 6);

    assertThat(amountsRead).isEmpty();
    assertThat(skipCount).hasValue(1);
    assertThat(findings.listViolations())
        .singleElement()
        .asString()
        .startsWith("unresolved commit");
  }

  @Test
  void slowReadSeesModelBeforeLaterCommits() {
    commitAt(1, createAppend(Timeline.RUN_START, 10));
    HistoryChecker.Ticket read = checker.beginRead();
    commitAt(3, createAppend(Timeline.RUN_START, 20));

    finishRead(read, 2);
    finishRead(checker.beginRead(), 3);

    assertThat(amountsRead).containsExactly(10L, 30L);
    assertThat(findings.listViolations()).isEmpty();
  }

  @Test
  void detectsOneTornAnswer() {
    commitAt(1, createAppend(Timeline.RUN_START, 10));
    Query query = new FleetWorkload().createReconcileQuery(dataset, Scope.ofTenant(0));

    checker.finishRead(
        checker.beginRead(),
        1,
        model ->
            findings.checkAnswer(
                query.oracle().apply(model),
                List.of(ResultTable.ofRow("0", "0", "1", "10")),
                () -> "query"));

    assertThat(findings.listViolations())
        .containsExactly(
            "wrong answer: statement 0, row 0: expected [1, 10, 1, 10], got [0, 0, 1, 10]; query");
  }

  @Test
  void detectsDuplicateAndReorderedVersions() {
    HistoryChecker.Ticket concurrent = checker.beginCommit();
    commitAt(4, createAppend(Timeline.RUN_START, 1));
    checker.acknowledgeCommit(concurrent, createAppend(Timeline.RUN_START, 1), 4);
    commitAt(2, createAppend(Timeline.RUN_START, 1));

    assertThat(findings.listViolations())
        .extracting(violation -> violation.substring(0, violation.indexOf(':')))
        .containsExactly("duplicate version", "reordered commit");
  }

  @Test
  void classifiesConflictByKeyOnceConcurrentCommitsResolve() {
    HistoryChecker.Ticket winner = checker.beginCommit();
    checker.refuseCommit(checker.beginCommit(), createUpsert(3));
    checker.refuseCommit(checker.beginCommit(), createUpsert(4));
    checker.refuseCommit(checker.beginCommit(), createUpsert(5));

    checker.acknowledgeCommit(winner, createUpsert(3), 1);

    assertThat(findings.getTrueConflictCount()).isEqualTo(1);
    assertThat(findings.getFalseConflictCount()).isEqualTo(2);
  }

  @Test
  void keepsTotalsWithBoundedCellCountOverLongRun() {
    int minuteCount = 600;
    for (int minute = 0; minute < minuteCount; minute++) {
      commitAt(minute + 1, createAppend(Timeline.RUN_START + minute * Timeline.MINUTE, 2));
    }
    List<Cell> cells = new ArrayList<>();

    checker.finishRead(
        checker.beginRead(),
        minuteCount,
        model -> cells.addAll(model.listCells(dataset.getFactTable(), Scope.ofTenant(0))));

    assertThat(Cell.sumAll(cells)).isEqualTo(new Totals(minuteCount, 2L * minuteCount));
    assertThat(cells).hasSizeLessThan(25);
  }

  private void commitAt(long version, Commit commit) {
    checker.acknowledgeCommit(checker.beginCommit(), commit, version);
  }

  private void finishRead(HistoryChecker.Ticket ticket, long version) {
    checker.finishRead(
        ticket,
        version,
        model ->
            amountsRead.add(
                Cell.sumAll(model.listCells(dataset.getFactTable(), Scope.ofTenant(0))).amount()));
  }

  private Commit createAppend(long time, long amount) {
    Operation append =
        new Operation.Append(dataset.getFactTable(), List.of(new Row(0, time, 0, 1, amount, 0)));
    return new Commit("append", dataset, OptionalLong.empty(), List.of(0), List.of(append));
  }

  private Commit createUpsert(int member) {
    Operation upsert =
        new Operation.Upsert(dataset.getDimensionTable(), List.of(new Row(0, 0, member, 1, 1, 0)));
    return new Commit("upsert", dataset, OptionalLong.of(0), List.of(0), List.of(upsert));
  }
}
