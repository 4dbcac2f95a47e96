package dev.lockstep.maintenance.backup;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.proto.BackupIndex;
import dev.lockstep.maintenance.proto.BackupSchedule;
import dev.lockstep.maintenance.proto.FileTask;
import dev.lockstep.maintenance.proto.FileTaskResult;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.maintenance.task.FileBatches;
import dev.lockstep.maintenance.task.FileTaskPool;
import dev.lockstep.maintenance.verification.FileVerifier;
import dev.lockstep.maintenance.verification.ObjectChecks;
import dev.lockstep.maintenance.verification.VerificationReport;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.StoreLocation;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The backup operations of a node, and the warehouse's schedule. Blocking and thread-safe. */
public final class BackupService {
  private static final Logger LOG = LoggerFactory.getLogger(BackupService.class);

  public static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  /** The schedule looks for old backups this many times in the kept period. */
  private static final int PRUNE_CHECK_COUNT = 64;

  /**
   * Pruning reads all backups, so it waits until they are surplus for this many checks. One more
   * makes a sixteenth of the kept period.
   */
  private static final int PRUNE_SLACK_CHECK_COUNT = 3;

  private final MaintenanceContext context;
  private final BackupLocations locations;
  private final Supplier<ByteString> accessReader;
  private final Supplier<Optional<String>> copyIdReader;
  private final Supplier<List<String>> nodeAddressReader;
  private final Path scratchDirectory;
  private final FileTaskPool pool;
  private final StoredSchedule storedSchedule;
  private volatile @Nullable BackupSchedule lastSchedule;
  private volatile long lastBackupMillis;
  private volatile long lastPruneCheckMillis;

  /**
   * {@code accessReader} returns a snapshot of the access log, {@code copyIdReader} the id that
   * tells the warehouse from its copies, if it has one, and {@code nodeAddressReader} the HOST:PORT
   * of each node's HTTP endpoint.
   */
  public BackupService(
      MaintenanceContext context,
      BackupLocations locations,
      Supplier<ByteString> accessReader,
      Supplier<Optional<String>> copyIdReader,
      Supplier<List<String>> nodeAddressReader,
      Path scratchDirectory,
      FileTaskPool pool) {
    this.pool = pool;
    this.context = context;
    this.locations = locations;
    this.accessReader = accessReader;
    this.copyIdReader = copyIdReader;
    this.nodeAddressReader = nodeAddressReader;
    this.scratchDirectory = scratchDirectory;
    this.storedSchedule = new StoredSchedule(context.store());
  }

  public BackupProgress createBackup(String uri, Consumer<BackupProgress> progressListener) {
    try (BackupRepository repository = openRepository(uri)) {
      return new BackupWriter(
              context, repository, bindRepository(repository), locations.sharesServer())
          .writeBackup(
              accessReader.get(),
              nodeAddressReader.get(),
              scratchDirectory,
              new FileBatches(pool, uri),
              progressListener);
    }
  }

  /** Runs a task of another node's backup, or of its verification. It declines what it cannot. */
  public FileTaskResult runTask(FileTask task) {
    ObjectCopier copier = new ObjectCopier(/* version= */ 0, scratchDirectory, _ -> {});
    copier.setCopiesOnServer(locations.sharesServer());
    // The coordinator has checked that the location accepts this warehouse's writes.
    try (BackupRepository repository = openForReading(task.getBackupUri())) {
      ObjectStore objects = repository.getObjects();
      return switch (task.getKind()) {
        case COPY_OBJECTS ->
            copier.runTask(
                task, item -> copier.copyMissingObject(context.store(), objects, item.getKey()));
        case COPY_IMPORTS ->
            copier.runTask(
                task,
                new ImportCopier(
                        context.store(),
                        repository.getStore(),
                        copier,
                        /* baseId= */ 0,
                        List.of(),
                        Set.of())
                    ::copyItem);
        // Only the coordinator knows the copies of an imported file.
        case VERIFY_OBJECTS ->
            new ObjectChecks(
                    context.scheduler(),
                    files -> FileVerifier.verifyObject(objects, files, _ -> {}))
                .runTask(task, file -> !file.isImported());
        case UNRECOGNIZED -> FileTaskResult.getDefaultInstance();
      };
    } catch (LockstepException e) {
      LOG.warn(
          "this node takes no part in a job at uri={}: {}", task.getBackupUri(), e.getMessage());
      return FileTaskResult.getDefaultInstance();
    }
  }

  /** Returns the backups, oldest first. */
  public List<IndexedBackup> listBackups(String uri) {
    try (BackupRepository repository = openForReading(uri)) {
      return repository.readIndex().getBackupsList();
    }
  }

  public VerificationReport verifyBackups(
      String uri, Consumer<VerificationReport> progressListener) {
    try (BackupRepository repository = openForReading(uri)) {
      return new BackupVerifier(
              repository, context.scheduler(), new FileBatches(pool, uri), progressListener)
          .verifyBackups();
    }
  }

  public PruneReport pruneBackups(String uri, Duration keepDuration) {
    return pruneBackups(uri, keepDuration, Long.MAX_VALUE);
  }

