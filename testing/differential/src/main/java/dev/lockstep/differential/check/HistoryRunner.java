package dev.lockstep.differential.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.differential.engine.ClusterClient;
import dev.lockstep.differential.engine.ClusterDataset;
import dev.lockstep.differential.engine.Outcome;
import dev.lockstep.differential.engine.ReferenceDatabase;
import dev.lockstep.differential.engine.ReferenceDatabase.PlannedWrite;
import dev.lockstep.differential.engine.ReferencePlan;
import dev.lockstep.differential.history.DecimalOperands;
import dev.lockstep.differential.history.Query;
import dev.lockstep.differential.history.Statement;
import dev.lockstep.differential.history.Step;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one history on both sides, up to its first difference.
 *
 * <p>SQL does not define the order of evaluation. If an expression fails on a live row, the cluster
 * may therefore refuse the statement. If it does not, the failing rows cannot have mattered, and
 * the outcome must be DuckDB's with NULL for the failures. In all other cases, both sides must
 * agree on whether a statement fails.
 */
final class HistoryRunner {
  /** DuckDB's outcome of a query, and whether the cluster may refuse the query regardless. */
  private record Expectation(
      Query query,
      Outcome outcome,
      boolean ordersJson,
      boolean roundsDecimal,
      boolean mayFail,
      List<String> constantErrors,
      Supplier<List<List<Object>>> unlimitedRows) {}

  private record PendingRead(int stepIndex, long version, Expectation expectation) {}

  private final ClusterDataset dataset;
  private final ReferenceDatabase reference;
  private final Multiset<Counter> counters;
  private final List<PendingRead> pendingReads = new ArrayList<>();
  private long restoreVersion;

  private HistoryRunner(
      ClusterDataset dataset, ReferenceDatabase reference, Multiset<Counter> counters) {
    this.dataset = dataset;
    this.reference = reference;
    this.counters = counters;
  }

  static Optional<Difference> findDifference(
      ClusterClient client, List<Step> steps, Multiset<Counter> counters)
      throws IOException, InterruptedException, SQLException {
    try (ReferenceDatabase reference = new ReferenceDatabase()) {
      return new HistoryRunner(ClusterDataset.createDataset(client), reference, counters)
          .runSteps(steps);
    }
  }

  private Optional<Difference> runSteps(List<Step> steps)
      throws IOException, InterruptedException, SQLException {
    Optional<Difference> difference = Optional.empty();
    for (int index = 0; index < steps.size() && difference.isEmpty(); index++) {
      List<Step> prefix = steps.subList(0, index + 1);
      try {
        difference =
            runStep(steps.get(index), index)
                .map(mismatch -> new Difference(prefix, prefix.size() - 1, mismatch));
      } catch (IOException e) {
        return Optional.of(
            new Difference(prefix, index, new Mismatch(Mismatch.Kind.NO_RESPONSE, e.toString())));
      }
    }
    for (int index = 0; index < pendingReads.size() && difference.isEmpty(); index++) {
      PendingRead read = pendingReads.get(index);
      counters.add(Counter.OLD_VERSION_READS);
      difference =
          checkQuery(read.expectation(), read.version())
              .map(mismatch -> new Difference(steps, read.stepIndex(), mismatch));
    }
    dataset.dropDataset();
    return difference;
  }

  private Optional<Mismatch> runStep(Step step, int stepIndex)
      throws IOException, InterruptedException, SQLException {
    return switch (step) {
      case Step.Write write -> checkWrite(write);
      case Step.Read(Query query) -> checkQuery(computeExpectation(query), null);
      case Step.DeferredRead(Query query) -> {
        Expectation current = computeExpectation(query);
        // Later steps change the reference, so the rows are read now.
        List<List<Object>> rows =
            query.limitClause().isEmpty() ? List.of() : current.unlimitedRows().get();
        pendingReads.add(
            new PendingRead(
                stepIndex,
                dataset.getVersion(),
                new Expectation(
                    query,
                    current.outcome(),
                    current.ordersJson(),
                    current.roundsDecimal(),
                    current.mayFail(),
                    current.constantErrors(),
                    () -> rows)));
        yield Optional.empty();
      }
      case Step.RestorePoint(String referenceSql) -> {
        restoreVersion = dataset.getVersion();
        reference.runTransaction(List.of(referenceSql));
        yield Optional.empty();
      }
      case Step.VectorWait() -> {
        dataset.awaitDeletionVector();
        yield Optional.empty();
      }
      case Step.Compaction() -> {
        counters.add(Counter.COMPACTIONS);
        yield dataset.awaitCompaction()
            ? Optional.empty()
            : Optional.of(
                new Mismatch(
                    Mismatch.Kind.COMPACTION_TIMEOUT, "the dataset's files were not merged"));
      }
    };
  }

