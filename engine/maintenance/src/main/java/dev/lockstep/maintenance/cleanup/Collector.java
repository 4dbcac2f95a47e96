package dev.lockstep.maintenance.cleanup;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.ledger.SourceHold;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.storage.DeleteFailure;
import java.util.ArrayList;
import java.util.List;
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

  private final MaintenanceContext context;
  private final MaintenanceMetrics metrics;

  private record Pass(VersionSet retained, List<SourceHold> holds) {}

  /** The last pass that finished. */
  private volatile @Nullable Pass completed;

  public Collector(MaintenanceContext context, MaintenanceMetrics metrics) {
    this.context = context;
    this.metrics = metrics;
  }

  /** Deletes all current garbage. */
  public CleanupReport runStep() {
    VersionSet retained = context.retention().readRetainedVersions();
    RootPointer pointer = context.heads().readFromCatalog();
    metrics.ledgerObjectCount.set(context.openLedger(pointer).getSummary().objectCount());
    while (Head.read(context.nodes(), pointer).droppedTables() != null) {
      context.commitChange(
          new Change.ReleaseDroppedTables(), "release the files of dropped tables");
      pointer = context.heads().readFromCatalog();
    }
    new SharedEntryAdopter(context, metrics).adoptEntries();
    if (!expireHolds(retained)) {
      return CleanupReport.EMPTY;
    }
    // Later drops are after the watermark, so only a new retained set or a hold's end adds garbage.
    Pass pass = new Pass(retained, listHolds(context.heads().readFromCatalog()));
    if (pass.equals(completed)) {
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
    completed = pass;
    return report;
  }

  /** Expires the versions of the holds that none needs any more. Returns false after a refusal. */
  private boolean expireHolds(VersionSet retained) {
    while (listHolds(context.heads().readFromCatalog()).stream()
        .anyMatch(hold -> !retained.needsHold(hold))) {
      if (!context.commitChange(
          new Change.Expire(listExpiredVersions(retained), List.of()), EXPIRE_MESSAGE)) {
        return false;
      }
    }
    return true;
  }

  private List<SourceHold> listHolds(RootPointer pointer) {
    return Head.read(context.nodes(), pointer).listSourceHolds(context.nodes());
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
    RootPointer pointer = context.heads().readFromCatalog();
    return context
        .openLedger(pointer)
        .listDropped(
            previous,
            retained.getLastRangeStart(),
            retained.createObjectFilter(listHolds(pointer)).negate(),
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
