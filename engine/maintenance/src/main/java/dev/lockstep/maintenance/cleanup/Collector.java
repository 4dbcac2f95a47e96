package dev.lockstep.maintenance.cleanup;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import dev.lockstep.commit.retention.DatasetVersions;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Feature;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.verification.PartialVersions;
import dev.lockstep.storage.DeleteFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Incremental cleanup, in an order that is safe however long it pauses between steps:
 *
 * <ol>
 *   <li>Read the retained versions. That set only shrinks.
 *   <li>Commit the removal of the other versions from the version index.
 *   <li>Commit the removal of their objects from the ledger, after which no restore can revive
 *       them.
 *   <li>Delete the objects. If that fails, they are orphans, which the orphan scan finds.
 * </ol>
 *
 * <p>Any error ends the pass.
 */
public final class Collector {
  public static final String EXPIRE_MESSAGE = "expire versions";
  public static final String RELEASE_MESSAGE = "release expired objects";

  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);

  /** One DeleteObjects request, and about a millisecond in the sequencer's serial section. */
  private static final int MAX_RECORDS_PER_COMMIT = 1_000;

  private static final int MAX_VERSIONS_PER_COMMIT = 4_000;
  private static final int MAX_CANDIDATES_PER_WALK = 100_000;

  private final MaintenanceContext context;
  private final MaintenanceMetrics metrics;

  /** The retained versions of the last pass that finished. */
  private volatile @Nullable VersionSet completed;

  private volatile @Nullable DatasetVersions completedReadable;

  public Collector(MaintenanceContext context, MaintenanceMetrics metrics) {
    this.context = context;
    this.metrics = metrics;
  }

  /** Deletes all current garbage. */
  public CleanupReport runStep() {
    return collectVersions().merge(collectDatasets());
  }

  private CleanupReport collectVersions() {
    VersionSet retained = context.retention().readRetainedVersions();
    RootPointer pointer = context.heads().readFromCatalog();
    metrics.ledgerObjectCount.set(context.openLedger(pointer).getSummary().objectCount());
    while (Head.read(context.nodes(), pointer).droppedTables() != null) {
      context.commitChange(
          new Change.ReleaseDroppedTables(), "release the files of dropped tables");
      pointer = context.heads().readFromCatalog();
    }
    // Later drops are after the watermark, so only a new retained set adds garbage.
    if (retained.equals(completed)) {
      return CleanupReport.EMPTY;
    }
    CleanupReport report = CleanupReport.EMPTY;
    List<ObjectRecord> garbage = listGarbagePage(retained, null);
    // Versions expire only along with objects. Each expiry commit supersedes one more version, so
    // a loop over versions would never end.
    while (!garbage.isEmpty()) {
      List<Range<Long>> versions = listExpiredVersions(retained);
      if (countVersions(versions) == MAX_VERSIONS_PER_COMMIT) {
        context.commitChange(new Change.Expire(versions, List.of()), EXPIRE_MESSAGE);
        continue;
      }
      if (!context.commitChange(new Change.Expire(versions, garbage), RELEASE_MESSAGE)) {
        return report;
      }
      report = report.merge(toReport(garbage));
      deleteObjects(garbage);
      garbage = listGarbagePage(retained, garbage.getLast());
    }
    completed = retained;
    return report;
  }

  /** Deletes the data objects that retained versions have only in expired datasets. */
  private CleanupReport collectDatasets() {
    if (!context
        .heads()
        .readFromCatalog()
        .requiredFeatures()
        .contains(Feature.RETENTION_BY_DATASET)) {
      requireFeatureIfUseful();
      return CleanupReport.EMPTY;
    }
    DatasetVersions readable = context.retention().readReadableVersions();
    if (readable.equals(completedReadable)) {
      return CleanupReport.EMPTY;
    }
    CleanupReport report = CleanupReport.EMPTY;
    for (List<ObjectRecord> candidates = listCandidates(readable, null);
        !candidates.isEmpty();
        candidates = listCandidates(readable, candidates.getLast())) {
      List<ObjectRecord> garbage = selectUnneeded(readable, candidates);
      if (!garbage.isEmpty()) {
        context.retention().backUpReadable(readable);
      }
      for (List<ObjectRecord> page : Lists.partition(garbage, MAX_RECORDS_PER_COMMIT)) {
        if (!context.commitChange(new Change.Expire(List.of(), page), RELEASE_MESSAGE)) {
          return report;
        }
        report = report.merge(toReport(page));
        deleteObjects(page);
      }
    }
    completedReadable = readable;
    return report;
  }

  private List<ObjectRecord> selectUnneeded(
      DatasetVersions readable, List<ObjectRecord> candidates) {
    Set<String> neededKeys =
        new PartialVersions(context, readable)
            .selectNeededKeys(Set.copyOf(Lists.transform(candidates, ObjectRecord::objectKey)));
    return candidates.stream().filter(object -> !neededKeys.contains(object.objectKey())).toList();
  }

  private void requireFeatureIfUseful() {
    if (context.retention().hasLimitedHolds()) {
      try {
        context.commitChange(
            new Change.Expire(List.of(), List.of(), /* isByDataset= */ true), EXPIRE_MESSAGE);
      } catch (LockstepException e) {
        if (e.getCode() != ErrorCode.INVALID_REQUEST) {
          throw e;
        }
        LOG.info("versions expire only as a whole: {}", e.getMessage());
      }
    }
  }

  /** A metadata pack is no candidate, because a partial version may need any of its nodes. */
  private List<ObjectRecord> listCandidates(
      DatasetVersions readable, @Nullable ObjectRecord previous) {
    VersionSet complete = readable.common();
    VersionSet retained = context.retention().readRetainedVersions();
    return context
        .openLedger(context.heads().readFromCatalog())
        .listDropped(
            previous,
            new PartialVersions(context, readable).getEndVersion(),
            object ->
                object.findPackId().isEmpty()
                    && retained.containsAnyBetween(object.firstVersion(), object.droppedVersion())
                    && !complete.containsAnyBetween(object.firstVersion(), object.droppedVersion()),
            MAX_CANDIDATES_PER_WALK);
  }

  /** Reports what {@link #runStep} would delete now. */
  public CleanupReport listGarbage() {
    VersionSet retained = context.retention().readRetainedVersions();
    CleanupReport report = CleanupReport.EMPTY;
    for (List<ObjectRecord> page = listGarbagePage(retained, null);
        !page.isEmpty();
        page = listGarbagePage(retained, page.getLast())) {
      report = report.merge(toReport(page));
    }
    DatasetVersions readable = context.retention().readReadableVersions();
    for (List<ObjectRecord> candidates = listCandidates(readable, null);
        !candidates.isEmpty();
        candidates = listCandidates(readable, candidates.getLast())) {
      report = report.merge(toReport(selectUnneeded(readable, candidates)));
    }
    return report;
  }

  /**
   * Returns up to {@link #MAX_VERSIONS_PER_COMMIT} versions that have expired but are still
   * indexed.
   */
  private List<Range<Long>> listExpiredVersions(VersionSet retained) {
    VersionIndex index =
        new VersionIndex(
            context.nodes(), Head.read(context.nodes(), context.heads().readFromCatalog()));
    List<Range<Long>> versions = new ArrayList<>();
    for (Range<Long> gap : retained.listGaps()) {
      long start = index.listSnapshots(gap.lowerEndpoint(), 1).getFirst().getVersion();
      long end =
          Math.min(gap.upperEndpoint(), start + MAX_VERSIONS_PER_COMMIT - countVersions(versions));
      if (start < end) {
        versions.add(Range.closedOpen(start, end));
      }
    }
    return versions;
  }

  private static long countVersions(List<Range<Long>> ranges) {
    return ranges.stream().mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint()).sum();
  }

  private List<ObjectRecord> listGarbagePage(VersionSet retained, @Nullable ObjectRecord previous) {
    return context
        .openLedger(context.heads().readFromCatalog())
        .listDropped(
            previous,
            retained.getLastRangeStart(),
            object -> !retained.containsAnyBetween(object.firstVersion(), object.droppedVersion()),
            MAX_RECORDS_PER_COMMIT);
  }

  private void deleteObjects(List<ObjectRecord> objects) {
    List<DeleteFailure> failures =
        context.store().deleteObjects(Lists.transform(objects, ObjectRecord::objectKey));
    metrics.deletedObjectCount.add(objects.size() - failures.size());
    if (!failures.isEmpty()) {
      LOG.warn(
          "{} objects were not deleted and are left to the orphan scan, such as {}",
          failures.size(),
          failures.getFirst());
    }
  }

  private static CleanupReport toReport(List<ObjectRecord> objects) {
    return new CleanupReport(
        objects.size(), 0, 0, Lists.transform(objects, ObjectRecord::objectKey));
  }
}
