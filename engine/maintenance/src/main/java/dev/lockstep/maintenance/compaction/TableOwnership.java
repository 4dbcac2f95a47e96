package dev.lockstep.maintenance.compaction;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables that this node compacts: those of its duties, and for a while those whose compactor
 * makes no progress, whatever its fault is. Thread-safe.
 */
final class TableOwnership {
  /** Half of the backlog at which writes are refused. */
  static final int STALLED_BACKLOG = BacklogThrottle.MAX_BACKLOG / 2;

  /** A table is stalled if that backlog has not shrunk for this long. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  /** After it, the table's compactor gets another chance. */
  static final Duration TAKEOVER_PERIOD = Duration.ofMinutes(1);

  private static final Logger LOG = LoggerFactory.getLogger(TableOwnership.class);

  private record Backlog(long entryCount, long progressNanos) {}

  private record Observation(Dataset dataset, Map<String, Backlog> backlogsByTable) {}

  private record Takeover(Set<String> tables, long startNanos) {}

  private final MaintenanceDuties duties;
  private final Scheduler scheduler;
  private final Map<String, Takeover> takeoversByDataset = new ConcurrentHashMap<>();
  private final AtomicBoolean isChecking = new AtomicBoolean();

  /** Confined to the one running check. */
  private Map<String, Observation> observationsByDataset = Map.of();

  TableOwnership(MaintenanceDuties duties, Scheduler scheduler) {
    this.duties = duties;
    this.scheduler = scheduler;
  }

  boolean ownsDataset(String dataset) {
    return duties.ownsDataset(dataset) || takeoversByDataset.containsKey(dataset);
  }

  boolean ownsTable(Table table) {
    return createTableFilter(Identifiers.normalize(table.getName().dataset()))
        .test(table.getName().name());
  }

  Predicate<String> createTableFilter(String dataset) {
    Takeover takeover = takeoversByDataset.get(dataset);
    Predicate<String> isAssigned = duties.createTableFilter(dataset);
    return takeover == null ? isAssigned : isAssigned.or(takeover.tables()::contains);
  }

  /** Looks for stalled tables in the background, unless the previous check is still running. */
  void startStallCheck(Snapshot snapshot, List<String> datasets) {
    takeoversByDataset
        .values()
        .removeIf(takeover -> scheduler.hasElapsed(takeover.startNanos(), TAKEOVER_PERIOD));
    Map<String, Predicate<String>> filtersByDataset = new HashMap<>();
    for (String name : datasets) {
      duties.createSubstituteFilter(name).ifPresent(filter -> filtersByDataset.put(name, filter));
    }
    if (!filtersByDataset.isEmpty() && isChecking.compareAndSet(false, true)) {
      scheduler.execute(
          () -> {
            try {
              checkDatasets(snapshot, filtersByDataset);
            } finally {
              isChecking.set(false);
            }
          });
    }
  }

  private void checkDatasets(Snapshot snapshot, Map<String, Predicate<String>> filtersByDataset) {
    Map<String, Observation> observations = new HashMap<>();
    filtersByDataset.forEach(
        (name, filter) -> {
          try {
            Observation observation = observeDataset(snapshot, name, filter);
            observations.put(name, observation);
            takeOverStalledTables(name, observation);
          } catch (RuntimeException e) {
            LOG.debug("cannot read the backlogs of dataset {}", name, e);
          }
        });
    observationsByDataset = observations;
  }

  private Observation observeDataset(Snapshot snapshot, String name, Predicate<String> filter) {
    Dataset dataset = snapshot.findDataset(name).orElseThrow();
    Observation previous = observationsByDataset.get(name);
    if (previous != null && previous.dataset().equals(dataset)) {
      return previous;
    }
    Map<String, Backlog> backlogs = new HashMap<>();
    for (Table table : snapshot.listTables(dataset)) {
      String tableName = table.getName().name();
      long backlog = filter.test(tableName) ? BacklogThrottle.computeWeightedBacklog(table) : 0;
      if (backlog >= STALLED_BACKLOG) {
        Backlog earlier = previous == null ? null : previous.backlogsByTable().get(tableName);
        long progressNanos =
            earlier != null && earlier.entryCount() <= backlog
                ? earlier.progressNanos()
                : scheduler.getNanos();
        backlogs.put(tableName, new Backlog(backlog, progressNanos));
      }
    }
    return new Observation(dataset, backlogs);
  }

  private void takeOverStalledTables(String dataset, Observation observation) {
    Set<String> tables =
        observation.backlogsByTable().entrySet().stream()
            .filter(entry -> scheduler.hasElapsed(entry.getValue().progressNanos(), STALL_TIMEOUT))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    Takeover current = takeoversByDataset.get(dataset);
    Set<String> currentTables = current == null ? Set.of() : current.tables();
    if (!currentTables.containsAll(tables)) {
      LOG.warn(
          "taking over tables={} of dataset {}: their compactor makes no progress",
          tables,
          dataset);
      tables.addAll(currentTables);
      takeoversByDataset.put(dataset, new Takeover(tables, scheduler.getNanos()));
    }
  }
}
