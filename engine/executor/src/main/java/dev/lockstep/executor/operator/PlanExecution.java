package dev.lockstep.executor.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.executor.aggregate.Accumulators;
import dev.lockstep.executor.expression.Constants;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.operator.fragment.FragmentInputs;
import dev.lockstep.executor.operator.fragment.FragmentOperator;
import dev.lockstep.executor.operator.fragment.FragmentRunner;
import dev.lockstep.executor.operator.group.AggregateOperator;
import dev.lockstep.executor.operator.group.RollupDecision;
import dev.lockstep.executor.operator.group.RollupScans;
import dev.lockstep.executor.operator.join.JoinOperator;
import dev.lockstep.executor.operator.join.MarkJoinOperator;
import dev.lockstep.executor.operator.join.MultiJoinOperator;
import dev.lockstep.executor.operator.keyrange.KeyRangeOperator;
import dev.lockstep.executor.operator.keyrange.KeyRangePlan;
import dev.lockstep.executor.operator.order.SortOperator;
import dev.lockstep.executor.operator.order.TopRowsOperator;
import dev.lockstep.executor.operator.order.WindowFunction;
import dev.lockstep.executor.operator.order.WindowOperator;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.FirstRowsDemand;
import dev.lockstep.executor.plan.JoinGraph;
import dev.lockstep.executor.plan.JoinType;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a plan with the values of its parameters. Creating it reads no data. */
public final class PlanExecution implements BatchSource {
  /** Above this, DuckDB streams a result sooner than Java buffers it. */
  private static final long MAX_BUFFERED_RESULT_BYTES = 256 << 20;

  /** A CTE, which is evaluated when it is first read. */
  private record SharedRows(
      List<Integer> columnIndexes,
      boolean isOrdered,
      Supplier<Long> estimatedRowCount,
      Supplier<Batch> rows) {}

  private final ExecutionContext context;
  private final List<Table> tables;
  private final List<List<Constant>> parameters;
  private final List<ScanOperator> scans = new ArrayList<>();
  private final Map<Integer, SharedRows> ctes = new HashMap<>();
  private final IdentityHashMap<PlanNode, FirstRowsDemand> demandsByScan = new IdentityHashMap<>(1);
  private final IdentityHashMap<PlanNode, PlanNode.Join> semiJoinsByRight =
      new IdentityHashMap<>(1);
  private final @Nullable RollupScans rollups;
  private final boolean rewritesPlan;
  private final PlanNode plan;
  private final @Nullable FragmentInputs fragmentInputs;

  /** The open executions of key ranges. */
  private final Queue<PlanExecution> parts = new ConcurrentLinkedQueue<>();

  private final Operator root;
  private final MemoryForecast resultForecast;
  private boolean isStarted;

  /** The parent of the next operator's profile. Null unless the context is profiled. */
  private @Nullable OperatorProfile profile;

  /** {@code tables} are those for which the planner's stubs stood, in the same order. */
  public PlanExecution(
      PlanNode plan,
      List<Table> tables,
      List<List<Constant>> parameters,
      ExecutionContext context) {
    this(plan, tables, parameters, context, /* rewritesPlan= */ true);
  }

  /** Only if it {@code rewritesPlan} does it use rollups and key ranges. */
  public PlanExecution(
      PlanNode plan,
      List<Table> tables,
      List<List<Constant>> parameters,
      ExecutionContext context,
      boolean rewritesPlan) {
    this(plan, tables, parameters, context, rewritesPlan, /* fragmentInputs= */ null);
  }

  /** Opens one stage of a fragmented plan. The first may use rollups. */
  public static PlanExecution openFragment(
      PlanNode plan,
      List<Table> tables,
      List<List<Constant>> parameters,
      ExecutionContext context,
      FragmentInputs inputs) {
    return new PlanExecution(plan, tables, parameters, context, /* rewritesPlan= */ false, inputs);
  }

