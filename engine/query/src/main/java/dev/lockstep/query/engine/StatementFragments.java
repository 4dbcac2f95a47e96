package dev.lockstep.query.engine;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.executor.operator.fragment.FirstStage;
import dev.lockstep.executor.operator.fragment.FragmentRunner;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.bind.AuthorizedTable;
import dev.lockstep.query.bind.PlannedStatement;
import dev.lockstep.query.fragment.Assignment;
import dev.lockstep.query.fragment.FragmentCluster;
import dev.lockstep.query.fragment.FragmentPlanner;
import dev.lockstep.query.fragment.FragmentRequest;
import dev.lockstep.query.fragment.FragmentResult;
import dev.lockstep.query.fragment.FragmentRows;
import dev.lockstep.query.fragment.FragmentScheduler;
import dev.lockstep.scan.ScanRequest;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Runs the fragments of one planned statement, as its coordinator or for another node. */
final class StatementFragments implements FragmentRunner {
  private final Components components;
  private final JavaRunContext runContext;
  private final QueryContext context;
  private final PlannedStatement statement;
  private final String sql;
  private final List<String> parameters;

  /** {@code context} must have the statement's {@code now()}. */
  StatementFragments(
      Components components,
      JavaRunContext runContext,
      QueryContext context,
      PlannedStatement statement,
      String sql,
      List<String> parameters) {
    this.components = components;
    this.runContext = runContext;
    this.context = context;
    this.statement = statement;
    this.sql = sql;
    this.parameters = parameters;
  }

  @Override
  public long getRowsPerFragment() {
    return components.config().rowsPerFragment();
  }

  @Override
  public boolean isRestricted(int tableIndex) {
    return statement.sources().get(tableIndex).isRestricted();
  }

  @Override
  public boolean spansShards(int tableIndex, Supplier<Filter> filter) {
    if (isRestricted(tableIndex)) {
      return false;
    }
    List<FragmentCluster.Shard> shards =
        requireNonNull(context.fragmentCluster()).listShards(statement.tables().get(tableIndex));
    return !shards.isEmpty() && FragmentPlanner.selectShards(shards, filter.get()).size() > 1;
  }

  @Override
  public boolean readsManyResidentRows(int tableIndex, ScanRequest request) {
    return !isRestricted(tableIndex)
        && components
            .scanner()
            .getFragmentScans()
            .findPeriods(runContext, request, PeriodResults.computeMinRowCount(components))
            .isPresent();
  }

  @Override
  public Optional<List<byte[]>> runFragments(Task task, DividedScan scan) {
    FragmentCluster cluster = requireNonNull(context.fragmentCluster());
    if (scan.isResident()) {
      return tryReusePeriods(task, createStage(task), Filter.all()).map(List::of);
    }
    if (cluster.listNodes().size() < 2) {
      return Optional.empty();
    }
    List<Assignment> assignments =
        new FragmentPlanner(
                cluster, components.scanner().getFragmentScans(), runContext, getRowsPerFragment())
            .assignRows(statement.sources().get(task.tableIndex()), scan);
    if (assignments.isEmpty()) {
      return Optional.empty();
    }
    checkSupported(cluster.hasConfirmedVersion(), UNCONFIRMED_VERSION);
    Task share =
        new Task(task.nodeIndex(), task.tableIndex(), task.maxResultBytes() / assignments.size());
    Coordination coordination = new Coordination(share);
    return Optional.of(
        coordination.collectGroups(
            new FragmentScheduler(
                cluster,
                assignments,
                coordination,
                MonotonicClock.SYSTEM,
                components.executorResources().fragmentMetrics)));
  }

  private final class Coordination implements FragmentScheduler.Statement {
    private final Task task;
    private final long fingerprint = computeFingerprint();
    private long localNanos;

    Coordination(Task task) {
      this.task = task;
    }

    List<byte[]> collectGroups(FragmentScheduler scheduler) {
      long startNanos = System.nanoTime();
      try {
        return scheduler.collectGroups();
      } finally {
        runContext.recordRemoteWait(System.nanoTime() - startNanos - localNanos);
      }
    }

    @Override
    public FragmentRequest createRequest(FragmentRows rows) {
      return new FragmentRequest(
          sql, parameters, requireNonNull(context.now()), fingerprint, task, rows);
    }

    @Override
    public byte[] computeLocally(FragmentRows rows) {
      long startNanos = System.nanoTime();
      try {
        return computeRows(task, rows);
      } finally {
        localNanos += System.nanoTime() - startNanos;
      }
    }

    @Override
    public void checkActive() {
      runContext.checkActive();
    }

    @Override
    public void acceptResult(String node, FragmentResult result) {
      runContext.recordFragment(node, result);
    }
  }

  /** Computes {@code request} for its coordinator. */
  byte[] computeGroups(FragmentRequest request) {
    if (request.planFingerprint() != computeFingerprint()) {
      throw new LockstepException(
          ErrorCode.CONFLICT, "this node has another plan or other row policies for the fragment");
    }
    if (request.rows() instanceof FragmentRows.Files) {
      runContext.disableFollowing();
    }
    return computeRows(request.task(), request.rows());
  }

  private FirstStage createStage(Task task) {
    return new FirstStage(
        statement.plan().root(), statement.tables(), statement.parameters(), task);
  }

  private Optional<byte[]> tryReusePeriods(Task task, FirstStage stage, Filter keyRange) {
    return isRestricted(task.tableIndex())
        ? Optional.empty()
        : new PeriodResults(components, runContext, stage).tryComputeResult(keyRange);
  }

  private byte[] computeRows(Task task, FragmentRows rows) {
    FirstStage stage = createStage(task);
    return switch (rows) {
      case FragmentRows.Keys(RowPredicate range) -> {
        byte[] reused = tryReusePeriods(task, stage, range.filter()).orElse(null);
        yield reused != null
            ? reused
            : stage.computeResult(runContext, range.filter(), runContext::openScan);
      }
      case FragmentRows.Files files ->
          new SliceResults(
                  components, runContext, statement.sources().get(task.tableIndex()), stage)
              .computeResult(files);
    };
  }

  /**
   * Each node reads the latest policies itself, and a change must not reach only some fragments.
   */
  private long computeFingerprint() {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    hasher.putUnencodedChars(statement.plan().root().toString());
    hasher.putUnencodedChars(statement.parameters().toString());
    for (AuthorizedTable source : statement.sources()) {
      hasher
          .putUnencodedChars(source.table().getManifestRef().toString())
          .putUnencodedChars(source.describeRowFilter());
    }
    return hasher.hash().asLong();
  }
}
