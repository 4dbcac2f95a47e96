package dev.lockstep.maintenance.backup;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.maintenance.proto.BackupSchedule;
import dev.lockstep.storage.ObjectStore;
import java.util.Optional;

/** The backup schedule in the warehouse's store. */
public final class StoredSchedule {
  private final StoredRegister register;

  public StoredSchedule(ObjectStore store) {
    this.register = new StoredRegister(store, "backup-schedule/");
  }

  /** Throws {@code DATA_CORRUPTED}, with the remedy, if the schedule's object is damaged. */
  public Optional<BackupSchedule> findSchedule() {
    try {
      return Optional.of(Messages.parse(BackupSchedule.parser(), register.readLatest().value()))
          .filter(schedule -> !schedule.getUri().isEmpty());
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "%s, so no scheduled backup runs; run `lockstep backup schedule` or `lockstep backup unschedule`"
              .formatted(e.getMessage()),
          e);
    }
  }

  /** Does not read the previous schedule, which may be damaged. */
  void writeSchedule(BackupSchedule schedule) {
    if (!register.tryReplace(register.readLatestNumber(), schedule.toByteString())) {
      throw new LockstepException(
          ErrorCode.CONFLICT, "another request changed the backup schedule at the same time");
    }
  }
}
