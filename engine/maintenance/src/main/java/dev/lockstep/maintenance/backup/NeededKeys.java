package dev.lockstep.maintenance.backup;

import com.google.common.collect.Range;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.maintenance.proto.BackupIndex;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.storage.ObjectSummary;
import java.util.Set;
import java.util.stream.Collectors;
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
    this.nextId = minId;
  }

  /**
   * Adds the kept backups of {@code index} that an earlier call has not. Throws if one is
   * unreadable: a later backup can repair it, so its objects must stay.
   */
  void addBackups(BackupIndex index) {
    for (IndexedBackup indexed : index.getBackupsList()) {
      if (indexed.getId() >= nextId) {
        addBackup(indexed.getManifestKey());
        nextId = indexed.getId() + 1;
      }
    }
  }

  /** Adds the backups that have stored a manifest and may still be added to {@code index}. */
  void addUnlistedBackups(BackupIndex index) {
    Set<String> listedKeys =
        index.getBackupsList().stream()
            .map(IndexedBackup::getManifestKey)
            .collect(Collectors.toSet());
    repository
        .getStore()
        .streamObjects(BackupRepository.ATTACHMENT_PREFIX)
        .map(ObjectSummary::key)
        .filter(key -> key.endsWith(BackupRepository.MANIFEST_SUFFIX) && !listedKeys.contains(key))
        .forEach(this::addBackup);
  }

  private void addBackup(String manifestKey) {
    addKey(manifestKey);
    Backup backup = repository.readBackup(manifestKey);
    backup.manifest().getImportsList().forEach(file -> addKey(file.getCopyKey()));
    backup.visitObjects(
        reader,
        lastBackup,
        page ->
            page.forEach(object -> addKey(BackupRepository.OBJECT_PREFIX + object.objectKey())));
    lastBackup = backup;
  }

  boolean mayContain(String key) {
    return filter.mightContain(key);
  }

  private void addKey(String key) {
    if (range.contains(key)) {
      filter.put(key);
    }
  }
}
