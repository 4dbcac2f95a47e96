package dev.lockstep.query.bind;

import dev.lockstep.query.sql.template.Trait;
import com.google.common.collect.Iterables;
import dev.lockstep.query.rewrite.cast.HexLiterals;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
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
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.rewrite.cast.IntegerParameters;
import dev.lockstep.query.sql.template.SharedLoads;
import dev.lockstep.query.sql.template.SlotLevel;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has DuckDB plan each shape of statement once, on empty stubs of its tables. A shape has schemas
 * but no table names, so datasets with equal schemas share their plans. Thread-safe.
 */
public final class PlanCache {
  /** Weights are about the characters of the serialized plan, ten times the cached plan's bytes. */
  private static final long MAX_TOTAL_WEIGHT = 128 << 20;

  private static final int MIN_WEIGHT = 10_000;
  private static final int MAX_SHAPE_COUNT = 5_000;





  /** A shape is planned no more once this many sets of its inline values have failed in a row. */
  private static final int MAX_FAILURE_COUNT = 8;

  /** The table functions need constant arguments, whereas the list functions accept slots. */
  private static final String SERIES_MACRO =
      """
      CREATE TEMP MACRO %1$s(a) AS TABLE (SELECT unnest(%1$s(a)) AS %1$s),
      (a, b) AS TABLE (SELECT unnest(%1$s(a, b)) AS %1$s),
      (a, b, c) AS TABLE (SELECT unnest(%1$s(a, b, c)) AS %1$s)
      """;

  private static final class Shape {
    volatile SlotLevel minSlotLevel = SlotLevel.EXPRESSION;
    volatile String lastFailure = "";
    final AtomicInteger failureCount = new AtomicInteger();
  }

  private record Key(Shape shape, List<Object> values) {}

  /** A plan, or the reason why there is none. */
  private record Outcome(PlannedStatement.@Nullable Plan plan, String reason, int weight) {}

  /** DuckDB cannot plan the statement with these slots, but might with fewer. */
  private static final Outcome SLOTS_REFUSED =
      new Outcome(null, "statement that DuckDB cannot plan in advance", 0);

  private static final Outcome NEEDS_INTEGERS =
      new Outcome(null, "BIGINT for an INTEGER argument", 0);

  private final StatementCaches caches;
  private final Cache<List<Object>, Shape> shapes =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_SHAPE_COUNT).build();
  private final Cache<Key, Outcome> outcomes =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_TOTAL_WEIGHT)
          .weigher(
              (Key key, Outcome outcome) ->
                  MIN_WEIGHT + outcome.weight + 10 * key.values.toString().length())
          .build();
  private final SharedLoads<Key, Outcome> loads = new SharedLoads<>(outcomes);

  private final LongAdder planCount = new LongAdder();

  PlanCache(StatementCaches caches) {
    this.caches = caches;
  }

  /** Returns how often DuckDB has been asked for a plan. */
  public long getPlanCount() {
    return planCount.sum();
  }

  /**
   * Authorizes and plans a statement. It calls {@code execution} only on a cache miss.
   *
   * @param parameters SQL literals
   * @throws UnsupportedPlanException if DuckDB must run the statement
   */
  public PlannedStatement planStatement(
      Supplier<Execution> execution,
      QueryContext context,
      StatementParser.Parsed parsed,
      List<String> parameters) {
    checkSupported(parsed.sql().length() <= AnalysisCache.MAX_STATEMENT_LENGTH, "long statement");
StatementBinder binder = caches.createLazyBinder(execution, context);
ResolvedStatement statement = binder.resolveShared(parsed, parameters);
checkPlannable(statement);
    Shape shape = shapes.get(statement.shapeKey, _ -> new Shape());
    checkSupported(shape.failureCount.get() < MAX_FAILURE_COUNT, shape.lastFailure);
    while (true) {
      SlotLevel level = shape.minSlotLevel;
      SlotValues values = new SlotValues(statement.values, level);
      Key key = new Key(shape, values.key);
      Outcome outcome = outcomes.getIfPresent(key);
      if (outcome == null) {
        Execution opened = execution.get();

        outcome =
            loads.loadValue(
                key,
                opened,
                () ->
                    storeOutcome(key, createOutcome(binder, statement, values)));
      }
      if (outcome.plan != null) {
        return new PlannedStatement(
            outcome.plan, statement.tables, values.listParameters(outcome.plan.valueIndexes()));
      }
      if (outcome.equals(NEEDS_INTEGERS)) {
        List<String> narrowed = IntegerParameters.narrowAll(parsed.template(), parameters);
        checkSupported(!narrowed.equals(parameters), outcome.reason);
        return planStatement(execution, context, parsed, narrowed);
      }
      checkSupported(outcome.equals(SLOTS_REFUSED) && level != SlotLevel.ALWAYS, outcome.reason);
      shape.minSlotLevel = level == SlotLevel.EXPRESSION ? SlotLevel.PREDICATE : SlotLevel.ALWAYS;
    }
  }

