package dev.lockstep.maintenance.backup;

import com.google.common.hash.Hashing;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.cleanup.LedgerKeys;
import dev.lockstep.maintenance.proto.BackupIndex;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes old backups, in an order that is safe however long it pauses between steps:
 *
 * <ol>
 *   <li>Find the copies of objects that have left the warehouse's ledger. They never return, so
 *       only a backup of expired versions can need them.
 *   <li>Swap the index. No such backup can be added afterwards.
 *   <li>Delete the copies that no remaining backup needs.
 * </ol>
 */
final class BackupPruner {
  /** Bounds the memory of one run. The next run deletes the rest. */
  private static final int MAX_DELETED_OBJECTS = 1_000_000;

  private final MaintenanceContext context;
  private final BackupRepository repository;

  /** Hashes of keys. A collision only keeps an object. */
  private final Set<Long> neededKeys = new HashSet<>();

  private @Nullable Backup lastMarked;
  private long lastMarkedId;

  BackupPruner(MaintenanceContext context, BackupRepository repository) {
    this.context = context;
    this.repository = repository;
  }

  /**
   * Keeps the backups of the last {@code keepDuration}, and always that of the highest version.
   * Call it once.
   */
  PruneReport pruneBackups(List<IndexedBackup> backups, Duration keepDuration) {
    if (backups.isEmpty()) {
      return new PruneReport(0, 0);
    }
    long cutoffMillis =
        Warehouse.chooseEarlierTime(repository.getStore(), context.scheduler()).toEpochMilli()
            - keepDuration.toMillis();
    long newestId = Collections.max(backups, BackupRepository.VERSION_ORDER).getId();
    long minId =
        backups.stream()
            .filter(backup -> backup.getCreatedAtMillis() >= cutoffMillis)
            .mapToLong(IndexedBackup::getId)
            .reduce(newestId, Math::min);
    markNeededKeys(backups, minId);
    List<String> candidates = listCandidates();

    BackupIndex index =
        repository.updateIndex(
            current ->
                current.toBuilder()
                    .setMinId(Math.max(minId, current.getMinId()))
                    .clearBackups()
                    .addAllBackups(
                        current.getBackupsList().stream()
                            .filter(backup -> backup.getId() >= minId)
                            .toList())
                    .build());

    markNeededKeys(index.getBackupsList(), minId);
    // A backup in progress may still use an attachment of a later base.
    String endKey = BackupRepository.formatAttachmentKey(minId, "");
    List<String> attachments =
        streamUnneededKeys(repository.getStore(), BackupRepository.ATTACHMENT_PREFIX)
            .takeWhile(key -> key.compareTo(endKey) < 0)
            .toList();
    return new PruneReport(
        minId - backups.getFirst().getId(),
        deleteObjects(
                repository.getObjects(), candidates.stream().filter(this::isUnneeded).toList())
            + deleteObjects(repository.getStore(), attachments));
  }

  private List<String> listCandidates() {
    LedgerKeys ledgerKeys = new LedgerKeys(context);
    var _ = ledgerKeys.updateKeys();
    List<String> keys =
        streamUnneededKeys(repository.getObjects(), "")
            .filter(key -> !ledgerKeys.mayContain(key))
            .limit(MAX_DELETED_OBJECTS)
            .toList();
    // The listing may have objects that are newer than the first read of the ledger.
    var _ = ledgerKeys.updateKeys();
    return keys.stream().filter(key -> !ledgerKeys.mayContain(key)).toList();
  }

  private void markNeededKeys(List<IndexedBackup> backups, long minId) {
    NodeReader reader =
        new NodeFetcher(
            new ConcurrentRangeReader(repository.getObjects()::getRange, context.scheduler()));
    for (IndexedBackup indexed : backups) {
      if (indexed.getId() >= minId && indexed.getId() > lastMarkedId) {
        Backup backup = repository.readBackup(indexed);
        markKey(indexed.getManifestKey());
        backup.manifest().getImportsList().stream()
            .map(ImportedFile::getCopyKey)
            .forEach(this::markKey);
        backup.visitObjects(
            reader, lastMarked, page -> page.forEach(object -> markKey(object.objectKey())));
        lastMarked = backup;
        lastMarkedId = indexed.getId();
      }
    }
  }

  private void markKey(String key) {
    neededKeys.add(hashKey(key));
  }

  private boolean isUnneeded(String key) {
    return !neededKeys.contains(hashKey(key));
  }

  private static long hashKey(String key) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(key).asLong();
  }

  private Stream<String> streamUnneededKeys(ObjectStore store, String prefix) {
    return store.streamObjects(prefix).map(ObjectSummary::key).filter(this::isUnneeded);
  }

  /** A failed delete is left to the next run. */
  private static int deleteObjects(ObjectStore store, List<String> keys) {
    return keys.size() - store.deleteObjects(keys).size();
  }
}
