package dev.lockstep.maintenance.backup;

import static dev.lockstep.maintenance.backup.BackupRepository.ATTACHMENT_PREFIX;
import static dev.lockstep.maintenance.backup.BackupRepository.OBJECT_PREFIX;

import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.cleanup.LedgerKeys;
import dev.lockstep.maintenance.proto.BackupIndex;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Removes old backups, in an order that is safe however long it pauses between steps:
 *
 * <ol>
 *   <li>Find the copies of objects that have left the warehouse's ledger. They never return, so
 *       only a backup of expired versions can need them.
 *   <li>Swap the index. No such backup can be added afterwards.
 *   <li>Delete the copies that no remaining backup needs.
 * </ol>
 *
 * <p>A full location refuses the swap. The pruner then first makes a pass whose step 2 keeps the
 * objects of every unlisted manifest instead: a backup stores its manifest before it checks that
 * its versions are retained.
 *
 * <p>It takes the location one range of keys at a time, and repeats the steps for each batch of
 * copies, so its memory does not grow with the location.
 */
final class BackupPruner {
  /** The {@link NeededKeys} of such a range take 22 MB. Each range reads all kept backups. */
  static final int DEFAULT_KEYS_PER_RANGE = 4_000_000;

  private static final int KEYS_PER_BATCH = 100_000;

  private final MaintenanceContext context;
  private final BackupRepository repository;
  private final int keysPerRange;

  BackupPruner(MaintenanceContext context, BackupRepository repository, int keysPerRange) {
    this.context = context;
    this.repository = repository;
    this.keysPerRange = keysPerRange;
  }

  /**
   * Returns the id of the first backup to keep: those of the last {@code keepDuration}, and always
   * that of the highest version.
   */
  static long findMinId(List<IndexedBackup> backups, long nowMillis, Duration keepDuration) {
    long minId = Collections.max(backups, BackupRepository.VERSION_ORDER).getId();
    long timeMillis = Long.MAX_VALUE;
    for (IndexedBackup backup : backups.reversed()) {
      // A backup that a wrong clock dated into the future is no newer than its successor.
      long ownMillis = backup.getCreatedAtMillis();
      timeMillis = ownMillis > nowMillis ? Math.min(ownMillis, timeMillis) : ownMillis;
      if (timeMillis >= nowMillis - keepDuration.toMillis()) {
        minId = Math.min(minId, backup.getId());
      }
    }
    return minId;
  }

  PruneReport pruneBackups(List<IndexedBackup> backups, Duration keepDuration) {
    if (backups.isEmpty()) {
      return new PruneReport(0, 0);
    }
    long nowMillis =
        Warehouse.chooseEarlierTime(repository.getStore(), context.scheduler()).toEpochMilli();
    long minId = findMinId(backups, nowMillis, keepDuration);
    LedgerKeys ledgerKeys = new LedgerKeys(context);
    var _ = ledgerKeys.updateKeys();
    long deletedCount = 0;
    try {
      checkIndexWritable();
    } catch (LockstepException _) {
      deletedCount += pruneRanges(minId, ledgerKeys, /* swapsIndex= */ false);
      checkIndexWritable();
    }
    deletedCount += pruneRanges(minId, ledgerKeys, /* swapsIndex= */ true);
    List<String> abandonedKeys = findAbandonedManifestKeys(ledgerKeys);
    removeBackups(minId)
        .getBackupsList()
        .forEach(backup -> abandonedKeys.remove(backup.getManifestKey()));
    deletedCount += deleteObjects(abandonedKeys);
    return new PruneReport(minId - backups.getFirst().getId(), deletedCount);
  }