  private Expectation computeExpectation(Query query) throws SQLException {
    String exactSql = reference.addExactCasts(query.unlimited().referenceSql());
    if (!exactSql.equals(DecimalOperands.removeMarks(query.unlimited().referenceSql()))) {
      counters.add(Counter.EXACT_CASTS);
    }
    // DuckDB's optimizer copies a filter across a join's equality, where it can fail on rows
    // without a match.
    boolean mayFail =
        reference.hasFailingRow(query.unlimited())
            || (!query.unlimited().errorProbes().isEmpty()
                && isEvaluationError(reference.runOptimizedQuery(exactSql)));
    String sql = mayFail ? reference.addExactCasts(query.unlimited().guardedSql()) : exactSql;
    Expectation expectation = createExpectation(query, sql, mayFail);
    if (!(expectation.outcome() instanceof Outcome.Failure failure)) {
      return expectation;
    }
    Optional<String> guardedSql = reference.removeUnneededConstant(sql, failure);
    return guardedSql.isPresent()
        ? createExpectation(query, guardedSql.get(), /* mayFail= */ true)
        : expectation;
  }

  private Expectation createExpectation(Query query, String sql, boolean mayFail)
      throws SQLException {
    Outcome outcome = reference.runQuery(sql + query.limitClause());
    ReferencePlan plan = reference.readPlan(sql);
    return new Expectation(
        query,
        outcome,
        plan.ordersJson(),
        plan.roundsDecimal(),
        mayFail,
        outcome instanceof Outcome.Rows ? reference.listConstantErrors(sql) : List.of(),
        () -> reference.runQuery(sql) instanceof Outcome.Rows result ? result.rows() : List.of());
  }

  private Optional<Mismatch> checkQuery(Expectation expectation, @Nullable Long version)
      throws IOException, InterruptedException {
    Statement statement = expectation.query().getStatement();
    Optional<Mismatch> mismatch =
        compareOutcome(expectation, dataset.runQuery(statement, version), counters);
    if (mismatch.isPresent()) {
      return mismatch;
    }
    counters.add(Counter.FORCED_FALLBACKS);
    return compareOutcome(
            expectation, dataset.runFallback(statement, version), HashMultiset.create())
        .map(found -> new Mismatch(found.kind(), "as a forced fallback: " + found.detail()));
  }

  private static Optional<Mismatch> compareOutcome(
      Expectation expectation, Outcome outcome, Multiset<Counter> counters) {
    if (refusesJsonOrder(outcome) && expectation.ordersJson()) {
      counters.add(Counter.JSON_ORDER_REFUSALS);
      return Optional.empty();
    }
    if (expectation.roundsDecimal()) {
      return checkRoundingRefusal(outcome, counters);
    }
    if (isEvaluationError(outcome)
        && outcome instanceof Outcome.Failure failure
        && (expectation.mayFail()
            || expectation.constantErrors().stream().anyMatch(failure.message()::contains))) {
      counters.add(Counter.ORDER_DEPENDENT_ERRORS);
      return Optional.empty();
    }
    if (!(expectation.outcome() instanceof Outcome.Rows expected
        && outcome instanceof Outcome.Rows actual)) {
      return compareErrors(expectation.outcome(), outcome, counters);
    }
    Optional<Mismatch> mismatch =
        new ResultComparator(expectation.query(), expected)
            .findMismatch(actual, expectation.unlimitedRows());
    if (mismatch.isEmpty()) {
      counters.add(Counter.EQUAL_RESULTS);
      counters.add(Counter.NON_EMPTY_RESULTS, actual.rows().isEmpty() ? 0 : 1);
    }
    return mismatch;
  }