private static void checkPlannable(ResolvedStatement statement) {
checkSupported(!statement.readsCatalog(), "system table");
checkSupported(!statement.hasMissingSource(), "missing table");
checkSupported(statement.expansion.getLength() <= AnalysisCache.MAX_EXPANDED_LENGTH, "long statement");
for (ResolvedQuery query : statement.queries) {
checkSupported(!query.template.slots().isVolatile(), "volatile function or sample");
}
for (ResolvedStatement.VariableValue value : statement.values) {
checkSupported(!Iterables.any(value.elements(), HexLiterals::occursIn), "hexadecimal string");
}
}

  private Outcome storeOutcome(Key key, Outcome outcome) {
    key.shape.lastFailure = outcome.reason;
    key.shape.failureCount.updateAndGet(count -> outcome.reason.isEmpty() ? 0 : count + 1);
    outcomes.put(key, outcome);
    return outcome;
  }

/** Validates the statement as DuckDB would run it, with all its values inline, and plans it. */
private Outcome createOutcome(StatementBinder binder, ResolvedStatement statement, SlotValues values) {
Execution execution = binder.getExecution();
execution.setShape(StatementParser.createShape(statement.getRoot().parsed.sql()));
OpenValues openValues = new OpenValues(statement.values);
List<ResultColumn> columns;
try {
AnalyzedStatement analysis = binder.analyze(statement, openValues);
if (analysis.fallbackReason() != null) {
return new Outcome(null, analysis.fallbackReason(), 0);
}
if (!analysis.respelledValues().isEmpty()) {
return NEEDS_INTEGERS;
}
columns = analysis.describeColumns(() -> execution, statement, openValues);
} catch (LockstepException e) {
// The message may show generated aliases, so the fallback reports the error.
checkSupported(e.getCode() != ErrorCode.INVALID_SQL, "invalid statement");
throw e;
}
return createPlan(execution, statement, values, columns);
}

  private Outcome createPlan(
      Execution execution,
      ResolvedStatement statement,
      SlotValues values,
      List<ResultColumn> columns) {
    planCount.increment();
    List<BoundScan> scans = statement.listScans();
    List<Planner.StubTable> stubs = new ArrayList<>();
    scans.forEach(
        scan ->
            stubs.add(
                new Planner.StubTable(
                    ErrorTranslator.INTERNAL_PREFIX + "stub_" + stubs.size(), scan.columns())));
    List<Integer> valueIndexes = new ArrayList<>();
    Map<Integer, String> typedSlots = new HashMap<>();
    String sql =
        MarkedSql.render(statement.render(index -> values.renderValue(index, valueIndexes, typedSlots)), index -> scans.get(index).render(stubs.get(index).name()));
checkSupported(sql.length() <= AnalysisCache.MAX_EXPANDED_LENGTH, "long statement");
    List<String> setup = new ArrayList<>(Lists.transform(stubs, PlanCache::renderDefinition));
    String json = null;
    try {
      json = serializePlan(execution, setup, sql);
      Optional<PlanNode> root = Planner.createPlan(json, stubs, PlanExecution::checkCall);
      // A function's lone alias names its column. A macro's does not, so names would bind
      // elsewhere.
      if (root.isEmpty()
          && !statement.findTraits().contains(Trait.ALIASED_SERIES)
          && sql.matches("(?is).*(range|generate_series)\"?\\(.*")
          && !sql.matches("(?is).*typeof.*")) {
        setup.addAll(
            List.of(SERIES_MACRO.formatted("range"), SERIES_MACRO.formatted("generate_series")));
        json = serializePlan(execution, setup, sql);
        root = Planner.createPlan(json, stubs, PlanExecution::checkCall);
      }
      if (root.isEmpty()) {
        return SLOTS_REFUSED;
      }
      List<ValueType> types = root.get().listTypes();
      boolean hasExpectedTypes =
          Lists.transform(types, ValueType::toString)
              .equals(Lists.transform(columns, ResultColumn::type));
      return hasExpectedTypes
          ? new Outcome(
              new PlannedStatement.Plan(root.get(), columns, types, valueIndexes, null),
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
          : createPartialPlan(json, stubs, valueIndexes, reason);
    }
  }

  private static Outcome createPartialPlan(
      String json, List<Planner.StubTable> stubs, List<Integer> valueIndexes, String reason) {
    try {
      PlanNode root = Planner.createPartialPlan(json, stubs, PlanExecution::checkCall);
      return new Outcome(
          new PlannedStatement.Plan(root, List.of(), List.of(), valueIndexes, reason),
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

  private static String serializePlan(Execution execution, List<String> setup, String sql) {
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
