package dev.lockstep.commit.retention;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads the retention record while no node runs. Unlike {@link Retention}, it writes nothing. */
public final class RecordedRetention {
  private RecordedRetention() {}

  /**
   * Returns the versions whose objects must exist. A restored catalog has no record before its
   * first node starts; the result is then the latest and the tagged versions.
   */
  public static VersionSet readRetainedVersions(Catalog catalog, ObjectStore store) {
    Optional<RetentionRecord> record = findRecord(catalog);
    if (record.isPresent()) {
      return record.get().retained();
    }
    List<VersionSet> versions = new ArrayList<>();
    versions.add(VersionSet.from(RootEntry.readLatest(catalog).pointer().version()));
    SettingsBackups.readLatest(store)
        .tags()
        .values()
        .forEach(version -> versions.add(VersionSet.of(version)));
    return VersionSet.union(versions);
  }

  /** Throws {@code DATA_CORRUPTED} if {@code store} lacks the last change of the tags or period. */
  public static void checkSettingsStored(Catalog catalog, ObjectStore store) {
    RetentionSettings settings =
        findRecord(catalog).map(RetentionRecord::settings).orElse(RetentionSettings.EMPTY);
    // The store has only newer settings if the catalog has restarted from old disks.
    if (settings.isBackedUp()
        && SettingsBackups.readLatest(store).changeCount() < settings.changeCount()) {
      throw new ObjectNotFoundException(SettingsBackups.getKey(settings));
    }
  }

  private static Optional<RetentionRecord> findRecord(Catalog catalog) {
    return catalog.read(Retention.PATH).map(entry -> RetentionRecord.fromBytes(entry.value()));
  }
}