  /**
   * Prunes as if no backup followed {@code maxBackupId}, so that a delayed request keeps the
   * backups that were created after it was sent.
   */
  public PruneReport pruneBackups(String uri, Duration keepDuration, long maxBackupId) {
    // The location may be full.
    try (BackupRepository repository = openForReading(uri)) {
      List<IndexedBackup> backups =
          bindRepository(repository).stream()
              .filter(backup -> backup.getId() <= maxBackupId)
              .toList();
      return new BackupPruner(context, repository, BackupPruner.DEFAULT_KEYS_PER_RANGE)
          .pruneBackups(backups, keepDuration);
    }
  }

  public Optional<BackupSchedule> findSchedule() {
    return storedSchedule.findSchedule();
  }

  /** Replaces the schedule, once its location is known to accept this warehouse's backups. */
  public void setSchedule(BackupSchedule schedule) {
    if (schedule.getIntervalMillis() < POLL_INTERVAL.toMillis()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "interval_ms=%d is below the minimum of %d"
              .formatted(schedule.getIntervalMillis(), POLL_INTERVAL.toMillis()));
    }
    try (BackupRepository repository = openRepository(schedule.getUri())) {
      var _ = bindRepository(repository);
    }
    storedSchedule.writeSchedule(schedule);
  }

  public void deleteSchedule() {
    storedSchedule.writeSchedule(BackupSchedule.getDefaultInstance());
  }

  /** Creates and prunes backups if the schedule says so. Any number of nodes may call it. */
  public void runSchedule() {
    BackupSchedule schedule = findSchedule().orElse(null);
    if (!Objects.equals(schedule, lastSchedule)) {
      lastSchedule = schedule;
      lastBackupMillis = 0;
      lastPruneCheckMillis = 0;
    }
    if (schedule == null) {
      return;
    }
    // Neither step may keep the other from running: a full location fails every backup.
    try {
      createBackupIfDue(schedule);
    } finally {
      pruneIfDue(schedule);
    }
  }

  private void createBackupIfDue(BackupSchedule schedule) {
    long nowMillis = context.scheduler().getWallTime().toEpochMilli();
    if (!isDue(schedule, nowMillis)) {
      return;
    }
    List<IndexedBackup> backups = listBackups(schedule.getUri());
    lastBackupMillis = backups.isEmpty() ? 0 : backups.getLast().getCreatedAtMillis();
    if (isDue(schedule, nowMillis)) {
      var _ = createBackup(schedule.getUri(), _ -> {});
      lastBackupMillis = nowMillis;
    }
  }

  private void pruneIfDue(BackupSchedule schedule) {
    long nowMillis = context.scheduler().getWallTime().toEpochMilli();
    Duration keepDuration = Duration.ofMillis(schedule.getKeepMillis());
    long checkIntervalMillis = schedule.getKeepMillis() / PRUNE_CHECK_COUNT;
    if (Math.abs(nowMillis - lastPruneCheckMillis) < checkIntervalMillis) {
      return;
    }
    List<IndexedBackup> backups = listBackups(schedule.getUri());
    lastPruneCheckMillis = nowMillis;
    Duration maxAge =
        Duration.ofMillis(
            LongMath.saturatedAdd(
                schedule.getKeepMillis(), PRUNE_SLACK_CHECK_COUNT * checkIntervalMillis));
    if (!backups.isEmpty()
        && BackupPruner.findMinId(backups, nowMillis, maxAge) > backups.getFirst().getId()) {
      var _ = pruneBackups(schedule.getUri(), keepDuration);
    }
  }

  /** Returns the time of the newest scheduled backup that this node has seen, or 0. */
  public long getLastBackupEpochSecond() {
    return Instant.ofEpochMilli(lastBackupMillis).getEpochSecond();
  }

  /** A backup that a wrong clock dated into the future does not suspend the schedule. */
  private boolean isDue(BackupSchedule schedule, long nowMillis) {
    return Math.abs(nowMillis - lastBackupMillis) + POLL_INTERVAL.toMillis()
        >= schedule.getIntervalMillis();
  }

  /** Returns the backups. A copy of the prefix has its original's warehouse id and schedule. */
  private List<IndexedBackup> bindRepository(BackupRepository repository) {
    String suffix = copyIdReader.get().map(copyId -> "/" + copyId).orElse("");
    BackupIndex index = repository.bindWarehouse(Warehouse.readId(context.catalog()) + suffix);
    long moveCount = Warehouse.countMoves(context.store());
    repository.checkMoveCount(index, moveCount);
    LocationClaims claims = new LocationClaims(context, repository);
    claims.checkClaim(index);
    claims.checkVersion(index, context.heads().readFromCatalog().version());
    // A refused history must not lock out the location's owner.
    repository.raiseMoveCount(index, moveCount);
    return index.getBackupsList();
  }

  private BackupRepository openRepository(String uri) {
    return BackupRepository.open(parseLocation(uri), locations.storeFactory());
  }

  private BackupRepository openForReading(String uri) {
    return BackupRepository.openForReading(parseLocation(uri), locations.storeFactory());
  }

  private StoreLocation parseLocation(String uri) {
    return locations.parseAllowedLocation(uri, context.store().getLocation());
  }
}