  private PlanExecution(
      PlanNode plan,
      List<Table> tables,
      List<List<Constant>> parameters,
      ExecutionContext context,
      boolean rewritesPlan,
      @Nullable FragmentInputs fragmentInputs) {
    this.plan = plan;
    this.fragmentInputs = fragmentInputs;
    this.rewritesPlan = rewritesPlan;
    this.rollups =
        (rewritesPlan || fragmentInputs instanceof FragmentInputs.Rows)
                && Iterables.any(tables, table -> !table.getSchema().rollups().isEmpty())
            ? new RollupScans(this, tables, parameters)
            : null;
    this.context = context;
    this.resultForecast =
        new MemoryForecast(
            Math.min(MAX_BUFFERED_RESULT_BYTES, context.getMemoryLimitBytes()),
            UnsupportedPlanException.LARGE_RESULT);
    this.tables = tables;
    this.parameters = parameters;
    this.profile = context.isProfiled() ? new OperatorProfile("result") : null;
    this.root = createOperator(plan);
  }

  /** Throws {@link UnsupportedPlanException} for an unknown aggregate or window function. */
  public static void checkCall(AggregateCall call) {
    if (!WindowFunction.NAMES.contains(call.name()) && !Accumulators.canSketch(call)) {
      var _ = Accumulators.create(call, _ -> {});
    }
  }

  /** Returns the scans, whose filters cover every row that can affect the result. */
  public List<ScanRequest> listScans() {
    return Lists.transform(scans, ScanOperator::getRequest);
  }

  /** Returns what each aggregation decided about each materialized view of its tables. */
  public List<RollupDecision> listRollupDecisions() {
    return rollups == null ? List.of() : rollups.getDecisions();
  }

