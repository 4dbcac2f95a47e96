package dev.lockstep.maintenance.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.expiry.RowArchiver;
import dev.lockstep.maintenance.expiry.RowExpirer;
import dev.lockstep.maintenance.proto.ConfirmedTime;
import dev.lockstep.storage.InMemoryObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** The time up to which a TTL expires rows after a backup restore. */
class RestoredClockTest extends BackupFixture {
  private static final String PATH = "/confirmed-time";
  private static final Duration YEAR = Duration.ofDays(365);

  @Test
  void startsFromTheConfirmedTimeOfAWarehouseWhoseClockWasAhead() throws Exception {
    long confirmedMicros = Timestamps.toMicros(Instant.now().minus(YEAR));
    ConfirmedTime original =
        ConfirmedTime.newBuilder()
            .setConfirmedTimeMicros(confirmedMicros)
            .setWallTimeMicros(Timestamps.toMicros(Instant.now()))
            .build();
    warehouse.context.catalog().transact(new Operation.Create(PATH, original.toByteString()));
    createBackup();

    assertThat(restoreConfirmedMicros()).isEqualTo(confirmedMicros);
  }

  @Test
  void startsFromTheTimeOfABackupWithoutAConfirmedTime() throws Exception {
    createBackup();
    long backupMillis = openRepository().requireBackups().getFirst().getCreatedAtMillis();

    assertThat(restoreConfirmedMicros()).isEqualTo(backupMillis * 1000);
  }

  private long restoreConfirmedMicros() throws Exception {
    try (MaintainedWarehouse restored = restoreBackup(null, new InMemoryObjectStore())) {
      new RowExpirer(
              restored.context,
              new RowArchiver(
                  restored.context,
                  restored.engine,
                  ConflictChecker.CONSERVATIVE,
                  Path.of("unused")),
              MaintenanceDuties.ALL,
              new MaintenanceMetrics(),
              Instant::now,
              /* isClockConfirmed= */ () -> false)
          .initializeConfirmedTime();
      return ConfirmedTime.parseFrom(restored.context.catalog().read(PATH).orElseThrow().value())
          .getConfirmedTimeMicros();
    }
  }
}