  /**
   * Step 1 for the unlisted manifests whose ledgers lack a copy that has left the warehouse. The
   * pass without a swap could not tell them from those of paused backups, and would fail.
   */
  private List<String> findAbandonedManifestKeys(LedgerKeys ledgerKeys) {
    NodeReader reader = createReader();
    List<String> abandonedKeys = new ArrayList<>();
    for (String manifestKey : repository.listUnlistedManifestKeys(repository.readIndex())) {
      try {
        repository.readBackup(manifestKey).visitObjects(reader, null, _ -> {});
      } catch (ObjectNotFoundException e) {
        // The manifest may be newer than the last read of the ledger.
        var _ = ledgerKeys.updateKeys();
        if (e.getKey().startsWith(OBJECT_PREFIX) && !isInLedger(e.getKey(), ledgerKeys)) {
          abandonedKeys.add(manifestKey);
        }
      } catch (LockstepException e) {
        if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
          throw e;
        }
      }
    }
    return abandonedKeys;
  }

  private NodeReader createReader() {
    return new NodeFetcher(
        new ConcurrentRangeReader(repository.getObjects()::getRange, context.scheduler()));
  }

  /** Returns the number of deleted objects. */
  private int deleteObjects(List<String> keys) {
    return keys.size() - repository.getStore().deleteObjects(keys).size();
  }

  private void checkIndexWritable() {
    try {
      repository.updateIndex(UnaryOperator.identity());
    } catch (LockstepException e) {
      throw new LockstepException(
          e.getCode(),
          "the expired backups stay listed, and may lack objects, because %s refuses writes; if it is full, prune again once the store has counted the freed space, or raise its quota: %s"
              .formatted(repository.getStore().getLocation(), e.getMessage()),
          e);
    }
  }

  /** Returns the number of deleted objects. A failed delete is left to the next run. */
  private long pruneRanges(long minId, LedgerKeys ledgerKeys, boolean swapsIndex) {
    long deletedCount = 0;
    String lastKey = ATTACHMENT_PREFIX;
    int keyCount;
    do {
      String startAfter = lastKey;
      Iterator<String> keys = streamDeletableKeys(startAfter, minId).iterator();
      for (keyCount = 0; keyCount < keysPerRange && keys.hasNext(); keyCount++) {
        lastKey = keys.next();
      }
      if (keyCount > 0) {
        deletedCount +=
            pruneRange(
                Range.openClosed(startAfter, lastKey), keyCount, minId, ledgerKeys, swapsIndex);
      }
    } while (keyCount == keysPerRange);
    return deletedCount;
  }

  private long pruneRange(
      Range<String> range, int keyCount, long minId, LedgerKeys ledgerKeys, boolean swapsIndex) {
    NeededKeys neededKeys = new NeededKeys(repository, createReader(), range, keyCount, minId);
    BackupIndex index = repository.readIndex();
    neededKeys.addBackups(index);
    Iterator<List<String>> batches =
        Iterators.partition(
            streamDeletableKeys(range.lowerEndpoint(), minId)
                .takeWhile(range)
                .filter(key -> !neededKeys.mayContain(key) && !isInLedger(key, ledgerKeys))
                .iterator(),
            KEYS_PER_BATCH);
    long deletedCount = 0;
    while (batches.hasNext()) {
      List<String> batch = batches.next();
      // The listing may have objects that are newer than the last read of the ledger.
      var _ = ledgerKeys.updateKeys();
      if (swapsIndex) {
        neededKeys.addBackups(removeBackups(minId));
      } else {
        neededKeys.addUnlistedBackups(index);
      }
      List<String> keys =
          batch.stream()
              // Without the swap, a backup that builds on an expired one can still be added.
              .filter(key -> swapsIndex || key.startsWith(OBJECT_PREFIX))
              .filter(key -> !neededKeys.mayContain(key) && !isInLedger(key, ledgerKeys))
              .toList();
      deletedCount += deleteObjects(keys);
    }
    return deletedCount;
  }

  private BackupIndex removeBackups(long minId) {
    return repository.updateIndex(
        current ->
            current.toBuilder()
                .setMinId(Math.max(minId, current.getMinId()))
                .clearBackups()
                .addAllBackups(
                    current.getBackupsList().stream()
                        .filter(backup -> backup.getId() >= minId)
                        .toList())
                .build());
  }

  private Stream<String> streamDeletableKeys(String startAfter, long minId) {
    // A backup in progress may still use an attachment of a later base.
    String attachmentEndKey = BackupRepository.formatAttachmentKey(minId, "");
    return repository
        .getStore()
        .streamObjects("", startAfter)
        .filter(object -> !object.isDirectoryMarker())
        .map(ObjectSummary::key)
        .filter(key -> key.startsWith(OBJECT_PREFIX) || key.compareTo(attachmentEndKey) < 0);
  }

  private static boolean isInLedger(String key, LedgerKeys ledgerKeys) {
    return key.startsWith(OBJECT_PREFIX)
        && ledgerKeys.mayContain(key.substring(OBJECT_PREFIX.length()));
  }
}
