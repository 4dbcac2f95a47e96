package dev.lockstep.query.engine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.Database;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.bind.Compiler;
import dev.lockstep.query.cache.FileCache;
import dev.lockstep.query.heap.BackgroundDecoder;
import dev.lockstep.query.heap.DecodedFiles;
import dev.lockstep.query.hot.LookupColumns;
import dev.lockstep.query.hot.Prefetcher;
import dev.lockstep.query.scan.TableTotals;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.service.ScanService;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** The parts of one engine that its statements share. */
record Components(
    QueryConfig config,
    MonotonicClock clock,
    Database database,
    Compiler compiler,
    ScanService scanner,
    FileCache files,
    DecodedFiles decodedFiles,
    BackgroundDecoder decoder,
    LookupColumns lookupColumns,
    Prefetcher prefetcher,
    Cache<NodeRef, TableTotals> totals,
    LongAdder heapScanCount) {
  private static final int MAX_CACHED_TOTALS = 20_000;

  /** {@code directory} must be absolute, and its subdirectory {@code files} must be empty. */
  static Components create(
      QueryConfig config,
      Path directory,
      ObjectStore store,
      MonotonicClock clock,
      InstantSource wallClock) {
    Database database = new Database(directory, config.threadCount(), config.memoryLimitBytes());
    FileCache files = new FileCache(store, directory.resolve("files"), config.diskCacheBytes());
    DecodedFiles decodedFiles = new DecodedFiles(config.decodedFileBytes());
    LookupColumns lookupColumns = new LookupColumns();
    return new Components(
        config,
        clock,
        database,
        new Compiler(wallClock, config.pruningEnabled()),
        new ScanService(
            store,
            directory.resolveSibling("data-cache"),
            config.decodedFileBytes(),
            config.diskCacheBytes(),
            clock),
        files,
        decodedFiles,
        new BackgroundDecoder(decodedFiles, database, files, config.threadCount()),
        lookupColumns,
        new Prefetcher(database, files, clock),
        Caffeine.newBuilder().maximumSize(MAX_CACHED_TOTALS).build(),
        new LongAdder());
  }

  Execution openExecution(QueryContext context) {
    Execution execution =
        database.openExecution(
            Objects.requireNonNullElse(context.timeout(), config.defaultTimeout()));
    Runnable listener = () -> execution.abort(context.cancellation().getCause());
    execution.register(() -> context.cancellation().removeListener(listener));
    context.cancellation().addListener(listener);
    return execution;
  }

  ScanContext createScanContext(Execution execution, QueryContext context) {
    return new StatementScanContext(execution, context);
  }

  TableTotals getTotals(Snapshot snapshot, Table table) {
    if (snapshot.isProvisional()) {
      return TableTotals.compute(table);
    }
    TableTotals cached = totals.getIfPresent(table.getManifestRef());
    if (cached == null) {
      cached = TableTotals.compute(table);
      totals.put(table.getManifestRef(), cached);
    }
    return cached;
  }
}
