package dev.lockstep.maintenance.cleanup;

import com.google.common.collect.Iterators;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.intent.Intents;
import dev.lockstep.commit.retention.SettingsBackups;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.commit.warehouse.CatalogFreshness;
import dev.lockstep.commit.warehouse.PackHistory;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.data.ImportCopy;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.storage.DeleteFailure;
import dev.lockstep.storage.MultipartUpload;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
  private static final Logger LOG = LoggerFactory.getLogger(OrphanScanner.class);

  /** Each chunk of the listing costs one read of the intents and of the ledger's newest records. */
  private static final int KEYS_PER_CHUNK = 100_000;

  private static final int EXPORT_KEYS_PER_CHUNK = 10_000;

  private record Pass(StoreListing listing, LedgerKeys ledgerKeys) {}

  private final MaintenanceContext context;
  private final MaintenanceMetrics metrics;
  private final int keysPerChunk;
  private final AtomicReference<@Nullable Pass> interruptedPass = new AtomicReference<>();

  public OrphanScanner(MaintenanceContext context, MaintenanceMetrics metrics) {
    this(context, metrics, KEYS_PER_CHUNK);
  }

  OrphanScanner(MaintenanceContext context, MaintenanceMetrics metrics, int keysPerChunk) {
    this.context = context;
    this.metrics = metrics;
    this.keysPerChunk = keysPerChunk;
  }

  /**
   * Deletes the orphans or, with {@code dryRun}, only reports them. If a step fails, the others run
   * before its error is thrown, and the next scan continues the listing where it stopped.
   */
  public CleanupReport scan(boolean dryRun) {
    List<Supplier<CleanupReport>> steps =
        List.of(
            () -> abortUploads(dryRun),
            () -> deleteOrphans(SettingsBackups.listObsoleteKeys(context.store()), dryRun),
            () -> deleteExpiredExports(dryRun),
            () -> deleteUnusedImportCopies(dryRun),
            () -> dryRun ? runPass(createPass(), /* dryRun= */ true) : resumePass());
    CleanupReport report = CleanupReport.EMPTY;
    RuntimeException failure = null;
    for (Supplier<CleanupReport> step : steps) {
      try {
        report = report.merge(step.get());
      } catch (RuntimeException e) {
        if (failure != null) {
          LOG.warn("a step of the orphan scan failed", failure);
        }
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return report;
  }

  /**
   * Deletes the orphans, once the catalog is known not to be an old copy. To one, the files of the
   * commits that it lacks would be orphans.
   */
  public void scanCurrentCatalog() {
    CatalogFreshness.checkCatalog(context.catalog(), context.store())
        .waitUntilCurrent(context.scheduler());
    var _ = scan(/* dryRun= */ false);
  }

  /** Returns whether an error stopped the last listing of the store before its end. */
  public boolean isInterrupted() {
    return interruptedPass.get() != null;
  }

  private Pass createPass() {
    return new Pass(
        new StoreListing(context.store(), context.scheduler()), new LedgerKeys(context));
  }

  private CleanupReport resumePass() {
    Pass pass = Objects.requireNonNullElseGet(interruptedPass.getAndSet(null), this::createPass);
    try {
      return runPass(pass, /* dryRun= */ false);
    } catch (RuntimeException e) {
      interruptedPass.set(pass);
      throw e;
    }
  }

  private CleanupReport runPass(Pass pass, boolean dryRun) {
    CleanupReport report = CleanupReport.EMPTY;
    for (List<String> keys = pass.listing.readChunk(keysPerChunk);
        !keys.isEmpty();
        keys = pass.listing.readChunk(keysPerChunk)) {
      Set<StagingPrefix> openPrefixes = readOpenPrefixes();
      RootPointer pointer = pass.ledgerKeys.updateKeys();
      List<String> orphans =
          keys.stream()
              .filter(
                  key ->
                      !pass.ledgerKeys.mayContain(key) && isAbandoned(key, openPrefixes, pointer))
              .sorted()
              .toList();
      if (!orphans.isEmpty() && PackHistory.isSuperseded(context.store(), pointer)) {
        throw new LockstepException(
            ErrorCode.DATA_CORRUPTED,
            "`lockstep catalog restore` has replaced this node's catalog; stop this cluster");
      }
      report = report.merge(deleteOrphans(orphans, dryRun));
      pass.listing.finishChunk();
    }
    return report;
  }

  // A key of any other form was not written by Lockstep, and is left alone.
  private boolean isAbandoned(String key, Set<StagingPrefix> openPrefixes, RootPointer pointer) {
    return StagingPrefix.findOwner(key).filter(owner -> !openPrefixes.contains(owner)).isPresent()
        || PackId.parse(key)
            .filter(
                pack ->
                    pack.sequence() <= pointer.getSequence()
                        && !PackHistory.isFence(context.store(), pack))
            .isPresent();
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
    CleanupReport report = CleanupReport.EMPTY;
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
    return report.merge(
        abortUploads(
            store.listMultipartUploads(ExportPrefix.ROOT).stream()
                .filter(upload -> isExpired.test(upload.key()))
                .toList(),
            dryRun));
  }

  private CleanupReport deleteUnusedImportCopies(boolean dryRun) {
    List<MultipartUpload> uploads = context.store().listMultipartUploads(ImportCopy.ROOT);
    Set<String> abandonedKeys =
        Set.copyOf(
            UnusedImportCopies.selectKeys(context, uploads.stream().map(MultipartUpload::key)));
    List<String> unusedKeys =
        UnusedImportCopies.selectKeys(
            context, context.store().streamObjects(ImportCopy.ROOT).map(ObjectSummary::key));
    return deleteOrphans(unusedKeys, dryRun)
        .merge(
            abortUploads(
                uploads.stream().filter(upload -> abandonedKeys.contains(upload.key())).toList(),
                dryRun));
  }

  private CleanupReport deleteOrphans(List<String> keys, boolean dryRun) {
    if (!dryRun && !keys.isEmpty()) {
      List<DeleteFailure> failures = context.store().deleteObjects(keys);
      metrics.deletedOrphanCount.add(keys.size() - failures.size());
      if (!failures.isEmpty()) {
        metrics.failureCount.increment();
        LOG.warn("{} orphans were not deleted, such as {}", failures.size(), failures.getFirst());
      }
    }
    return new CleanupReport(0, keys.size(), 0, keys);
  }
}
