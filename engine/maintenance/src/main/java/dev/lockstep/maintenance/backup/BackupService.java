package dev.lockstep.maintenance.backup;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.proto.BackupSchedule;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.maintenance.verification.VerificationReport;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The backup operations of a node, and the warehouse's schedule. Blocking and thread-safe. */
public final class BackupService {
  public static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  /** Pruning reads all backups, so it waits until this share of the kept period is surplus. */
  private static final int PRUNE_SLACK_DIVISOR = 16;

  private final MaintenanceContext context;
  private final BackupLocations locations;
  private final Supplier<ByteString> accessReader;
  private final Supplier<Optional<String>> copyIdReader;
  private final Path scratchDirectory;
  private final StoredRegister scheduleRegister;
  private volatile @Nullable BackupSchedule lastSchedule;
  private volatile long lastBackupMillis;

  /**
   * {@code accessReader} returns a snapshot of the access log, and {@code copyIdReader} an id if
   * the warehouse was opened from a copy.
   */
  public BackupService(
      MaintenanceContext context,
      BackupLocations locations,
      Supplier<ByteString> accessReader,
      Supplier<Optional<String>> copyIdReader,
      Path scratchDirectory) {
    this.context = context;
    this.locations = locations;
    this.accessReader = accessReader;
    this.copyIdReader = copyIdReader;
    this.scratchDirectory = scratchDirectory;
    this.scheduleRegister = new StoredRegister(context.store(), "backup-schedule/");
  }

  public BackupProgress createBackup(String uri, Consumer<BackupProgress> progressListener) {
    try (BackupRepository repository = openRepository(uri)) {
      return new BackupWriter(context, repository, bindRepository(repository))
          .writeBackup(accessReader.get(), scratchDirectory, progressListener);
    }
  }

  /** Returns the backups, oldest first. */
  public List<IndexedBackup> listBackups(String uri) {
    try (BackupRepository repository = openRepository(uri)) {
      return repository.readIndex().getBackupsList();
    }
  }

  public VerificationReport verifyBackups(
      String uri, Consumer<VerificationReport> progressListener) {
    try (BackupRepository repository = openRepository(uri)) {
      return BackupVerifier.verifyBackups(repository, context.scheduler(), progressListener);
    }
  }

  public PruneReport pruneBackups(String uri, Duration keepDuration) {
    try (BackupRepository repository = openRepository(uri)) {
      return new BackupPruner(context, repository)
          .pruneBackups(bindRepository(repository), keepDuration);
    }
  }

  public Optional<BackupSchedule> findSchedule() {
    return Optional.of(
            Messages.parse(BackupSchedule.parser(), scheduleRegister.readLatest().value()))
        .filter(schedule -> !schedule.getUri().isEmpty());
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
    writeSchedule(schedule);
  }

  public void deleteSchedule() {
    writeSchedule(BackupSchedule.getDefaultInstance());
  }

  /** Creates and prunes backups if the schedule says so. Any number of nodes may call it. */
  public void runSchedule() {
    BackupSchedule schedule = findSchedule().orElse(null);
    if (!Objects.equals(schedule, lastSchedule)) {
      lastSchedule = schedule;
      lastBackupMillis = 0;
    }
    long nowMillis = context.scheduler().getWallTime().toEpochMilli();
    if (schedule == null || !isDue(schedule, nowMillis)) {
      return;
    }
    List<IndexedBackup> backups = listBackups(schedule.getUri());
    lastBackupMillis = backups.isEmpty() ? 0 : backups.getLast().getCreatedAtMillis();
    if (!isDue(schedule, nowMillis)) {
      return;
    }
    var _ = createBackup(schedule.getUri(), _ -> {});
    lastBackupMillis = nowMillis;
    long keepMillis = schedule.getKeepMillis();
    if (!backups.isEmpty()
        && nowMillis - backups.getFirst().getCreatedAtMillis() - keepMillis
            > keepMillis / PRUNE_SLACK_DIVISOR) {
      var _ = pruneBackups(schedule.getUri(), Duration.ofMillis(keepMillis));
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

  private void writeSchedule(BackupSchedule schedule) {
    if (!scheduleRegister.tryReplace(scheduleRegister.readLatest(), schedule.toByteString())) {
      throw new LockstepException(
          ErrorCode.CONFLICT, "another request changed the backup schedule at the same time");
    }
  }

  /** Returns the backups. A copy of the prefix has its original's warehouse id and schedule. */
  private List<IndexedBackup> bindRepository(BackupRepository repository) {
    String suffix = copyIdReader.get().map(copyId -> "/" + copyId).orElse("");
    return repository.bindWarehouse(Warehouse.readId(context.catalog()) + suffix).getBackupsList();
  }

  private BackupRepository openRepository(String uri) {
    return locations.openRepository(uri, context.store().getLocation());
  }
}
