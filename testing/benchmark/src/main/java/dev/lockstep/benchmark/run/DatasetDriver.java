package dev.lockstep.benchmark.run;

import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.model.DatasetModel;
import dev.lockstep.benchmark.model.Findings;
import dev.lockstep.benchmark.model.HistoryChecker;
import dev.lockstep.benchmark.targets.CommitOutcome;
import dev.lockstep.benchmark.targets.RequestTimer;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.Batch;
import dev.lockstep.benchmark.workload.BatchSource;
import dev.lockstep.benchmark.workload.CommitPlanner;
import dev.lockstep.benchmark.workload.Query;
import dev.lockstep.benchmark.workload.QueryGenerator;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends the requests of one dataset to the target, and reports each one to the checker.
 * Thread-safe.
 */
final class DatasetDriver {
  /** Platform threads, so that a long check does not occupy the carrier of a writer. */
  private static final Executor REPLAY_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("replay-", 0).daemon().factory());

  private final Dataset dataset;
  private final Target target;
  private final Findings findings;
  private final HistoryChecker checker;
  private final CommitPlanner planner;
  private final BatchSource batchSource;
  private final QueryGenerator queryGenerator;
  private final String keyPrefix = UUID.randomUUID() + "-";
  private final AtomicLong commitCount = new AtomicLong();

  DatasetDriver(
      WorkloadSettings settings,
      Dataset dataset,
      Dataset otherDataset,
      Target target,
      Findings findings) {
    this.dataset = dataset;
    this.target = target;
    this.findings = findings;
    this.checker =
        new HistoryChecker(
            dataset, settings.workload().createModel(settings, dataset), findings, REPLAY_THREADS);
    this.planner = new CommitPlanner(dataset, settings.isAppendOnly());
    this.batchSource = settings.workload().createBatchSource(settings, dataset);
    this.queryGenerator = new QueryGenerator(settings, dataset, otherDataset);
  }

  Dataset getDataset() {
    return dataset;
  }

  HistoryChecker getChecker() {
    return checker;
  }

  CommitPlanner getPlanner() {
    return planner;
  }

  BatchSource getBatchSource() {
    return batchSource;
  }

  QueryGenerator getQueryGenerator() {
    return queryGenerator;
  }

  String createKey() {
    return keyPrefix + commitCount.incrementAndGet();
  }

  CommitOutcome sendCommit(Commit commit) {
    HistoryChecker.Ticket ticket = checker.beginCommit();
    CommitOutcome outcome;
    try {
      outcome = target.commit(commit);
    } catch (RuntimeException e) {
      outcome = new CommitOutcome.Unknown(e.toString());
    }
    switch (outcome) {
      case CommitOutcome.Committed(long version, _) ->
          checker.acknowledgeCommit(ticket, commit, version);
      case CommitOutcome.Conflict _ -> checker.refuseCommit(ticket, commit);
      case CommitOutcome.Failed _ -> checker.endRequest(ticket);
      case CommitOutcome.Unknown(String reason) -> checker.abandonCommit(ticket, commit, reason);
    }
    return outcome;
  }

  /** Plans {@code batch} with a new key and sends it. */
  CommitOutcome sendBatch(Batch batch, OptionalLong readVersion) {
    Commit commit = planner.planCommit(createKey(), batch, readVersion);
    CommitOutcome outcome = sendCommit(commit);
    planner.finishCommit(commit, outcome instanceof CommitOutcome.Committed);
    return outcome;
  }

  /** Reads the latest version and queues the answer for its check. Throws if the query fails. */
  Target.QueryResult sendQuery(Query query, int excludedNode) {
    return sendQuery(query, excludedNode, () -> {});
  }

  /** Also runs {@code onResponse} before the checker, whose work is not the target's latency. */
  Target.QueryResult sendQuery(Query query, int excludedNode, Runnable onResponse) {
    return checkQuery(
        query, () -> target.query(dataset, query.statements(), excludedNode), onResponse, _ -> {});
  }

  /** Also passes the model at the version of the answer to {@code inspection}. */
  Target.QueryResult sendQuery(
      Query query, boolean retriesRefusal, Runnable onResponse, Consumer<DatasetModel> inspection) {
    return checkQuery(
        query,
        () ->
            retriesRefusal
                ? target.query(dataset, query.statements(), Target.ANY_NODE)
                : target.queryUnlessOverloaded(dataset, query.statements()),
        onResponse,
        inspection);
  }

  private Target.QueryResult checkQuery(
      Query query,
      Supplier<Target.QueryResult> sender,
      Runnable onResponse,
      Consumer<DatasetModel> inspection) {
    HistoryChecker.Ticket ticket = checker.beginRead();
    AtomicLong minVersion = new AtomicLong(ticket.floorVersion());
    RequestTimer.setSendListener(() -> minVersion.set(checker.getAcknowledgedVersion()));
    Target.QueryResult result;
    try {
      result = sender.get();
    } catch (RuntimeException e) {
      checker.endRequest(ticket);
      throw e;
    }
    onResponse.run();
    checker.finishRead(
        ticket,
        minVersion.get(),
        result.version(),
        inspection.andThen(
            model ->
                findings.checkAnswer(
                    query.oracle().apply(model),
                    result.results(),
                    () -> "at version %d: %s".formatted(result.version(), query.describe()))),
        () -> {});
    return result;
  }
}
