package dev.lockstep.scan.resident;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.RollupSplit;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.service.LookupColumns;
import dev.lockstep.scan.table.LiveRowScan;
import dev.lockstep.scan.table.TableView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides for each scan which of its rows come from a resident table. Thread-safe. */
final class ScanOpener {
  /** In a larger table, files find the first rows of all keys sooner than a sort of its runs. */
  private static final long MAX_SORTED_BYTES = 4 << 20;

  private final ResidentEnvironment environment;
  private final BiFunction<ScanContext, ScanRequest, LiveRowScan> fileScanner;
  private final LongFunction<@Nullable TableResidency> residencyFinder;
  private final Function<Table, TableResidency> residencyOpener;
  private final Runnable evictionRequester;

  /** {@code residencyFinder} takes a table id, and {@code residencyOpener} also creates one. */
  ScanOpener(
      ResidentEnvironment environment,
      BiFunction<ScanContext, ScanRequest, LiveRowScan> fileScanner,
      LongFunction<@Nullable TableResidency> residencyFinder,
      Function<Table, TableResidency> residencyOpener,
      Runnable evictionRequester) {
    this.environment = environment;
    this.fileScanner = fileScanner;
    this.residencyFinder = residencyFinder;
    this.residencyOpener = residencyOpener;
    this.evictionRequester = evictionRequester;
  }

  /** Scans a committed table, in its resident rows as far as they cover {@code request}. */
  Scan openScan(ScanContext context, ScanRequest request) {
    Table table = request.table();
    if (environment.limits().capacityBytes() == 0 || table.getMaxSequence() != Long.MAX_VALUE) {
      return fileScanner.apply(context, request);
    }
    TableSchema schema = table.getSchema();
    return schema.rollups().isEmpty()
        ? openRows(context, request, schema)
        : new DeferredScan(
            () -> openRows(context, request, schema),
            rollup -> splitByRollup(context, request, rollup));
  }

  /** Reads resident groups, or else the partial aggregates beside resident rows. */
  private Optional<RollupSplit> splitByRollup(
      ScanContext context, ScanRequest request, RollupRequest rollup) {
    boolean readsOwnShard = readsOwnShard(request);
    if (LookupColumns.findLookup(request.filter()).isEmpty() && !readsOwnShard) {
      TableResidency known = residencyFinder.apply(request.table().getId());
      RollupSplit split =
          known == null ? null : trySplitResidentView(context, request, rollup, known);
      return split != null
          ? Optional.of(split)
          : fileScanner.apply(context, request).splitByRollup(rollup);
    }
    TableResidency residency = residencyOpener.apply(request.table());
    ScanSample sample = ScanSample.of(request, request.table().getSchema());
    if (environment.limits().isEager() || (sample.timeColumnId() != 0 && readsOwnShard)) {
      // A shard has too many uncompacted files to read for each lookup.
      residency.getDemand().recordScan(request.table(), sample.withoutHistory());
      residency.requestPlan();
    } else {
      residency.getDemand().recordViewScan(request.table(), sample);
    }
    var _ = residency.awaitLoad(context, request);
    RollupSplit split = trySplitResidentView(context, request, rollup, residency);
    return split != null ? Optional.of(split) : splitFiles(context, request, rollup, residency);
  }

  private @Nullable RollupSplit trySplitResidentView(
      ScanContext context, ScanRequest request, RollupRequest rollup, TableResidency residency) {
    ResidentTable resident = findTableWithColumns(residency, request);
    ResidentView view = resident == null ? null : resident.getViews().findView(rollup.rollupId());
    if (resident == null
        || view == null
        || !resident.getRows().getShard().coversFilter(request.filter())) {
      return null;
    }
    RunRange range = openRange(context, request, residency, resident, _ -> true);
    if (range == null) {
      return null;
    }
    view.recordScan(
        context, request.filter(), !view.isLoaded() && residency.isLoadAwaited(request.table()));
    long version = resident.getContentVersion(range.version());
    RollupSplit split =
        resident
            .getViews()
            .trySplitScan(
                context,
                view,
                request,
                rollup,
                version,
                keys ->
                    splitKeys(
                        context,
                        request.withAddedFilter(keys),
                        rollup.withAddedFilter(keys),
                        residency));
    if (split != null) {
      if (rollup.usesCachedPartials()) {
        countFiles(context, request); // Otherwise it is a tenant's, who gets no counts of files.
      }
      countScan(context, resident.getRows());
      environment.store().addCount(context, ScanCounters.Counter.RESIDENT_VIEW_SCANS, 1);
    }
    return split;
  }

