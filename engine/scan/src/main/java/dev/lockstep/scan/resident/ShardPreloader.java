package dev.lockstep.scan.resident;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.ViewAggregator;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Keeps the main table of a shard and its views resident while its dataset has no queries yet. On
 * one core its load takes longer than the first clients wait. Only a table with materialized views
 * says which columns they will read. Thread-safe.
 */
final class ShardPreloader {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private final ResidentEnvironment environment;
  private final Function<String, Stream<TableResidency>> residencyLister;
  private final Function<Table, TableResidency> residencyOpener;
  private final Cache<String, Boolean> checkedDatasets;

  /** A check can wait for the store for minutes, and later ones must not queue behind it. */
  private final Set<String> runningDatasets = ConcurrentHashMap.newKeySet();

  ShardPreloader(
      ResidentEnvironment environment,
      Function<String, Stream<TableResidency>> residencyLister,
      Function<Table, TableResidency> residencyOpener) {
    this.environment = environment;
    this.residencyLister = residencyLister;
    this.residencyOpener = residencyOpener;
    this.checkedDatasets =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(environment.clock()::getNanos)
            .expireAfterWrite(CHECK_INTERVAL)
            .build();
  }

  /** Learns that {@code names} have changed in {@code snapshot}. It does not block. */
  void offerTables(Snapshot snapshot, Collection<TableName> names) {
    for (TableName name : names) {
      String dataset = name.dataset();
      if (checkedDatasets.getIfPresent(dataset) == null) {
        checkedDatasets.put(dataset, true);
        if (environment.assignments().holdsKeys(name)
            && residencyLister.apply(dataset).noneMatch(ShardPreloader::isQueried)
            && runningDatasets.add(dataset)) {
          List<TableName> changed =
              names.stream().filter(other -> other.dataset().equals(dataset)).toList();
          environment.executor().execute(() -> preloadLargestTable(snapshot, dataset, changed));
        }
      }
    }
  }

  private static boolean isQueried(TableResidency residency) {
    return residency.getDemand().isScannedOften();
  }

  private void preloadLargestTable(Snapshot snapshot, String dataset, List<TableName> changed) {
    try {
      Stream.concat(
              changed.stream(),
              residencyLister
                  .apply(dataset)
                  .map(residency -> residency.getDemand().getNewestTable().getName()))
          .distinct()
          .flatMap(name -> snapshot.findTable(name).stream())
          .filter(table -> !table.getSchema().rollups().isEmpty())
          .max(Comparator.comparingLong(ShardPreloader::countRows))
          .filter(TableResidency::isLarge)
          .ifPresent(this::preloadTable);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(ShardPreloader.class).debug("cannot read dataset={}", dataset, e);
    } finally {
      runningDatasets.remove(dataset);
    }
  }

  private static long countRows(Table table) {
    return table.findSummary().map(EntrySummary::rowCount).orElse(0L);
  }

  private void preloadTable(Table table) {
    TableShard shard = environment.assignments().findShard(table);

    if (shard.isWhole() || shard.isEmpty()) {
      return;
    }
    BiFunction<Rollup, TableSchema, ViewAggregator> decoder = environment.viewDecoder().get();
    if (decoder == null) {
      return;
    }
    TableSchema schema = table.getSchema();
    List<Column> columns =
        schema.rollups().stream()
            .flatMap(rollup -> decoder.apply(rollup, schema).getSourceColumns().stream())
            .toList();
    Column time = columns.stream().filter(RecentTime::isTimeColumn).findFirst().orElse(null);
    if (time != null) {
      BitSet columnIds = new BitSet();
      columns.forEach(column -> columnIds.set(column.id()));
      TableResidency residency = residencyOpener.apply(table);
      residency
          .getDemand()
          .expectScans(
              table, new ScanSample(columnIds, shard.columnId(), time.id(), 0).withoutHistory());
      residency.requestPlan();
      ResidentTable resident = residency.findResident();
      if (resident != null) {
        resident.getViews().expectScans();
      }
    }
  }
}
