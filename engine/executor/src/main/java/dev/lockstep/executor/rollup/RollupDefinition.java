package dev.lockstep.executor.rollup;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The columns of a rollup's partial aggregates, over the rows that satisfy its conjuncts. A
 * dimension that is a column of the table keeps that column's id, so that the table's deletes and
 * filters apply to it. Immutable.
 */
public final class RollupDefinition {
  private static final int MAX_CACHED_BYTES = 4 << 20;
  private static final LoadingCache<Rollup, RollupDefinition> DECODED =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher((Rollup rollup, RollupDefinition _) -> rollup.definition().size())
          .build(CacheLoader.from(rollup -> RollupCodec.decodeDefinition(rollup.definition())));

  final List<Expression> conjuncts;
  final ImmutableBiMap<Integer, Dimension> dimensionsById;
  final ImmutableBiMap<Integer, Measure> measuresById;
  private final TableSchema schema;
  private final Set<Integer> groupedColumnIds;

  /** Throws {@link UnsupportedPlanException} for a type that no column can have. */
  RollupDefinition(
      List<Expression> conjuncts,
      Map<Integer, Dimension> dimensionsById,
      Map<Integer, Measure> measuresById) {
    this.conjuncts = List.copyOf(conjuncts);
    this.dimensionsById = ImmutableBiMap.copyOf(dimensionsById);
    this.measuresById = ImmutableBiMap.copyOf(measuresById);
    List<Column> columns = new ArrayList<>();
    dimensionsById.forEach(
        (id, dimension) -> columns.add(createColumn(id, dimension.expression().type())));
    measuresById.forEach((id, measure) -> columns.add(createColumn(id, measure.type())));
    this.schema = TableSchema.create(columns, List.of(), List.copyOf(dimensionsById.keySet()));
    this.groupedColumnIds =
        Set.copyOf(
            Maps.filterValues(
                    dimensionsById,
                    dimension ->
                        dimension.expression() instanceof ColumnRef && dimension.stepMicros() == 1)
                .keySet());
  }

  public static RollupDefinition decode(Rollup rollup) {
    return DECODED.getUnchecked(rollup);
  }

  public ByteString encode() {
    return RollupCodec.encodeDefinition(this);
  }

  public static Optional<ColumnType> findColumnType(ValueType type) {
    return type.findColumnType().filter(found -> !found.isNested());
  }

  private static Column createColumn(int id, ValueType type) {
    return new Column(
        id,
        Column.getPhysicalName(id),
        findColumnType(type)
            .orElseThrow(() -> new UnsupportedPlanException("aggregate of type " + type)),
        true);
  }

  /**
   * Returns the schema of the partial aggregates: the dimensions, by which they are clustered, and
   * then the measures.
   */
  public TableSchema getSchema() {
    return schema;
  }

  /** Returns whether the view's estimates are more accurate than those of its SQL in DuckDB. */
  public boolean hasSketch() {
    return measuresById.values().stream().anyMatch(Measure::isSketch);
  }

  public int countKeys() {
    return dimensionsById.size();
  }

  /** Returns the length of the longest time buckets, or 1 if there are none. */
  long getMaxStepMicros() {
    return dimensionsById.values().stream().mapToLong(Dimension::stepMicros).max().orElse(1);
  }

  /** Returns the table's columns that have one value in each group. */
  public Set<Integer> getGroupedColumnIds() {
    return groupedColumnIds;
  }

  /** Returns the columns of {@code tableSchema} that this definition reads. */
  public List<Column> listSourceColumns(TableSchema tableSchema) {
    return ((PlanNode.TableScan) createAggregate(tableSchema).input().listInputs().getFirst())
        .columns();
  }

  /** Returns the length of the buckets of a table column in its unit, or empty if it has none. */
  public OptionalLong findBucketLength(int columnId) {
    Dimension dimension = dimensionsById.get(columnId);
    return dimension != null
            && dimension.expression() instanceof ColumnRef column
            && (dimension.stepMicros() > 1 || column.type().kind() == ValueType.Kind.DATE)
        ? OptionalLong.of(dimension.stepMicros())
        : OptionalLong.empty();
  }

  /** Returns the plan that computes the columns of {@link #getSchema} from table 0. */
  public PlanNode createPlan(TableSchema tableSchema) {
    return omitHiddenKeys(createAggregate(tableSchema));
  }

