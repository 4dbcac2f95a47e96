package dev.lockstep.maintenance.cleanup;

import com.google.common.collect.Iterators;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.intent.Intents;
import dev.lockstep.commit.retention.SettingsBackups;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.ledger.ObjectLedger;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.storage.MultipartUpload;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds objects that no commit references: late uploads, packs of fenced sequencers, and the files
 * of refused or discarded attempts. It also deletes the exports of expired versions. It uses no
 * object's age.
 *
 * <p>It reads in this order: the listing, the intents, the ledger. A listed object was covered by
 * an intent when it was written. If that intent is gone, the root swap that removed it has either
 * put the object in the ledger or made sure that it never will be.
 */
public final class OrphanScanner {
  /** Bounds memory to about 200 MB. Each chunk of the listing costs one walk of the ledger. */
  private static final int MAX_KEYS_PER_CHUNK = 1_000_000;

  private static final int EXPORT_KEYS_PER_CHUNK = 10_000;
  private static final int LEDGER_PAGE_SIZE = 10_000;

  private final MaintenanceContext context;
  private final MaintenanceMetrics metrics;

  public OrphanScanner(MaintenanceContext context, MaintenanceMetrics metrics) {
    this.context = context;
    this.metrics = metrics;
  }

  /**
   * Deletes the orphans or, with {@code dryRun}, only reports them. Any read error ends the scan.
   */
  public CleanupReport scan(boolean dryRun) {
    ObjectStore store = context.store();
    CleanupReport report =
        abortUploads(dryRun)
            .merge(deleteOrphans(SettingsBackups.listObsoleteKeys(store), dryRun))
            .merge(deleteExpiredExports(dryRun));
    Set<String> chunk = new LinkedHashSet<>();
    for (String prefix : List.of(StagingPrefix.ROOT, PackId.ROOT)) {
      for (ObjectPage page = store.listObjects(prefix, null);
          ;
          page = store.listObjects(prefix, page.objects().getLast().key())) {
        page.objects().forEach(object -> chunk.add(object.key()));
        if (chunk.size() >= MAX_KEYS_PER_CHUNK) {
          report = report.merge(deleteOrphans(findOrphans(chunk), dryRun));
          chunk.clear();
        }
        if (!page.truncated()) {
          break;
        }
      }
    }
    return report.merge(deleteOrphans(findOrphans(chunk), dryRun));
  }

  private List<String> findOrphans(Set<String> listedKeys) {
    Set<StagingPrefix> openPrefixes = readOpenPrefixes();
    RootPointer pointer = context.heads().readLatest();
    // The lease keeps this head's packs for the whole walk. The walk bypasses the cache, which it
    // would flush.
    try (SnapshotLease _ = context.snapshots().openConfirmed(pointer)) {
      ObjectLedger ledger =
          new ObjectLedger(
              new NodeFetcher(context.createRangeReader()),
              Head.read(context.nodes(), pointer).ledger());
      for (var page = ledger.listAfter(null, LEDGER_PAGE_SIZE);
          !page.isEmpty();
          page = ledger.listAfter(page.getLast(), LEDGER_PAGE_SIZE)) {
        page.forEach(object -> listedKeys.remove(object.objectKey()));
      }
    }
    return listedKeys.stream().filter(key -> isAbandoned(key, openPrefixes, pointer)).toList();
  }

  // A key of any other form was not written by Lockstep, and is left alone.
  private static boolean isAbandoned(
      String key, Set<StagingPrefix> openPrefixes, RootPointer pointer) {
    return StagingPrefix.findOwner(key).filter(owner -> !openPrefixes.contains(owner)).isPresent()
        || PackId.parse(key).filter(pack -> pack.sequence() <= pointer.getSequence()).isPresent();
  }

  private Set<StagingPrefix> readOpenPrefixes() {
    return Intents.listIntents(context.catalog()).stream()
        .map(Intent::stagingPrefix)
        .collect(Collectors.toSet());
  }

  private CleanupReport abortUploads(boolean dryRun) {
    List<MultipartUpload> uploads = context.store().listMultipartUploads(StagingPrefix.ROOT);
    Set<StagingPrefix> openPrefixes = readOpenPrefixes();
    return abortUploads(
        uploads.stream()
            .filter(
                upload ->
                    StagingPrefix.findOwner(upload.key())
                        .filter(owner -> !openPrefixes.contains(owner))
                        .isPresent())
            .toList(),
        dryRun);
  }

  private CleanupReport abortUploads(List<MultipartUpload> abandoned, boolean dryRun) {
    if (!dryRun) {
      abandoned.forEach(context.store()::abortMultipartUpload);
    }
    return new CleanupReport(0, 0, abandoned.size(), List.of());
  }

  // The order of these reads does not matter: the retained set includes all future versions, and
  // an expired version never returns.
  private CleanupReport deleteExpiredExports(boolean dryRun) {
    ObjectStore store = context.store();
    VersionSet retained = context.retention().readRetainedVersions();
    Predicate<String> isExpired =
        key ->
            ExportPrefix.findOwner(key)
                .filter(owner -> !retained.contains(owner.version()))
                .isPresent();
    CleanupReport report =
        abortUploads(
            store.listMultipartUploads(ExportPrefix.ROOT).stream()
                .filter(upload -> isExpired.test(upload.key()))
                .toList(),
            dryRun);
    Iterator<List<String>> chunks =
        Iterators.partition(
            store
                .streamObjects(ExportPrefix.ROOT)
                .map(ObjectSummary::key)
                .filter(isExpired)
                .iterator(),
            EXPORT_KEYS_PER_CHUNK);
    while (chunks.hasNext()) {
      report = report.merge(deleteOrphans(chunks.next(), dryRun));
    }
    return report;
  }

  private CleanupReport deleteOrphans(List<String> keys, boolean dryRun) {
    if (!dryRun && !keys.isEmpty()) {
      metrics.deletedOrphanCount.add(keys.size() - context.store().deleteObjects(keys).size());
    }
    return new CleanupReport(0, keys.size(), 0, keys);
  }
}
