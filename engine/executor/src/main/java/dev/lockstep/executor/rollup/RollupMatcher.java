package dev.lockstep.executor.rollup;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Constants;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Matches an aggregation with all rollups of its tables. The result is cached with the plan, for
 * the schemas and the parameter values that it depends on. Thread-safe.
 */
public final class RollupMatcher {
  private static final int MAX_AGGREGATE_COUNT = 2_000;
  private static final int MAX_ENTRIES_PER_AGGREGATE = 8;

  /** Weak keys are compared by identity. The newest entry is first. */
  private static final Cache<PlanNode.Aggregate, List<Entry>> ENTRIES =
      CacheBuilder.newBuilder().weakKeys().maximumSize(MAX_AGGREGATE_COUNT).build();

  private RollupMatcher() {}

  /** The match of one of a table's rollups, or else the reason why it does not fit. */
  public record Outcome(
      int tableIndex, int rollupIndex, @Nullable RollupMatch match, String reason) {}

  private record Entry(
      Map<Integer, TableSchema> schemasByTableIndex,
      Map<Integer, List<Constant>> parametersByIndex,
      List<Outcome> outcomes) {
    boolean isValidFor(List<Table> tables, List<List<Constant>> parameters) {
      for (var parameter : parametersByIndex.entrySet()) {
        if (!parameter.getValue().equals(parameters.get(parameter.getKey()))) {
          return false;
        }
      }
      for (var schema : schemasByTableIndex.entrySet()) {
        if (!matchAlike(schema.getValue(), tables.get(schema.getKey()).getSchema())) {
          return false;
        }
      }
      return true;
    }

    private static boolean matchAlike(TableSchema first, TableSchema second) {
      return Lists.transform(first.rollups(), Rollup::id)
              .equals(Lists.transform(second.rollups(), Rollup::id))
          && first.columns().equals(second.columns());
    }
  }

  /**
   * Returns an outcome for each rollup: those that do not fit, and then by their number of keys.
   */
  public static List<Outcome> matchRollups(
      PlanNode.Aggregate aggregate, List<Table> tables, List<List<Constant>> parameters) {
    List<Entry> entries = Objects.requireNonNullElse(ENTRIES.getIfPresent(aggregate), List.of());
    for (Entry entry : entries) {
      if (entry.isValidFor(tables, parameters)) {
        return entry.outcomes;
      }
    }
    Entry added = createEntry(aggregate, tables, parameters);
    ENTRIES.put(
        aggregate,
        Stream.concat(Stream.of(added), entries.stream())
            .limit(MAX_ENTRIES_PER_AGGREGATE)
            .toList());
    return added.outcomes;
  }

  private static Entry createEntry(
      PlanNode.Aggregate aggregate, List<Table> tables, List<List<Constant>> parameters) {
    Map<Integer, List<Constant>> parametersByIndex = new HashMap<>();
    List<List<Constant>> recordingParameters =
        new AbstractList<>() {
          @Override
          public List<Constant> get(int index) {
            return parametersByIndex.computeIfAbsent(
                index, _ -> List.copyOf(parameters.get(index)));
          }

          @Override
          public int size() {
            return parameters.size();
          }
        };
    Map<Integer, TableSchema> schemasByTableIndex = new HashMap<>();
    List<Outcome> outcomes = new ArrayList<>();
    for (int tableIndex : RollupRewriter.listTables(aggregate.input()).stream().toArray()) {
      TableSchema schema = tables.get(tableIndex).getSchema();
      schemasByTableIndex.put(tableIndex, schema);
      for (int index = 0; index < schema.rollups().size(); index++) {
        try {
          RollupMatch match =
              RollupRewriter.rewriteAggregate(
                  aggregate,
                  tableIndex,
                  schema,
                  RollupDefinition.decode(schema.rollups().get(index)),
                  expression -> Constants.fold(expression, recordingParameters));
          outcomes.add(new Outcome(tableIndex, index, match, ""));
        } catch (UnsupportedPlanException e) {
          outcomes.add(new Outcome(tableIndex, index, null, requireNonNull(e.getMessage())));
        }
      }
    }
    outcomes.sort(
        Comparator.<Outcome>comparingInt(
                outcome -> outcome.match == null ? -1 : outcome.match.definition().countKeys())
            .thenComparingLong(
                outcome ->
                    outcome.match == null ? 0 : -outcome.match.definition().getMaxStepMicros()));
    return new Entry(schemasByTableIndex, parametersByIndex, List.copyOf(outcomes));
  }
}
