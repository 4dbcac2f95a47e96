package dev.lockstep.benchmark.workload;

import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.model.Totals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Turns the batches of one dataset into commits. Thread-safe.
 *
 * <p>An ingest job reads the rollup at its base version, adds its facts and overwrites the rollup.
 * This class stands in for that read with the totals of all acknowledged commits. They equal the
 * totals at the base unless a later commit changed them, and then the commit must be refused.
 */
public final class CommitPlanner {
  /** Older totals are dropped, since no batch waits this long for its commit. */
  private static final long RETAINED_TIME = Timeline.HOUR;

  private record Key(int tenant, long period, int category) {
    static final Comparator<Key> ORDER =
        Comparator.comparingInt(Key::tenant)
            .thenComparingLong(Key::period)
            .thenComparingInt(Key::category);
  }

  private final Dataset dataset;
  private final boolean isAppendOnly;
  private final NavigableMap<Key, Totals> acknowledgedTotals = new TreeMap<>(Key.ORDER);

  /** A commit in flight, and what it adds to the totals. */
  private record Plan(Commit commit, Map<Key, Totals> deltas) {}

  private final Map<String, Plan> plansByKey = new HashMap<>();

  public CommitPlanner(Dataset dataset, boolean isAppendOnly) {
    this.dataset = dataset;
    this.isAppendOnly = isAppendOnly;
  }

  /**
   * Returns the commit for {@code batch}. The caller must pass it to {@link #finishCommit}.
   *
   * @param readVersion a version that the writer has observed, or empty if its tenants have no rows
   */
  public synchronized Commit planCommit(String key, Batch batch, OptionalLong readVersion) {
    Scope scope = batch.scope();
    OptionalLong baseVersion =
        isAppendOnly || readVersion.isEmpty()
            ? OptionalLong.empty()
            // A commit in flight may precede readVersion although its totals are still unknown
            // here.
            : LongStream.concat(
                    readVersion.stream(),
                    streamOverlappingCommits(scope)
                        .flatMapToLong(commit -> commit.baseVersion().stream()))
                .min();
    Map<Key, Totals> deltas = new HashMap<>();
    List<Operation> operations = new ArrayList<>();
    switch (batch) {
      case Batch.Complete complete -> operations.addAll(complete.operations());
      case Batch.Erasure _ -> {
        getTotals(scope)
            .forEach(
                (cell, totals) -> deltas.put(cell, new Totals(-totals.count(), -totals.amount())));
        dataset.tables().stream()
            .filter(table -> table.getKind() != TableKind.DIMENSION && !table.isView())
            .forEach(table -> operations.add(new Operation.Overwrite(table, scope, List.of())));
      }
      case Batch.Ingest ingest -> {
        ingest
            .facts()
            .forEach(fact -> deltas.merge(toKey(fact), new Totals(1, fact.amount()), Totals::add));
        Map<Key, Totals> totals =
            baseVersion.isEmpty() ? new TreeMap<>(Key.ORDER) : getTotals(scope);
        addTotals(totals, deltas);
        List<Row> rows =
            totals.entrySet().stream()
                .map(entry -> toRow(entry.getKey(), entry.getValue()))
                .toList();
        operations.add(new Operation.Append(dataset.getFactTable(), ingest.facts()));
        for (TableSpec table : ingest.rollupTables()) {
          operations.add(
              baseVersion.isEmpty()
                  ? new Operation.Append(table, rows)
                  : new Operation.Overwrite(table, scope, rows));
        }
        operations.addAll(ingest.otherOperations());
      }
    }
    Commit commit = new Commit(key, dataset, baseVersion, scope.tenants(), operations);
    plansByKey.put(key, new Plan(commit, deltas));
    return commit;
  }

  public synchronized void finishCommit(Commit commit, boolean isCommitted) {
    Plan plan = requireNonNull(plansByKey.remove(commit.key()));
    if (isCommitted) {
      addTotals(acknowledgedTotals, plan.deltas());
      plan.deltas()
          .keySet()
          .forEach(cell -> getRange(cell.tenant(), 0, cell.period() - RETAINED_TIME).clear());
    }
  }

  /** Returns whether a commit in flight changes a tenant of {@code scope}. */
  public synchronized boolean hasOverlappingCommit(Scope scope) {
    return streamOverlappingCommits(scope).findAny().isPresent();
  }

  private Stream<Commit> streamOverlappingCommits(Scope scope) {
    return plansByKey.values().stream()
        .map(Plan::commit)
        .filter(commit -> !Collections.disjoint(commit.tenants(), scope.tenants()));
  }

  private Map<Key, Totals> getTotals(Scope scope) {
    Map<Key, Totals> totals = new TreeMap<>(Key.ORDER);
    scope
        .tenants()
        .forEach(tenant -> totals.putAll(getRange(tenant, scope.fromTime(), scope.toTime())));
    return totals;
  }

  private Map<Key, Totals> getRange(int tenant, long fromTime, long toTime) {
    return acknowledgedTotals.subMap(new Key(tenant, fromTime, 0), new Key(tenant, toTime, 0));
  }

  private static void addTotals(Map<Key, Totals> totals, Map<Key, Totals> deltas) {
    deltas.forEach(
        (cell, delta) -> {
          totals.merge(cell, delta, Totals::add);
          totals.remove(cell, Totals.ZERO);
        });
  }

  private static Key toKey(Row fact) {
    return new Key(
        fact.tenant(),
        Timeline.roundDown(fact.time(), Timeline.PERIOD),
        fact.member() % TableKind.ROLLUP.getMemberCount());
  }

  private static Row toRow(Key key, Totals totals) {
    return new Row(key.tenant(), key.period(), key.category(), totals.count(), totals.amount(), 0);
  }
}
