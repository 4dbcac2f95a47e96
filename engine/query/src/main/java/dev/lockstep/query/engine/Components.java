package dev.lockstep.query.engine;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.Database;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.executor.operator.group.BatchAggregator;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.bind.StatementCaches;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.scan.service.ScanService;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Objects;

/** The parts of one engine that its statements share. */
record Components(
    QueryConfig config,
    MonotonicClock clock,
    Database database,
    StatementCaches caches,
    ScanService scanner,
    TemporaryFiles temporaryFiles,
    ExecutorResources executorResources) {

  /** {@code directory} must be absolute, and its subdirectory {@code temporary} must be empty. */
  static Components create(
      QueryConfig config,
      Path directory,
      ObjectStore store,
      MonotonicClock clock,
      InstantSource wallClock) {
    Database database = new Database(directory, config.threadCount(), config.memoryLimitBytes());
    ScanService scanner =
        new ScanService(
            store,
            directory.resolveSibling("data-cache"),
            config.decodedFileBytes(),
            config.diskCacheBytes(),
            config.decodedFileBytes() == 0 ? ResidentLimits.NONE : config.residentLimits(),
            clock);
    scanner.setViewDecoder(BatchAggregator::new);
    return new Components(
        config,
        clock,
        database,
        new StatementCaches(wallClock, config.pruningEnabled(), scanner::isFollowed),
        scanner,
        new TemporaryFiles(directory.resolve("temporary"), config.diskCacheBytes()),
        new ExecutorResources(config));
  }

  Duration getTimeout(QueryContext context) {
    return Objects.requireNonNullElse(context.timeout(), config.defaultTimeout());
  }

  Execution openExecution(QueryContext context) {
    return openExecution(context, Duration.ZERO);
  }

  Execution openExecution(QueryContext context, Duration elapsed) {
    Execution execution = database.openExecution(getTimeout(context), elapsed);
    execution.setTenant(context.tenantShare());
    Runnable listener = () -> execution.abort(context.cancellation().getCause());
    execution.register(() -> context.cancellation().removeListener(listener));
    context.cancellation().addListener(listener);
    return execution;
  }

  ScanContext createScanContext(Execution execution, QueryContext context) {
    return new StatementScanContext(execution, context);
  }
}
