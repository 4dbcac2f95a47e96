package dev.lockstep.maintenance;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.maintenance.backup.BackupLocations;
import dev.lockstep.maintenance.backup.BackupService;
import dev.lockstep.maintenance.checkpoint.Checkpointer;
import dev.lockstep.maintenance.checkpoint.PublicationRecorder;
import dev.lockstep.maintenance.cleanup.CleanupReport;
import dev.lockstep.maintenance.cleanup.Collector;
import dev.lockstep.maintenance.cleanup.OrphanScanner;
import dev.lockstep.maintenance.compaction.CompactionScheduler;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.maintenance.compaction.RetainedImportScanner;
import dev.lockstep.maintenance.expiry.RowArchiver;
import dev.lockstep.maintenance.expiry.RowExpirer;
import dev.lockstep.maintenance.proto.FileTask;
import dev.lockstep.maintenance.proto.FileTaskResult;
import dev.lockstep.maintenance.task.FileTaskPool;
import dev.lockstep.maintenance.verification.VerificationCursor;
import dev.lockstep.maintenance.verification.VerificationReport;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.query.QueryEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs compaction, row expiry, checkpoints and cleanup in the background, as far as they are this
 * node's duty.
 */
public final class Maintenance implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);
  private static final Duration COMPACTION_INTERVAL = Duration.ofMillis(500);
  private static final Duration MAX_CLEANUP_INTERVAL = Duration.ofSeconds(5);

  private final MaintenanceContext context;
  private final MaintenanceMetrics metrics;
  private final DatasetCompactor compactor;
  private final MergeHelper mergeHelper;
  private final FileTaskPool fileTaskPool;
  private final Collector collector;
  private final OrphanScanner orphanScanner;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  private Maintenance(
      MaintenanceContext context,
      MaintenanceMetrics metrics,
      DatasetCompactor compactor,
      MergeHelper mergeHelper,
      FileTaskPool fileTaskPool) {
    this.fileTaskPool = fileTaskPool;
    this.mergeHelper = mergeHelper;
    this.context = context;
    this.metrics = metrics;
    this.compactor = compactor;
    this.collector = new Collector(context, metrics);
    this.orphanScanner = new OrphanScanner(context, metrics);
  }

  public static Maintenance start(
      MaintenanceContext context,
      QueryEngine engine,
      ConflictChecker exactChecker,
      Path scratchDirectory,
      long maxOutputBytes,
      MaintenanceDuties duties,
      FileTaskPool fileTaskPool,
      InstantSource earliestClock,
      BooleanSupplier isClockConfirmed) {
    MaintenanceMetrics metrics = new MaintenanceMetrics();
    DatasetCompactor compactor =
        new DatasetCompactor(context, engine, scratchDirectory, duties, metrics, maxOutputBytes);
    CompactionScheduler compactions = new CompactionScheduler(context, compactor, duties, metrics);
    Maintenance maintenance =
        new Maintenance(context, metrics, compactor, compactions.getMergeHelper(), fileTaskPool);
    var _ = maintenance.closed.thenRun(compactions::close);
    Checkpointer checkpointer = new Checkpointer(context, metrics);
    Supplier<Duration> cleanupInterval =
        () ->
            Comparators.min(
                MAX_CLEANUP_INTERVAL,
                context.retention().getPolicy().getRotationInterval().dividedBy(4));

    maintenance.startLoop(
        "compaction",
        () -> COMPACTION_INTERVAL,
        duties::mayOwnDatasets,
        compactions::startDueRounds);
    maintenance.startLoop(
        "retention", cleanupInterval, duties::isCollector, context.retention()::rotateIfDue);
    maintenance.startLoop(
        "checkpoint", cleanupInterval, duties::isCollector, checkpointer::runStep);
    maintenance.startLoop(
        "publication record",
        () -> MAX_CLEANUP_INTERVAL,
        duties::isCollector,
        new PublicationRecorder(context)::runStep);
    maintenance.startLoop(
        "cleanup", cleanupInterval, duties::isCollector, maintenance.collector::runStep);
    maintenance.startLoop(
        "ledger metric",
        cleanupInterval,
        () -> !duties.isCollector(),
        () -> metrics.ledgerObjectCount.set(0));
    maintenance.startLoop(
        "orphan scan",
        maintenance::getOrphanScanInterval,
        duties::isCollector,
        maintenance.orphanScanner::scanCurrentCatalog);
    RowExpirer expirer =
        new RowExpirer(
            context,
            new RowArchiver(context, engine, exactChecker, scratchDirectory),
            duties,
            metrics,
            earliestClock,
            isClockConfirmed);
    context
        .scheduler()
        .execute(
            () -> maintenance.runStep("row expiry", () -> true, expirer::initializeConfirmedTime));
    maintenance.startLoop(
        "row expiry", () -> RowExpirer.STEP_INTERVAL, duties::mayOwnDatasets, expirer::runStep);
    RetainedImportScanner imports = new RetainedImportScanner(context, scratchDirectory);
    maintenance.startLoop(
        "import checksums", imports::getInterval, duties::isCollector, imports::scanVersions);
    return maintenance;
  }

  /** Returns the backup service. Its schedule runs while {@code isDuty} holds. */
  public BackupService startBackups(
      BackupLocations locations,
      Supplier<ByteString> accessReader,
      Supplier<Optional<String>> copyIdReader,
      Supplier<List<String>> nodeAddressReader,
      Path scratchDirectory,
      BooleanSupplier isDuty) {
    BackupService backups =
        new BackupService(
            context,
            locations,
            accessReader,
            copyIdReader,
            nodeAddressReader,
            scratchDirectory,
            fileTaskPool);
    if (!locations.prefixes().isEmpty()) {
      startLoop("backup", () -> BackupService.POLL_INTERVAL, isDuty, backups::runSchedule);
    }
    return backups;
  }

  /** Runs {@code step} every {@code interval} while {@code isDuty} holds, until this is closed. */
  public void startTask(String name, Duration interval, BooleanSupplier isDuty, Runnable step) {
    startLoop(name, () -> interval, isDuty, step);
  }

  private Duration getOrphanScanInterval() {
    return context.getIntervalPolicy().period().dividedBy(orphanScanner.isInterrupted() ? 60 : 2);
  }

  private void startLoop(
      String name, Supplier<Duration> interval, BooleanSupplier isDuty, Runnable step) {
    Scheduler scheduler = context.scheduler();
    scheduler.execute(
        () -> {
          while (waitForInterval(interval)) {
            runStep(name, isDuty, step);
          }
        });
  }

  private void runStep(String name, BooleanSupplier isDuty, Runnable step) {
    try {
      if (isDuty.getAsBoolean()) {
        step.run();
      }
    } catch (RuntimeException e) {
      metrics.failureCount.increment();
      if (!closed.isDone()) {
        LOG.warn("{} stopped and will run again", name, e);
      }
    }
  }

  /** Waits in steps, because {@code interval} follows the period. Returns false once closed. */
  private boolean waitForInterval(Supplier<Duration> interval) {
    Scheduler scheduler = context.scheduler();
    long startNanos = scheduler.getNanos();
    while (!scheduler.waitFor(closed, Comparators.min(interval.get(), MAX_CLEANUP_INTERVAL))) {
      if (scheduler.hasElapsed(startNanos, interval.get())) {
        return true;
      }
    }
    return false;
  }

  public MaintenanceMetrics getMetrics() {
    return metrics;
  }

  /** Returns what runs the merges that other nodes delegate to this one. */
  public MergeHelper getMergeHelper() {
    return mergeHelper;
  }

  /** See {@link DatasetCompactor#runRewrite}. Any node may call it. */
  public <T> T runRewrite(List<FileEntry> inputs, Supplier<T> rewrite) {
    return compactor.runRewrite(inputs, rewrite);
  }

  /** Reports what cleanup and the orphan scan would delete now. */
  public CleanupReport listGarbage() {
    return collector.listGarbage().merge(orphanScanner.scan(/* dryRun= */ true));
  }

  /** Checks every object that a retained version references, except those of {@code resumed}. */
  public VerificationReport verify(
      VerificationCursor resumed,
      Consumer<VerificationReport> progressListener,
      Runnable... extraChecks) {
    return Verifier.verifyWarehouse(context, fileTaskPool, resumed, progressListener, extraChecks);
  }

  /** Runs a task of another node's {@link FileTaskPool}. */
  public FileTaskResult runFileTask(FileTask task, BackupService backups) {
    return task.getBackupUri().isEmpty() ? Verifier.runTask(context, task) : backups.runTask(task);
  }

  /** Stops the loops. Work in progress either commits or is discarded like any dead writer's. */
  @Override
  public void close() {
    closed.complete(true);
  }
}