  /** Without usable partial aggregates, the result has only rows. */
  private RollupSplit splitKeys(
      ScanContext context, ScanRequest request, RollupRequest rollup, TableResidency residency) {
    ScanRequest groups = ScanRequest.of(request.table(), rollup.columns(), rollup.filter());
    RollupSplit split = splitFiles(context, request, rollup, residency).orElse(null);
    return split != null
        ? split
        : new RollupSplit(
            LiveRowScan.openGroups(
                context, environment.index(), rollup.schema(), List.of(), groups),
            openFiles(context, request, residency),
            0,
            0);
  }

  /** Reads the rows of uncompacted commits from the resident table, if it has them. */
  private Optional<RollupSplit> splitFiles(
      ScanContext context, ScanRequest request, RollupRequest rollup, TableResidency residency) {
    LiveRowScan files = fileScanner.apply(context, request);
    List<Scan> replacements = new ArrayList<>(1);
    return files
        .splitByRollup(
            rollup,
            rawFiles -> replaceFiles(context, request, residency, rawFiles, replacements::add))
        .map(
            split ->
                replacements.isEmpty()
                    ? split
                    : new RollupSplit(
                        split.groups(),
                        new UnionScan(replacements.getFirst(), split.rows()),
                        split.aggregatedFileCount(),
                        split.rawFileCount()));
  }

  private boolean readsOwnShard(ScanRequest request) {
    TableShard shard = environment.assignments().findShard(request.table());
    return !shard.isWhole() && shard.coversFilter(request.filter());
  }

  /** Returns some of {@code files}, and passes a scan of their rows to {@code consumer}. */
  private List<FileEntry> replaceFiles(
      ScanContext context,
      ScanRequest request,
      TableResidency residency,
      List<FileEntry> files,
      Consumer<Scan> consumer) {
    ResidentTable resident = findTableWithColumns(residency, request);
    if (resident == null
        || files.isEmpty()
        || resident.getRows().getFirstWholeVersion() == Runs.LIVE) {
      return List.of();
    }
    RunRange range =
        openRange(
            context, request, residency, resident, requested -> isSelective(resident, requested));
    WholeCommits.Replacement replacement =
        range == null
            ? null
            : resident.findReplacement(files, request.filter(), range.version()).orElse(null);
    if (range == null || replacement == null) {
      return List.of();
    }
    environment
        .store()
        .addCount(context, ScanCounters.Counter.REPLACED_FILES, replacement.entries().size());
    consumer.accept(
        createScan(
            context,
            resident.getRows(),
            request.withEntries(replacement.entries()),
            range.withCommits(replacement.commits())));
    return replacement.entries();
  }

  /** The files of such a scan hold mostly other keys, so it reads resident rows where it can. */
  private static boolean isSelective(ResidentTable resident, RunRange range) {
    return range.partitions() != null || !resident.getRows().getShard().isWhole();
  }

  private Scan openRows(ScanContext context, ScanRequest request, TableSchema schema) {
    TableShard shard = environment.assignments().findShard(request.table());
    // A lookup of another shard's key still shows what the scans of this one will read.
    if (!shard.coversFilter(request.filter())
        && (shard.isEmpty() || LookupColumns.findLookup(request.filter()).isEmpty())) {
      return fileScanner.apply(context, request);
    }
    TableResidency residency = residencyOpener.apply(request.table());
    residency.getDemand().recordScan(request.table(), ScanSample.of(request, schema));
    Scan scan = tryOpenResidentRows(context, request, residency);
    if (scan instanceof ResidentScan) {
      return scan;
    }
    boolean hasWaited = scan == null && residency.awaitLoad(context, request);
    residency.requestPlan();
    if (hasWaited || (scan == null && environment.limits().isEager())) {
      scan = tryOpenResidentRows(context, request, residency);
    }
    return scan == null ? openFiles(context, request, residency) : scan;
  }

  /**
   * The late rows of a commit make its files match any range of times, and a lookup would decode
   * all of their rows. So it reads those commits from the resident table.
   */
  private Scan openFiles(ScanContext context, ScanRequest request, TableResidency residency) {
    LiveRowScan files = fileScanner.apply(context, request);
    ResidentTable resident = findTableWithColumns(residency, request);
    if (resident == null
        || resident.getRows().getFirstWholeVersion() == Runs.LIVE
        || request.orderHint() != null
        || LookupColumns.findLookup(request.filter()).isEmpty()) {
      return files;
    }
    List<Scan> replacements = new ArrayList<>(1);
    LiveRowScan rest =
        files.omitFiles(
            commits -> replaceFiles(context, request, residency, commits, replacements::add));
    return replacements.isEmpty() ? rest : new UnionScan(replacements.getFirst(), rest);
  }

  private static @Nullable ResidentTable findTableWithColumns(
      TableResidency residency, ScanRequest request) {
    ResidentTable resident = residency.findResident();
    return resident != null && resident.getLayout().containsColumns(request) ? resident : null;
  }

