package dev.lockstep.query.bind;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.Planner;
import dev.lockstep.executor.rollup.ViewAggregates;
import dev.lockstep.query.rewrite.RewriteContext;
import dev.lockstep.query.rewrite.Rewrites;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.query.sql.template.Trait;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.TypeTree;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has DuckDB plan one statement with slots for its values, on empty stubs of its tables. */
final class PlanBuilder {
  /** The table functions need constant arguments, whereas the list functions accept slots. */
  private static final String SERIES_MACRO =
      """
      CREATE TEMP MACRO %1$s(a) AS TABLE (SELECT unnest(%1$s(a)) AS %1$s),
      (a, b) AS TABLE (SELECT unnest(%1$s(a, b)) AS %1$s),
      (a, b, c) AS TABLE (SELECT unnest(%1$s(a, b, c)) AS %1$s)
      """;

  /** A plan, or the reason why there is none. */
  record Outcome(PlannedStatement.@Nullable Plan plan, String reason, int weight) {}

  /** DuckDB cannot plan the statement with these slots, but might with fewer. */
  static final Outcome SLOTS_REFUSED =
      new Outcome(null, "statement that DuckDB cannot plan in advance", 0);

  static final Outcome NEEDS_INTEGERS = new Outcome(null, "BIGINT for an INTEGER argument", 0);

  private final StatementBinder binder;
  private final Execution execution;
  private final ResolvedStatement statement;
  private final List<BoundScan> scans;
  private final List<Planner.StubTable> stubs = new ArrayList<>();

  /** For each slot, the index of its value. */
  private final List<Integer> valueIndexes = new ArrayList<>();

  PlanBuilder(StatementBinder binder, ResolvedStatement statement) {
    this.binder = binder;
    this.execution = binder.getExecution();
    this.statement = statement;
    this.scans = statement.listScans();
    for (BoundScan scan : scans) {
      stubs.add(
          new Planner.StubTable(
              ErrorTranslator.INTERNAL_PREFIX + "stub_" + stubs.size(), scan.columns()));
    }
  }

  /** Validates the statement as DuckDB would run it, with all its values inline, and plans it. */
  Outcome buildPlan(SlotValues values) {
    execution.setShape(StatementParser.createShape(statement.getRoot().parsed.sql()));
    OpenValues openValues = new OpenValues(statement.values);
    AnalyzedStatement.PlanRequirements requirements;
    List<ResultColumn> columns;
    try {
      AnalyzedStatement analysis = binder.analyze(statement, openValues);
      requirements = analysis.requirements();
      if (requirements.fallbackReason() != null) {
        return new Outcome(null, requirements.fallbackReason(), 0);
      }
      if (requirements.narrowsParameters()) {
        return NEEDS_INTEGERS;
      }
      columns = analysis.describeColumns(() -> execution, statement, openValues);
    } catch (LockstepException e) {
      // The message may show generated aliases, so the fallback reports the error.
      checkSupported(e.getCode() != ErrorCode.INVALID_SQL, "invalid statement");
      throw e;
    }
    return renderStatement(
            values.castJsonNumbers(requirements.jsonNumberIndexes()), requirements.needsCasts())
        .map(sql -> readPlan(sql, values, columns, requirements.jsonNumberIndexes()))
        .orElse(SLOTS_REFUSED);
  }

