package dev.lockstep.executor.rollup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Constants;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.TimeSteps;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/**
 * The groups of a view over expired rows. Unlike partial aggregates they have the view's own keys,
 * so that the view's TTL removes whole groups. See journal/view-archives.md.
 */
public record ArchiveDefinition(RollupDefinition groups) {
  /** {@code rollup} must have an archive. */
  public static ArchiveDefinition of(Rollup rollup) {
    return new ArchiveDefinition(
        RollupDefinition.decode(Rollup.of(rollup.viewName(), rollup.archiveDefinition())));
  }

  /** Returns the table's columns that the archive has under the same ids, names and types. */
  public Set<Integer> getKeyColumnIds() {
    return groups.getGroupedColumnIds();
  }

  /** Returns the schema of a new archive, which is clustered as its table is, and then by time. */
  public TableSchema createSchema(TableSchema tableSchema, int timeKeyId) {
    List<Column> columns = new ArrayList<>();
    for (Column column : groups.getSchema().columns()) {
      String name =
          getKeyColumnIds().contains(column.id())
              ? tableSchema.getColumn(column.id()).name()
              : "archive$" + column.id();
      columns.add(new Column(column.id(), name, column.type(), /* nullable= */ true));
    }
    List<Integer> clustering = new ArrayList<>(List.of(timeKeyId));
    findLookupKey(tableSchema, timeKeyId).ifPresent(clustering::addFirst);
    return TableSchema.create(columns, List.of(), clustering);
  }

  /** Returns the key column that comes first in the table's order, or else in its schema. */
  public OptionalInt findLookupKey(TableSchema tableSchema, int timeKeyId) {
    List<Integer> order = new ArrayList<>(tableSchema.clustering());
    order.addAll(tableSchema.getColumnIds());
    return getKeyColumnIds().stream()
        .filter(id -> id != timeKeyId)
        .sorted(Comparator.comparingInt(order::indexOf))
        .mapToInt(id -> id)
        .findFirst();
  }

  /** Returns the table's column of which the key {@code keyId} is a time bucket, if it is one. */
  public OptionalInt findBucketedColumn(int keyId) {
    Expression key = requireNonNull(groups.dimensionsById.get(keyId)).expression();
    Map<ColumnRef, Long> steps = TimeSteps.findSteps(key);
    if (!key.type().isTemporal() || steps.size() != 1) {
      return OptionalInt.empty();
    }
    ColumnRef column = steps.keySet().iterator().next();
    return column.type().isTemporal() && !(column.type().isTimestamp() && steps.containsValue(1L))
        ? OptionalInt.of(TableRows.getColumnId(column))
        : OptionalInt.empty();
  }

  /** Returns the time key {@code keyId} of a row with {@code time}, each in its type's unit. */
  public long computeTimeKey(int keyId, long time) {
    Expression key =
        requireNonNull(groups.dimensionsById.get(keyId))
            .expression()
            .replaceColumns(column -> new Constant(time, column.type()));
    return (Long) requireNonNull(((Constant) Constants.fold(key, List.of())).value());
  }

  /** Returns the plan that merges the rows of table 0 with the groups of table 1, an archive. */
  public PlanNode createMergePlan(TableSchema tableSchema, TableSchema archiveSchema) {
    PlanNode rows = groups.createPlan(tableSchema);
    List<Column> columns = archiveSchema.columns();
    PlanNode union =
        new PlanNode.Union(
            List.of(rows, new PlanNode.TableScan(1, columns, columns.size(), List.of())),
            rows.listTypes());
    List<ColumnRef> inputs = union.listColumnRefs();
    List<Measure> measures = List.copyOf(groups.measuresById.values());
    List<AggregateCall> merges = new ArrayList<>();
    for (Measure measure : measures) {
      List<Expression> states =
          Lists.transform(
              Measure.decomposeCall(measure.toCall()),
              part -> inputs.get(groups.countKeys() + measures.indexOf(part)));
      merges.add(Measure.createMerge(measure.toCall(), List.copyOf(states), /* filter= */ null));
    }
    return PlanNode.Aggregate.of(union, inputs.subList(0, groups.countKeys()), merges);
  }
}
