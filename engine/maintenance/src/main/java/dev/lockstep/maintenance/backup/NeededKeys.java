package dev.lockstep.maintenance.backup;

import com.google.common.collect.Range;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.maintenance.proto.BackupIndex;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.storage.ObjectNotFoundException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A superset of the keys in one range of a location that its kept backups need. */
final class NeededKeys {
  /** A false positive only keeps an object. */
  private static final double FALSE_POSITIVE_RATE = 1e-9;

  /** For the keys that backups add after the range was counted. */
  private static final int SPARE_KEY_COUNT = 10_000;

  private final BackupRepository repository;
  private final NodeReader reader;
  private final Range<String> range;
  private final BloomFilter<CharSequence> filter;
  private final long minId;
  private Predicate<String> isRemoved = _ -> true;
  private @Nullable Backup lastBackup;
  private long nextId;

  NeededKeys(
      BackupRepository repository,
      NodeReader reader,
      Range<String> range,
      int keyCount,
      long minId) {
    this.repository = repository;
    this.reader = reader;
    this.range = range;
    this.filter =
        BloomFilter.create(
            Funnels.unencodedCharsFunnel(), keyCount + SPARE_KEY_COUNT, FALSE_POSITIVE_RATE);
    this.minId = minId;
    this.nextId = minId;
  }

  /**
   * Adds the kept backups of {@code index} that an earlier call has not. An unreadable one can be
   * repaired, so all keys but the {@link RemovedKeys} then count as needed. Throws if the newest is
   * unreadable, because an expired one may then be the last that can be restored.
   */
  void addBackups(BackupIndex index) {
    List<IndexedBackup> backups = index.getBackupsList();
    IndexedBackup newest = backups.stream().max(BackupRepository.VERSION_ORDER).orElse(null);
    long unreadableVersion = Long.MAX_VALUE;
    for (IndexedBackup indexed : backups) {
      if (indexed.getId() >= nextId) {
        if (indexed.equals(newest)) {
          addBackup(indexed.getManifestKey());
        } else if (BackupRepository.findReadable(() -> addBackup(indexed.getManifestKey()))
            .isEmpty()) {
          unreadableVersion = Math.min(unreadableVersion, indexed.getVersion());
        }
        nextId = indexed.getId() + 1;
      }
    }
    if (unreadableVersion != Long.MAX_VALUE) {
      isRemoved =
          new RemovedKeys(repository, reader, key -> range.contains(key) && !mayContain(key))
              .findKeys(backups, minId, unreadableVersion);
    }
  }

  /** Adds the backups that have stored a manifest and may still be added to {@code index}. */
  void addUnlistedBackups(BackupIndex index) {
    for (String manifestKey : repository.listUnlistedManifestKeys(index)) {
      try {
        addBackup(manifestKey);
      } catch (ObjectNotFoundException e) {
        // Another pruning has deleted the manifest. A missing copy may be under repair.
        if (!e.getKey().equals(manifestKey)) {
          throw e;
        }
      }
    }
  }

  @CanIgnoreReturnValue
  private Backup addBackup(String manifestKey) {
    addKey(manifestKey);
    Backup backup = repository.readBackup(manifestKey);
    backup.manifest().getImportsList().forEach(file -> addKey(file.getCopyKey()));
    backup.visitObjects(
        reader,
        lastBackup,
        page ->
            page.forEach(object -> addKey(BackupRepository.OBJECT_PREFIX + object.objectKey())));
    lastBackup = backup;
    return backup;
  }

  boolean mayContain(String key) {
    return filter.mightContain(key) || !isRemoved.test(key);
  }

  private void addKey(String key) {
    if (range.contains(key)) {
      filter.put(key);
    }
  }
}
