package dev.lockstep.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores block checksums for the imports of format version 1 in earlier versions, which compaction
 * never sees. It visits the tagged versions and the first of each retained range, and holds none of
 * them, so that they still expire. Not thread-safe. See
 * journal/bugs/old-import-changed-before-maintenance.md.
 */
public final class RetainedImportScanner {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedImportScanner.class);
  private static final Duration FIRST_INTERVAL = Duration.ofMinutes(1);
  private static final Duration LATER_INTERVAL = Duration.ofMinutes(15);
  private static final int MAX_CACHED_MANIFEST_COUNT = 20_000;

  private final MaintenanceContext context;
  private final Path scratchDirectory;
  private final Set<Long> finishedVersions = new HashSet<>();
  private final Cache<NodeRef, Boolean> finishedManifests =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_MANIFEST_COUNT).executor(Runnable::run).build();
  private boolean hasScanned;

  public RetainedImportScanner(MaintenanceContext context, Path scratchDirectory) {
    this.context = context;
    this.scratchDirectory = scratchDirectory;
  }

  /** Returns the time from the last call of {@link #scanVersions} to the next. */
  public Duration getInterval() {
    return hasScanned ? LATER_INTERVAL : FIRST_INTERVAL;
  }

  /** A version or a file that cannot be read is logged, and the next call retries it. */
  public void scanVersions() {
    Set<Long> versions = new TreeSet<>(context.retention().listTags().values());
    VersionSet retained = context.retention().readRetainedVersions();
    retained.ranges().asRanges().forEach(range -> versions.add(range.lowerEndpoint()));
    finishedVersions.retainAll(versions);
    versions.removeAll(finishedVersions);
    for (long version : versions) {
      try {
        if (context
            .snapshots()
            .readVersionIndex()
            .findSnapshot(version)
            .map(this::scanSnapshot)
            .orElse(true)) {
          finishedVersions.add(version);
        }
      } catch (RuntimeException e) {
        if (context.retention().readRetainedVersions().contains(version)) {
          LOG.warn("cannot list the imported files of version={}: {}", version, e.toString());
        }
      }
    }
    hasScanned = true;
  }

  /** Returns whether all files of {@code snapshot} now have checksums. */
  private boolean scanSnapshot(Snapshot snapshot) {
    boolean isFinished = true;
    for (Dataset dataset : snapshot.listDatasets()) {
      for (Table table : snapshot.listTables(dataset)) {
        isFinished &=
            finishedManifests.getIfPresent(table.getManifestRef()) != null || scanTable(table);
      }
    }
    return isFinished;
  }

  private boolean scanTable(Table table) {
    boolean isFinished = true;
    if (!table.getSchema().hasPrimaryKey()) {
      for (FileEntry file : ImportChecksums.listFiles(table, _ -> true, Integer.MAX_VALUE)) {
        try {
          ImportChecksums.storeChecksums(List.of(file), context.store(), scratchDirectory);
        } catch (RuntimeException e) {
          isFinished = false;
          LOG.warn(
              "cannot store the checksums of imported file {}: {}",
              FileWeights.getFile(file).location(),
              e.toString());
        }
      }
    }
    if (isFinished) {
      finishedManifests.put(table.getManifestRef(), true);
    }
    return isFinished;
  }
}
