package dev.lockstep.scan.table;

import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides for each file of a scan whether its partial aggregates can stand for its live rows. They
 * can if no later entry may remove one of its rows, except for predicates that remove whole groups.
 * Another predicate on a grouped column costs only the groups that it may touch, whose rows are
 * read.
 */
final class RollupCoverage {
  /** Entries like those of the covered files, but with the partial aggregates as their rows. */
  final List<ScanEntry> partials = new ArrayList<>();

  /** The predicates that apply to {@link #partials}. */
  final Set<ScanEntry> groupDeletes = new LinkedHashSet<>();

  final List<ScanEntry> rawFiles = new ArrayList<>();

  /** Those of {@link #rawFiles} that {@link CachedPartials} could cover. */
  final List<ScanEntry> cacheableFiles = new ArrayList<>();

  /** By entry id, the groups for which a file among {@link #partials} is also a raw file. */
  final Map<Long, CompiledFilter> touchedGroups = new HashMap<>();

  /** The same deletes overlap most files. */
  private final Map<List<ScanEntry>, Optional<CompiledFilter>> filtersByDeletes = new HashMap<>();

  private final TableView view;
  private final RollupRequest rollup;
  private final DeletionVectors deletions;
  private final CompiledFilter filter;

  RollupCoverage(
      TableView view,
      IndexNode root,
      SliceFilter slices,
      DeletionVectors deletions,
      CompiledFilter filter,
      RollupRequest rollup) {
    this.view = view;
    this.rollup = rollup;
    this.deletions = deletions;
    this.filter = filter;
    view.visitEntries(
        root,
        filter::mayMatch,
        entry -> {
          if (slices.isDivided(entry)) {
            rawFiles.add(entry); // Partial aggregates stand for a whole file.
          } else if (!entry.getEntry().isDelete() && filter.mayMatch(entry)) {
            addFile(entry);
          }
        });
  }

  private void addFile(ScanEntry file) {
    if (!tryAddStoredPartial(file) && !(rollup.usesCachedPartials() && tryAddCachedPartial(file))) {
      rawFiles.add(file);
    }
  }

  private boolean tryAddStoredPartial(ScanEntry file) {
    ScanEntry groups = file.findPartial(rollup.rollupId());
    if (groups == null) {
      return false;
    }
    PartialAggregate partial = file.getFile().findPartial(rollup.rollupId()).orElseThrow();
    FileHandle shardGroups = view.getShardPartials().findGroups(groups.getFile(), rollup.filter());
    return tryAddGroups(
        file,
        shardGroups == null ? groups : file.replaceFile(shardGroups, partial.objectVersion()),
        Collections2.filter(listChanges(file), change -> !partial.hasApplied(change.getEntry())));
  }

  private boolean tryAddCachedPartial(ScanEntry file) {
    CacheSlot<Optional<FileHandle>> slot = CachedPartials.findSlot(file, rollup.rollupId());
    if (slot == null) {
      return false;
    }
    Collection<ScanEntry> changes = listChanges(file);
    Optional<FileHandle> groups = slot.get();
    if (groups == null && removesOnlyWholeGroups(changes)) {
      cacheableFiles.add(file);
    }
    // The slot is reachable only through the segments, which no scan may use any more.
    file.getHandle().touchSegments();
    return groups != null
        && groups.isPresent()
        && tryAddGroups(
            file, file.replaceFile(groups.get(), file.getEntry().objectVersion()), changes);
  }

  /**
   * Omits the changes to rows that the statement does not read, such as another tenant's. Those to
   * whole groups stay, because all statements share the memos of their effect.
   */
  private List<ScanEntry> listChanges(ScanEntry file) {
    List<ScanEntry> changes = deletions.listOverlappingChanges(file, file);
    changes.removeIf(
        change -> !removesWholeGroups(change) && !deletions.isRelevant(change, filter));
    return changes;
  }

  private boolean removesWholeGroups(ScanEntry change) {
    return PartialAggregate.removesWholeGroups(change.getEntry(), rollup.groupedColumnIds());
  }

  private boolean tryAddGroups(ScanEntry file, ScanEntry groups, Collection<ScanEntry> changes) {
    List<ScanEntry> otherChanges = new ArrayList<>(changes);
    otherChanges.removeIf(this::removesWholeGroups);
    if (!otherChanges.isEmpty()) {
      CompiledFilter touched =
          filtersByDeletes.computeIfAbsent(otherChanges, this::findTouchedGroups).orElse(null);
      if (touched == null || touched.mustMatch(file)) {
        return false;
      }
      touchedGroups.put(file.getEntry().id(), touched);
      rawFiles.add(file);
    }
    partials.add(groups);
    changes.stream().filter(this::removesWholeGroups).forEach(groupDeletes::add);
    return true;
  }

  private Optional<CompiledFilter> findTouchedGroups(List<ScanEntry> changes) {
    return PartialAggregate.findTouchedGroups(
            Lists.transform(changes, ScanEntry::getEntry),
            view.getSchema(),
            rollup.groupedColumnIds())
        .map(view::compileFilter);
  }

  private boolean removesOnlyWholeGroups(Collection<ScanEntry> changes) {
    return Iterables.all(changes, this::removesWholeGroups);
  }
}