  /**
   * Like {@link #createPlan}, but it reads the {@link #listSourceColumns} from the CTE {@link
   * SplitAggregate#PARTIAL_ROWS_ID}.
   */
  public PlanNode createBatchPlan(TableSchema tableSchema) {
    PlanNode.Aggregate aggregate = createAggregate(tableSchema);
    PlanNode.Project projection = (PlanNode.Project) aggregate.input();
    PlanNode.TableScan scan = (PlanNode.TableScan) projection.input();
    PlanNode rows = createCteScan(scan.columns());
    if (!scan.conjuncts().isEmpty()) {
      rows =
          new PlanNode.Filter(
              rows, Expression.combineConjuncts(scan.conjuncts()), rows.listColumnRefs());
    }
    return omitHiddenKeys(
        PlanNode.Aggregate.of(
            new PlanNode.Project(rows, projection.expressions()),
            aggregate.keys(),
            aggregate.calls()));
  }

  /** Returns the plan that merges the equal groups of that CTE. Both have {@link #getSchema}. */
  public PlanNode createMergePlan() {
    PlanNode groups = createCteScan(schema.columns());
    List<ColumnRef> columns = groups.listColumnRefs();
    List<Measure> measures = measuresById.values().asList();
    List<AggregateCall> calls = new ArrayList<>();
    for (Measure measure : measures) {
      List<Measure> states =
          measure.arguments().size() > 1
              ? Measure.decomposeCall(measure.toCall())
              : List.of(measure);
      checkSupported(measures.containsAll(states), "a measure without its states");
      calls.add(
          Measure.createMerge(
              measure.toCall(),
              states.stream()
                  .<Expression>map(state -> columns.get(countKeys() + measures.indexOf(state)))
                  .toList(),
              /* filter= */ null));
    }
    return omitHiddenKeys(
        PlanNode.Aggregate.of(groups, addHiddenKeys(columns.subList(0, countKeys())), calls));
  }

  private static PlanNode createCteScan(List<Column> columns) {
    return new PlanNode.CteScan(
        SplitAggregate.PARTIAL_ROWS_ID,
        IntStream.range(0, columns.size())
            .mapToObj(index -> new ColumnRef(index, ValueType.of(columns.get(index).type())))
            .toList());
  }

  private PlanNode omitHiddenKeys(PlanNode.Aggregate aggregate) {
    List<Expression> outputs = new ArrayList<>(aggregate.listColumnRefs());
    outputs.subList(dimensionsById.size(), aggregate.keys().size()).clear();
    return new PlanNode.Project(aggregate, outputs);
  }

  private static List<Expression> addHiddenKeys(List<? extends Expression> dimensions) {
    List<Expression> keys = new ArrayList<>(dimensions);
    for (Expression key : dimensions) {
      if (key.type().isFloating()) {
        // -0.0 and 0.0 would form one group, but a query's expression can tell them apart.
        keys.add(new Call("double_bits", List.of(key), ValueType.BIGINT));
      }
    }
    if (keys.isEmpty()) {
      // Without a key, no rows would give one group, which a query could join or group.
      keys.add(new Expression.Constant(0L, ValueType.BIGINT));
    }
    return keys;
  }

  private PlanNode.Aggregate createAggregate(TableSchema tableSchema) {
    List<Expression> keys =
        addHiddenKeys(dimensionsById.values().stream().map(Dimension::createKey).toList());
    List<Expression> inputs = new ArrayList<>();
    UnaryOperator<Expression> projector =
        expression -> {
          inputs.add(expression);
          return new ColumnRef(inputs.size() - 1, expression.type());
        };
    keys.replaceAll(projector);
    List<AggregateCall> calls =
        measuresById.values().stream()
            .map(measure -> measure.toCall().rewriteExpressions(projector))
            .toList();
    return PlanNode.Aggregate.of(
        new TableRows(0, conjuncts, inputs).createPlan(tableSchema), keys, calls);
  }

  /**
   * Returns the value of a column for a group of one row. A timestamp stays exact, since no reader
   * depends on more than its bucket.
   */
  Expression createRowValue(Column column) {
    Dimension dimension = dimensionsById.get(column.id());
    return dimension != null
        ? dimension.expression()
        : requireNonNull(measuresById.get(column.id())).createRowState();
  }
}
