package dev.lockstep.query.engine;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.executor.operator.fragment.FragmentPlans;
import dev.lockstep.executor.operator.fragment.FragmentRunner;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.bind.AuthorizedTable;
import dev.lockstep.query.bind.PlannedStatement;
import dev.lockstep.query.fragment.FileOwners;
import dev.lockstep.query.fragment.FragmentCluster;
import dev.lockstep.query.fragment.FragmentRequest;
import dev.lockstep.query.fragment.FragmentResult;
import dev.lockstep.query.fragment.FragmentScheduler;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;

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
  public Optional<List<byte[]>> runFragments(
      Task task,
      ScanRequest request,
      LongSupplier repeatedRowCount,
      Function<Function<ScanRequest, Scan>, byte[]> localRunner) {
    FragmentCluster cluster = requireNonNull(context.fragmentCluster());
    if (cluster.listNodes().size() < 2) {
      return Optional.empty();
    }
    List<FileOwners.Assignment> assignments =
        FileOwners.assignFiles(
            cluster,
            request.table().getId(),
            components.scanner().listSelectedFiles(runContext, request),
            getRowsPerFragment(),
            repeatedRowCount);
    if (assignments.size() < 2) {
      return Optional.empty();
    }
    checkSupported(cluster.hasConfirmedVersion(), UNCONFIRMED_VERSION);
    Task share =
        new Task(task.nodeIndex(), task.tableIndex(), task.maxResultBytes() / assignments.size());
    Coordination coordination = new Coordination(share, localRunner);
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
    private final Function<Function<ScanRequest, Scan>, byte[]> localRunner;
    private final long fingerprint = computeFingerprint();
    private long localNanos;

    Coordination(Task task, Function<Function<ScanRequest, Scan>, byte[]> localRunner) {
      this.task = task;
      this.localRunner = localRunner;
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
    public FragmentRequest createRequest(List<Long> entryIds) {
      return new FragmentRequest(
          sql, parameters, requireNonNull(context.now()), fingerprint, task, entryIds);
    }

    @Override
    public byte[] computeLocally(List<Long> entryIds) {
      long startNanos = System.nanoTime();
      try {
        return localRunner.apply(createScanner(task, entryIds));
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
    runContext.disableFollowing();
    return FragmentPlans.computeGroups(
        statement.plan().root(),
        statement.tables(),
        statement.parameters(),
        runContext,
        request.task(),
        createScanner(request.task(), request.entryIds()));
  }

  private Function<ScanRequest, Scan> createScanner(Task task, List<Long> entryIds) {
    Set<Long> ids = Set.copyOf(entryIds);
    AuthorizedTable source = statement.sources().get(task.tableIndex());
    return request ->
        source.openScan(
            request, allowed -> components.scanner().openFragmentScan(runContext, allowed, ids));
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