  /** Returns a line with the rows and time of each operator, if the context is profiled. */
  public List<String> describeOperators() {
    return profile == null ? List.of() : profile.describeInputs();
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!isStarted) {
      isStarted = true;
      root.expectFullRead();
      root.setProgressListener((ProgressListener.Streaming) resultForecast::addProgress);
    }
    return root.readBatch();
  }

  /** See {@link Operator#startStreaming}. Call it after the first batch. */
  public boolean startStreaming() {
    return root.startStreaming();
  }

  /** Throws if all rows will not fit in memory, given that those so far take {@code byteCount}. */
  public void checkResultFits(long byteCount) {
    resultForecast.checkBytes(byteCount);
  }

  @Override
  public void close() {
    scans.forEach(ScanOperator::close);
    parts.forEach(PlanExecution::close);
    if (rollups != null) {
      rollups.close();
    }
  }

  /**
   * Returns another execution of {@code node}, which ends with this one at the latest. Thread-safe.
   */
  public PlanExecution openPart(PlanNode node, ExecutionContext partContext) {
    PlanExecution part =
        new PlanExecution(node, tables, parameters, partContext, /* rewritesPlan= */ false);
    parts.add(part);
    return part;
  }

  /** Also adds the counts of its operators to those below {@code nodeProfile}. Thread-safe. */
  public void closePart(PlanExecution part, @Nullable OperatorProfile nodeProfile) {
    parts.remove(part);
    part.close();
    if (nodeProfile != null) {
      nodeProfile.addRun(requireNonNull(part.profile));
    }
  }

  /** Returns the rows of {@code merge}, given the {@code groups} of all fragments. */
  public Batch mergeFragments(PlanNode merge, Batch groups, ExecutionContext mergeContext) {
    try (PlanExecution execution =
        openFragment(merge, tables, parameters, mergeContext, new FragmentInputs.Results(groups))) {
      return execution.root.readAllRows(mergeContext);
    }
  }

  public PlanNode getPlan() {
    return plan;
  }

  public Operator getRoot() {
    return root;
  }

  public List<ScanOperator> getScanOperators() {
    return scans;
  }

  public ExecutionContext getContext() {
    return context;
  }

  /** Substitutes the parameters. */
  public Expression bindExpression(Expression expression) {
    return Constants.fold(expression, parameters);
  }

  public List<Expression> bindExpressions(List<Expression> expressions) {
    List<Expression> bound = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      bound.add(bindExpression(expression));
    }
    return bound;
  }

  public Projection createProjection(List<Expression> expressions) {
    return new Projection(bindExpressions(expressions), context);
  }

  /**
   * Evaluates a limit, offset or distance. DuckDB handles one that is NULL, negative or variable.
   */
  public long evaluateRowCount(Expression expression) {
    if (bindExpression(expression) instanceof Constant constant
        && constant.value() instanceof Long count
        && count >= 0) {
      return count;
    }
    throw new UnsupportedPlanException("row count that is negative, NULL or not constant");
  }

  public Operator createOperator(PlanNode node) {
    if (profile == null) {
      return createUnprofiledOperator(node);
    }
    OperatorProfile nodeProfile = profile.addInput(OperatorProfile.describeNode(node, tables));
    profile = nodeProfile;
    Operator operator = createUnprofiledOperator(node);
    profile = nodeProfile.getParent();
    return new ProfiledOperator(operator, nodeProfile, /* isFork= */ false);
  }

  private Operator createUnprofiledOperator(PlanNode node) {
    FragmentRunner runner = rewritesPlan ? context.findFragmentRunner() : null;
    if (runner == null) {
      return createLocalOperator(node);
    }
    if (node instanceof PlanNode.Join join && !join.type().returnsPairs()) {
      semiJoinsByRight.put(join.right(), join);
    }
    int firstScanIndex = scans.size();
    int rollupCount = countUsedRollups();
    Operator operator = createLocalOperator(node);
    PlanNode splitNode =
        node instanceof PlanNode.Aggregate || node instanceof PlanNode.TopRows
            ? node
            : semiJoinsByRight.get(node);
    return splitNode == null
        ? operator
        : FragmentOperator.wrapOperator(
            splitNode,
            operator,
            List.copyOf(scans.subList(firstScanIndex, scans.size())),
            rollups == null ? List.of() : rollups.listUsedRollups(rollupCount),
            this,
            runner);
  }

  private Operator createLocalOperator(PlanNode node) {
    int firstScanIndex = scans.size();
    int rollupCount = countUsedRollups();
    Operator operator = createWholeOperator(node);
    boolean holdsState =
        node instanceof PlanNode.Aggregate
            || node instanceof PlanNode.Window
            || node instanceof PlanNode.TopRows
            || node instanceof PlanNode.Join;
    KeyRangePlan ranged =
        rewritesPlan && holdsState && rollupCount == countUsedRollups()
            ? KeyRangePlan.analyzeNode(node, this)
            : null;
    return ranged == null
        ? operator
        : new KeyRangeOperator(
            node,
            ranged,
            operator,
            List.copyOf(scans.subList(firstScanIndex, scans.size())),
            this,
            profile);
  }

  private int countUsedRollups() {
    return rollups == null ? 0 : rollups.countUsedRollups();
  }

  /**
   * Returns whether {@code node} reads the groups of a rollup, and not the columns of its table.
   */
  public boolean isRollupScan(PlanNode.TableScan node) {
    return rollups != null && rollups.findOperator(node) != null;
  }

  private Operator createWholeOperator(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan scan -> createScan(scan);
      case PlanNode.OneRow _ ->
          createSource(/* isOrdered= */ false, () -> 1L, () -> new Batch(List.of(), 1));
      case PlanNode.Filter filter ->
          new FilterOperator(
              createOperator(filter.input()),
              bindExpression(filter.predicate()),
              filter.outputs(),
              context);
      case PlanNode.Project project ->
          new ProjectOperator(
              createOperator(project.input()), bindExpressions(project.expressions()), context);
      case PlanNode.Aggregate aggregate ->
          new AggregateOperator(
              rollups == null ? aggregate : rollups.rewriteAggregate(aggregate), this);
      case PlanNode.Join join when JoinGraph.hasSeveralJoins(join) ->
          new MultiJoinOperator(join, this);
      case PlanNode.Join join ->
          join.type() == JoinType.MARK
              ? new MarkJoinOperator(join, this)
              : new JoinOperator(join, this);
      case PlanNode.Sort sort -> new SortOperator(sort, this);
      case PlanNode.TopRows top -> new TopRowsOperator(top, this);
      case PlanNode.Limit limit ->
          new LimitOperator(
              createOperator(limit.input()),
              evaluateRowCount(limit.count()),
              evaluateRowCount(limit.offset()));
      case PlanNode.Window window -> new WindowOperator(window, this);
      case PlanNode.Union union ->
          new UnionOperator(union.inputs().stream().map(this::createOperator).toList());
      case PlanNode.Series series -> new SeriesOperator(series, this);
      case PlanNode.Unnest unnest ->
          new UnnestOperator(createOperator(unnest.input()), unnest.lists(), this);
      case PlanNode.With with -> {
        Operator definition = createOperator(with.definition());
        ctes.put(
            with.id(),
            new SharedRows(
                with.columnIndexes(),
                mayBeOrdered(with.definition()),
                Suppliers.memoize(definition::estimateRowCount),
                Suppliers.memoize(() -> definition.readAllRows(context))));
        yield createOperator(with.body());
      }
      case PlanNode.CteScan scan ->
          fragmentInputs instanceof FragmentInputs.Results(Batch rows)
              ? createSource(/* isOrdered= */ false, () -> (long) rows.rowCount(), () -> rows)
              : fragmentInputs instanceof FragmentInputs.Batches batches
                  ? batches
                  : createCteScan(scan, requireNonNull(ctes.get(scan.id())));
    };
  }

  private static boolean mayBeOrdered(PlanNode node) {
    return node instanceof PlanNode.Sort
        || node instanceof PlanNode.CteScan
        || Iterables.any(node.listInputs(), PlanExecution::mayBeOrdered);
  }

  private Operator createScan(PlanNode.TableScan node) {
    Operator groups = rollups == null ? null : rollups.findOperator(node);
    return groups != null ? groups : addScan(planScan(node), null);
  }

  /** Opens {@code request} on the table at {@code tableIndex}, or on this fragment's part of it. */
  public Scan openScan(int tableIndex, ScanRequest request) {
    return fragmentInputs instanceof FragmentInputs.Rows part && part.tableIndex() == tableIndex
        ? part.scanner().apply(request.withAddedFilter(part.keyRange()))
        : context.openScan(request);
  }

  /** Returns the filter that {@link #openScan} adds. */
  public Filter getKeyRange(int tableIndex) {
    return fragmentInputs instanceof FragmentInputs.Rows part && part.tableIndex() == tableIndex
        ? part.keyRange()
        : Filter.all();
  }

  public Table getTable(int tableIndex) {
    return tables.get(tableIndex);
  }

  public ScanPlan planScan(PlanNode.TableScan node) {
    return ScanPlan.create(node, bindExpressions(node.conjuncts()), tables.get(node.tableIndex()));
  }

  /** Returns the rows of {@code plan}, which come from {@code openedScan} if there is one. */
  public Operator addScan(ScanPlan plan, @Nullable Scan openedScan) {
    scans.add(new ScanOperator(plan.node().tableIndex(), plan.request(), openedScan, this));
    Optional.ofNullable(demandsByScan.remove(plan.node()))
        .flatMap(demand -> demand.toRequest(plan.request().columns(), plan.residual()))
        .ifPresent(scans.getLast()::setFirstRows);
    return plan.applyResidual(scans.getLast(), context);
  }

  /** Applies {@code demand} to the next operator that is created for its scan. */
  public void addDemand(FirstRowsDemand demand) {
    demandsByScan.put(demand.node(), demand);
  }

  private Operator createCteScan(PlanNode.CteScan node, SharedRows cte) {
    return createSource(
        cte.isOrdered(),
        cte.estimatedRowCount(),
        () -> {
          Batch rows = cte.rows().get();
          return rows.rowCount() == 0
              ? rows
              : new Batch(
                  node.outputs().stream()
                      .map(column -> rows.getVector(cte.columnIndexes().indexOf(column.index())))
                      .toList(),
                  rows.rowCount());
        });
  }

  public Operator createSource(
      boolean isOrdered, Supplier<Long> estimatedRowCount, Supplier<Batch> rows) {
    return new BlockingOperator(context) {
      @Override
      protected List<Batch> computeChunks() {
        Batch batch = rows.get();
        batch.vectors().forEach(Vector::decodeValues); // The scans of a CTE share them.
        return List.of(batch);
      }

      @Override
      protected boolean isOrdered() {
        return isOrdered;
      }

      @Override
      public long estimateRowCount() {
        return estimatedRowCount.get();
      }
    };
  }
}