  /** Returns empty if the slots keep the statement from getting its casts. */
  private Optional<String> renderStatement(SlotValues values, boolean needsCasts) {
    Map<Integer, String> typedSlots = new HashMap<>();
    String sql = statement.render(index -> values.renderValue(index, valueIndexes, typedSlots));
    RewriteContext context =
        new RewriteContext(
            execution, marked -> MarkedSql.render(marked, index -> scans.get(index).renderEmpty()));
    checkSupported(
        context.renderStubs(sql).length() <= AnalysisCache.MAX_EXPANDED_LENGTH, "long statement");
    try {
      return Rewrites.rewriteForJava(context, sql)
          .or(() -> Optional.of(sql).filter(_ -> !needsCasts))
          .map(
              marked ->
                  MarkedSql.render(
                      marked, index -> scans.get(index).renderStub(stubs.get(index).name())));
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Outcome readPlan(
      String sql, SlotValues values, List<ResultColumn> columns, Set<Integer> jsonNumberIndexes) {
    ViewAggregates views =
        new ViewAggregates(
            statement.archivesByTableIndex,
            values.castJsonNumbers(jsonNumberIndexes).listParameters(valueIndexes));
    List<String> setup = new ArrayList<>(Lists.transform(stubs, PlanBuilder::renderDefinition));
    String json = null;
    try {
      json = serializePlan(setup, sql);
      Optional<PlanNode> root =
          Planner.createPlan(json, stubs, PlanExecution::checkCall, views::rewriteAggregate);
      // A function's lone alias names its column. A macro's does not, so names would bind
      // elsewhere.
      if (root.isEmpty()
          && !statement.findTraits().contains(Trait.ALIASED_SERIES)
          && sql.matches("(?is).*(range|generate_series)\"?\\(.*")
          && !sql.matches("(?is).*typeof.*")) {
        setup.addAll(
            List.of(SERIES_MACRO.formatted("range"), SERIES_MACRO.formatted("generate_series")));
        json = serializePlan(setup, sql);
        root = Planner.createPlan(json, stubs, PlanExecution::checkCall, views::rewriteAggregate);
      }
      if (root.isEmpty()) {
        return SLOTS_REFUSED;
      }
      views.checkRewritten(root.get());
      List<ValueType> types = root.get().listTypes();
      boolean hasExpectedTypes =
          types.size() == columns.size()
              && IntStream.range(0, types.size())
                  .allMatch(index -> hasType(columns.get(index), types.get(index)));
      return hasExpectedTypes
          ? new Outcome(
              new PlannedStatement.Plan(
                  root.get(), columns, types, valueIndexes, jsonNumberIndexes, null),
              "",
              json.length())
          : SLOTS_REFUSED;
    } catch (UnsupportedPlanException e) {
      String reason = requireNonNull(e.getMessage());
      if (reason.equals("type UNKNOWN")) {
        return SLOTS_REFUSED;
      }
      return json == null
          ? new Outcome(null, reason, 0)
          : createPartialPlan(json, jsonNumberIndexes, reason);
    }
  }

  /** DuckDB quotes more names of fields than a column type does. */
  private static boolean hasType(ResultColumn column, ValueType type) {
    return type.isNested()
        ? TypeTree.parse(column.type()).equals(TypeTree.parse(type.toString()))
        : column.type().equals(type.toString());
  }

  private Outcome createPartialPlan(String json, Set<Integer> jsonNumberIndexes, String reason) {
    try {
      PlanNode root = Planner.createPartialPlan(json, stubs, PlanExecution::checkCall);
      return new Outcome(
          new PlannedStatement.Plan(
              root, List.of(), List.of(), valueIndexes, jsonNumberIndexes, reason),
          reason,
          json.length());
    } catch (UnsupportedPlanException _) {
      return new Outcome(null, reason, 0);
    }
  }

  private static String renderDefinition(Planner.StubTable stub) {
    return stub.columns().stream()
        .map(column -> column.getPhysicalName() + " " + column.type())
        .collect(joining(", ", "CREATE TEMP TABLE " + stub.name() + " (", ")"));
  }

  private String serializePlan(List<String> setup, String sql) {
    try {
      return (String)
          requireNonNull(
              execution
                  .queryAll(
                      setup,
                      "SELECT json_serialize_plan("
                          + SqlLiterals.quote(sql)
                          + ", optimize := false) AS plan")
                  .getScalar());
    } catch (LockstepException e) {
      execution.checkActive();
      checkSupported(
          e.getCode() != ErrorCode.INVALID_SQL && e.getCode() != ErrorCode.LIMIT_EXCEEDED,
          "plan that DuckDB cannot serialize");
      throw e;
    }
  }
}