  private Optional<Mismatch> checkWrite(Step.Write write)
      throws IOException, InterruptedException, SQLException {
    boolean mayFail = write.referenceStatements().stream().anyMatch(reference::hasFailingRow);
    List<String> originals =
        write.referenceStatements().stream()
            .map(mayFail ? Statement::guardedSql : Statement::referenceSql)
            .toList();
    List<PlannedWrite> planned = reference.planWrites(originals);
    List<String> statements = planned.stream().map(PlannedWrite::sql).toList();
    List<ReferencePlan> plans = planned.stream().map(PlannedWrite::plan).toList();
    Outcome actual =
        dataset.commitOperations(write.operations().stream().map(this::addRestoreVersion).toList());
    if (refusesJsonOrder(actual) && plans.stream().anyMatch(ReferencePlan::ordersJson)) {
      counters.add(Counter.JSON_ORDER_REFUSALS);
      return Optional.empty();
    }
    if (plans.stream().anyMatch(ReferencePlan::roundsDecimal)) {
      return checkRoundingRefusal(actual, counters);
    }
    if (mayFail && isEvaluationError(actual)) {
      counters.add(Counter.ORDER_DEPENDENT_ERRORS);
      return Optional.empty();
    }
    counters.add(Counter.COMMITS, actual instanceof Outcome.Committed ? 1 : 0);
    Outcome expected = reference.runTransaction(statements);
    if (actual instanceof Outcome.Committed && expected instanceof Outcome.Failure failure) {
      Optional<List<String>> guarded = reference.removeUnneededConstant(statements, failure);
      if (guarded.isPresent()) {
        expected = reference.runTransaction(guarded.get());
      }
    }
    if (expected instanceof Outcome.Committed) {
      reference.updateViews(originals);
    }
    return compareErrors(expected, actual, counters);
  }

  /**
   * No cast can keep the decimals of a column that FULL JOIN merges, so the cluster must refuse.
   */
  private static Optional<Mismatch> checkRoundingRefusal(
      Outcome outcome, Multiset<Counter> counters) {
    if (refusesRounding(outcome)) {
      counters.add(Counter.ROUNDING_REFUSALS);
      return Optional.empty();
    }
    return Optional.of(
        outcome instanceof Outcome.Failure failure
            ? new Mismatch(Mismatch.Kind.UNEXPECTED_ERROR, failure.message())
            : new Mismatch(
                Mismatch.Kind.MISSING_ERROR, "DuckDB rounds a decimal despite the casts"));
  }

  private static Optional<Mismatch> compareErrors(
      Outcome expected, Outcome actual, Multiset<Counter> counters) {
    if (actual instanceof Outcome.Failure failure) {
      if (!failure.isRefusal() || !(expected instanceof Outcome.Failure)) {
        return Optional.of(new Mismatch(Mismatch.Kind.UNEXPECTED_ERROR, failure.message()));
      }
      counters.add(Counter.SHARED_ERRORS);
    } else if (expected instanceof Outcome.Failure failure) {
      return Optional.of(
          new Mismatch(Mismatch.Kind.MISSING_ERROR, "DuckDB reports " + failure.message()));
    }
    return Optional.empty();
  }

  private ObjectNode addRestoreVersion(ObjectNode operation) {
    return operation.path("op").asText().equals("restore")
        ? operation.deepCopy().put("version", restoreVersion)
        : operation;
  }

  private static boolean isEvaluationError(Outcome outcome) {
    return outcome instanceof Outcome.Failure(String message, boolean isRefusal)
        && isRefusal
        && (message.contains("Conversion Error") || message.contains("Out of Range Error"));
  }

  private static boolean refusesRounding(Outcome outcome) {
    return outcome instanceof Outcome.Failure(String message, boolean isRefusal)
        && isRefusal
        && message.contains("cast both to one DECIMAL type");
  }

  /** DuckDB orders JSON values as text, which the cluster refuses on purpose. */
  private static boolean refusesJsonOrder(Outcome outcome) {
    return outcome instanceof Outcome.Failure(String message, boolean isRefusal)
        && isRefusal
        && message.contains("a JSON value has no order");
  }
}
