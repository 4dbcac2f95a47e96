package dev.lockstep.scan.resident;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.ShardKey;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.RollupSplit;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.ViewAggregator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The materialized views of one resident table, and their scans. Thread-safe. */
final class ResidentViews {
  private final ResidentEnvironment environment;
  private final ResidentTable resident;
  private final Supplier<Table> newestTable;

  /** Empty for a view whose groups cannot be divided by the table's lookup key. */
  private final Map<Long, Optional<ResidentView>> viewsByRollupId = new ConcurrentHashMap<>();

  private volatile boolean isDropped;

  ResidentViews(
      ResidentEnvironment environment, ResidentTable resident, Supplier<Table> newestTable) {
    this.environment = environment;
    this.resident = resident;
    this.newestTable = newestTable;
  }

  /** Returns null if the view cannot be resident. */
  @Nullable ResidentView findView(long rollupId) {
    Optional<ResidentView> view = viewsByRollupId.get(rollupId);
    if (view == null) {
      view = viewsByRollupId.computeIfAbsent(rollupId, this::createView);
      if (isDropped) {
        dropViews();
      }
    }
    return view.orElse(null);
  }

  private Optional<ResidentView> createView(long rollupId) {
    RowLayout layout = resident.getLayout();
    TableSchema schema = layout.getSchema();
    BiFunction<Rollup, TableSchema, ViewAggregator> decoder = environment.viewDecoder().get();
    Column key = schema.findColumn(layout.getColumnId(layout.getLookupColumn())).orElse(null);
    TableShard shard = resident.getRows().getShard();
    if (decoder == null
        || key == null
        || layout.hasPrimaryKey()
        || ShardKey.fromColumn(key).isEmpty()
        || !(shard.isWhole() || shard.columnId() == key.id())) {
      return Optional.empty();
    }
    return schema.rollups().stream()
        .filter(rollup -> rollup.id() == rollupId)
        .findFirst()
        .map(rollup -> decoder.apply(rollup, schema))
        .filter(
            aggregator ->
                aggregator.getGroupedColumnIds().contains(key.id())
                    && aggregator.getGroupSchema().getColumn(key.id()).type().equals(key.type()))
        .map(
            aggregator ->
                new ResidentView(environment, resident, newestTable, rollupId, aggregator));
  }

  /**
   * Returns the groups of {@code view} and the rows of the commits since, or null if they do not
   * cover {@code request}, which is within the shard, at the applied content {@code version}.
   *
   * @param fileSplitter reads the files for keys that a delete has touched since the last update
   */
  @Nullable RollupSplit trySplitScan(
      ScanContext context,
      ResidentView view,
      ScanRequest request,
      RollupRequest rollup,
      long version,
      Function<Filter, RollupSplit> fileSplitter) {
    ResidentView.Groups groups = view.findGroups(version, request.filter());
    CommitRange commits = groups == null ? null : resident.findCommits(groups.version(), version);
    if (groups == null || commits == null) {
      return null;
    }
    Filter staleKeys = view.findStaleKeys(commits, request.filter());
    Filter validKeys = staleKeys.negate();
    if (!validKeys.isAll() && !validKeys.mayOverlap(request.filter())) {
      return null;
    }
    Scan validRows = commits.tryOpenScan(context, request.withAddedFilter(validKeys));
    if (validRows == null) {
      return null;
    }
    Scan validGroups =
        view.openGroups(
            context,
            groups,
            ScanRequest.of(request.table(), rollup.columns(), rollup.filter())
                .withAddedFilter(validKeys));
    if (validKeys.isAll()) {
      return new RollupSplit(validGroups, validRows, 0, 0, /* isResident= */ true);
    }
    RollupSplit stale = fileSplitter.apply(staleKeys);
    return new RollupSplit(
        new UnionScan(validGroups, stale.groups()),
        new UnionScan(validRows, stale.rows()),
        stale.aggregatedFileCount(),
        stale.rawFileCount(),
        /* isResident= */ true);
  }

  boolean isLoaded(long rollupId) {
    return viewsByRollupId
        .getOrDefault(rollupId, Optional.empty())
        .filter(ResidentView::isLoaded)
        .isPresent();
  }

  boolean isLoading() {
    return streamViews().anyMatch(ResidentView::isLoading);
  }

  private Stream<ResidentView> streamViews() {
    return viewsByRollupId.values().stream().flatMap(Optional::stream);
  }

  /**
   * Loads the views that {@code replaced} has, and in a shard all. Scans would otherwise wait for
   * them once they get this table, which has applied {@code table}.
   */
  void preloadViews(ScanContext context, Table table, @Nullable ResidentTable replaced) {
    for (Rollup rollup : resident.getLayout().getSchema().rollups()) {
      boolean isNeeded =
          replaced == null
              ? !resident.getRows().getShard().isWhole()
              : replaced.getViews().isLoaded(rollup.id());
      ResidentView view = isNeeded ? findView(rollup.id()) : null;
      if (view != null) {
        view.preloadGroups(context, table);
      }
    }
  }

  /** Keeps the views although no scan has asked for them yet. */
  void expectScans() {
    streamViews().forEach(ResidentView::expectScans);
  }

  /** One thread at a time calls it, about once a second. */
  void runTick() {
    for (ResidentView view : streamViews().toList()) {
      if (view.isIdle()) {
        viewsByRollupId.values().remove(Optional.of(view));
        view.dropGroups();
      } else {
        view.runTick();
      }
    }
  }

  void dropViews() {
    isDropped = true;
    streamViews().forEach(ResidentView::dropGroups);
  }
}
