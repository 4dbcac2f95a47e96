package dev.lockstep.query.bind;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.bind.PlanBuilder.Outcome;
import dev.lockstep.query.rewrite.cast.HexLiterals;
import dev.lockstep.query.rewrite.cast.IntegerParameters;
import dev.lockstep.query.sql.template.SharedLoads;
import dev.lockstep.query.sql.template.SlotLevel;
import dev.lockstep.query.sql.template.StatementParser;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Keeps a plan for each shape of statement. A shape has schemas but no table names, so datasets
 * with equal schemas share their plans. Thread-safe.
 */
public final class PlanCache {
  /** Weights are about the characters of the serialized plan, ten times the cached plan's bytes. */
  private static final long MAX_TOTAL_WEIGHT = 128 << 20;

  private static final int MIN_WEIGHT = 10_000;
  private static final int MAX_SHAPE_COUNT = 5_000;

  /** A shape is planned no more once this many sets of its inline values have failed in a row. */
  private static final int MAX_FAILURE_COUNT = 8;

  private static final class Shape {
    volatile SlotLevel minSlotLevel = SlotLevel.EXPRESSION;
    volatile String lastFailure = "";
    final AtomicInteger failureCount = new AtomicInteger();
  }

  private record Key(Shape shape, List<Object> values) {}

  private final StatementCaches caches;
  private final Cache<List<Object>, Shape> shapes =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_SHAPE_COUNT).build();
  private final Cache<Key, Outcome> outcomes =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_TOTAL_WEIGHT)
          .weigher(
              (Key key, Outcome outcome) ->
                  MIN_WEIGHT + outcome.weight() + 10 * key.values.toString().length())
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
                key, opened, () -> storeOutcome(key, buildPlan(binder, statement, values)));
      }
      if (outcome.plan() != null) {
        return new PlannedStatement(
            outcome.plan(),
            statement.tables,
            values
                .castJsonNumbers(outcome.plan().jsonNumberIndexes())
                .listParameters(outcome.plan().valueIndexes()));
      }
      if (outcome.equals(PlanBuilder.NEEDS_INTEGERS)) {
        List<String> narrowed = IntegerParameters.narrowAll(parsed.template(), parameters);
        checkSupported(!narrowed.equals(parameters), outcome.reason());
        return planStatement(execution, context, parsed, narrowed);
      }
      checkSupported(
          outcome.equals(PlanBuilder.SLOTS_REFUSED) && level != SlotLevel.ALWAYS, outcome.reason());
      shape.minSlotLevel = level == SlotLevel.EXPRESSION ? SlotLevel.PREDICATE : SlotLevel.ALWAYS;
    }
  }

  private static void checkPlannable(ResolvedStatement statement) {
    checkSupported(!statement.readsCatalog(), "system table");
    checkSupported(!statement.hasMissingSource(), "missing table");
    checkSupported(
        statement.expansion.getLength() <= AnalysisCache.MAX_EXPANDED_LENGTH, "long statement");
    for (ResolvedQuery query : statement.queries) {
      checkSupported(!query.template.slots().isVolatile(), "volatile function or sample");
    }
    for (ResolvedStatement.VariableValue value : statement.values) {
      checkSupported(!Iterables.any(value.elements(), HexLiterals::occursIn), "hexadecimal string");
    }
  }

  private Outcome storeOutcome(Key key, Outcome outcome) {
    key.shape.lastFailure = outcome.reason();
    key.shape.failureCount.updateAndGet(count -> outcome.reason().isEmpty() ? 0 : count + 1);
    outcomes.put(key, outcome);
    return outcome;
  }

  private Outcome buildPlan(
      StatementBinder binder, ResolvedStatement statement, SlotValues values) {
    Outcome outcome = new PlanBuilder(binder, statement).buildPlan(values);
    if (!outcome.equals(PlanBuilder.NEEDS_INTEGERS)) {
      planCount.increment();
    }
    return outcome;
  }
}