  /** Returns the range of {@code request} at an applied version, or null. It may block. */
  private @Nullable RunRange openRange(
      ScanContext context,
      ScanRequest request,
      TableResidency residency,
      ResidentTable resident,
      Predicate<RunRange> isSuitable) {
    int requestedVersion = resident.getRowVersion(request.table().getContentVersion());
    RunRange range = RunRange.of(resident.getLayout(), requestedVersion, request.filter());
    if (!isSuitable.test(range) || !resident.getRows().getShard().coversFilter(request.filter())) {
      return null;
    }
    if (!resident.getRows().retainsVersion(requestedVersion)) {
      resident.recordLateScan(requestedVersion);
      return null;
    }
    OptionalLong version = residency.findReadVersion(context, resident, request);
    evictionRequester.run();
    return version.isEmpty()
        ? null
        : range.withVersion(resident.getRowVersion(version.orElseThrow()));
  }

  private @Nullable Scan tryOpenResidentRows(
      ScanContext context, ScanRequest request, TableResidency residency) {
    ResidentTable resident = findTableWithColumns(residency, request);
    if (resident == null) {
      return null;
    }
    RowLayout layout = resident.getLayout();
    ResidentRows rows = resident.getRows();
    long floor = rows.getFloor();
    boolean sortsManyRuns =
        request.orderHint() != null && resident.getUsedBytes() > MAX_SORTED_BYTES;
    RunRange range =
        openRange(
            context,
            request,
            residency,
            resident,
            requested ->
                isSelective(resident, requested)
                    ? requested.times().min() >= floor || requested.times().max() > floor
                    : requested.times().min() >= floor && !sortsManyRuns);
    if (range == null) {
      return null;
    }
    if (range.times().min() >= floor) {
      return createScan(context, rows, request, range);
    }
    ScanRequest recent = request.withAddedFilter(layout.selectTimesFrom(floor));
    return new UnionScan(
        createScan(context, rows, recent, range.withFilter(layout, recent.filter())),
        openFiles(context, request.withAddedFilter(layout.selectTimesBelow(floor)), residency));
  }

  private Scan createScan(
      ScanContext context, ResidentRows rows, ScanRequest request, RunRange range) {
    return new ResidentScan(
        context,
        rows,
        request,
        range,
        fileRequest ->
            (fileRequest.entries() == null ? fileScanner : environment.internalScanner())
                .apply(context, fileRequest),
        isRestricted -> {
          // A tenant gets no counts of files, and a view's scan counts them itself.
          if (!isRestricted && request.entries() == null) {
            countFiles(context, request);
          }
          countScan(context, rows);
        });
  }

  private void countScan(ScanContext context, ResidentRows rows) {
    environment.store().addCount(context, ScanCounters.Counter.SCANS, 1);
    environment.store().addCount(context, ScanCounters.Counter.RESIDENT_SCANS, 1);
    if (!rows.getShard().isWhole()) {
      environment.store().addCount(context, ScanCounters.Counter.SHARD_SCANS, 1);
    }
  }

  /** A statement reports the files that remain after pruning, however it gets their rows. */
  private void countFiles(ScanContext context, ScanRequest request) {
    Table table = request.table();
    TableResidency residency = residencyFinder.apply(table.getId());
    TableView view =
        residency == null ? environment.index().openView(table) : residency.openView(table);
    view.countSelectedFiles(context.getCounters(), request.filter());
  }

  /**
   * Returns the periods into which an aggregation of {@code request} can be divided, or empty
   * unless it reads many resident rows of an unkeyed table. It may block.
   */
  Optional<ResidentPeriods> findPeriods(
      ScanContext context, ScanRequest request, long minRowCount) {
    TableResidency residency = residencyFinder.apply(request.table().getId());
    ResidentTable resident = residency == null ? null : findTableWithColumns(residency, request);
    if (residency == null
        || resident == null
        || request.table().isProvisional()
        || request.table().getMaxSequence() != Long.MAX_VALUE
        || !ResidentPeriods.mayDivide(resident, minRowCount)) {
      return Optional.empty();
    }
    RunRange range =
        openRange(
            context,
            request,
            residency,
            resident,
            requested ->
                requested.partitions() == null
                    && requested.times().min() != Long.MIN_VALUE
                    && requested.times().min() >= resident.getRows().getFloor());
    if (range == null) {
      return Optional.empty();
    }
    residency
        .getDemand()
        .recordScan(request.table(), ScanSample.of(request, request.table().getSchema()));
    return Optional.of(
        new ResidentPeriods(
            resident, request.filter(), resident.getContentVersion(range.version())));
  }
}
