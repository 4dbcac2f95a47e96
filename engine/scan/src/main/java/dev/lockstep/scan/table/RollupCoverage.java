package dev.lockstep.scan.table;

import com.google.common.collect.Iterables;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides for each file of a scan whether its partial aggregates can stand for its live rows. They
 * can if no later entry may remove one of its rows, except for predicates that remove whole groups.
 */
final class RollupCoverage {
  /** Entries like those of the covered files, but with the partial aggregates as their rows. */
  final List<ScanEntry> partials = new ArrayList<>();

  /** The predicates that apply to {@link #partials}. */
  final Set<ScanEntry> groupDeletes = new LinkedHashSet<>();

  final List<ScanEntry> rawFiles = new ArrayList<>();

  private final RollupRequest rollup;
  private final DeletionVectors deletions;

  RollupCoverage(
      TableView view, DeletionVectors deletions, CompiledFilter filter, RollupRequest rollup) {
    this.rollup = rollup;
    this.deletions = deletions;
    view.visitEntries(
        filter::mayMatch,
        entry -> {
          if (!entry.getEntry().isDelete() && filter.mayMatch(entry)) {
            addFile(entry);
          }
        });
  }

  private void addFile(ScanEntry file) {
    ScanEntry partial = file.findPartial(rollup.rollupId());
    List<ScanEntry> changes =
        partial == null ? List.of() : deletions.listOverlappingChanges(file, file);
    if (partial != null && Iterables.all(changes, this::removesWholeGroups)) {
      partials.add(partial);
      groupDeletes.addAll(changes);
    } else {
      rawFiles.add(file);
    }
  }

  private boolean removesWholeGroups(ScanEntry change) {
    return !change.hasFile()
        && change.getPredicate().hasExactFilter()
        && rollup.groupedColumnIds().containsAll(change.getPredicate().columnTypes().keySet());
  }
}
