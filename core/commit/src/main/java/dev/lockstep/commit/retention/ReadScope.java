package dev.lockstep.commit.retention;

import com.google.common.collect.ImmutableSortedSet;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import java.util.Collection;
import java.util.Set;

/**
 * The datasets whose files a caller's reads, pins and leases keep.
 *
 * @param datasets normalized names; empty if {@code isAll}
 */
public record ReadScope(boolean isAll, Set<String> datasets) {
  public static final ReadScope ALL = new ReadScope(true, Set.of());

  /** Keeps only the metadata of a version. */
  public static final ReadScope NONE = new ReadScope(false, Set.of());

  public ReadScope {
    datasets = ImmutableSortedSet.copyOf(datasets.stream().map(Identifiers::normalize).iterator());
  }

  public static ReadScope of(Collection<String> datasets) {
    return new ReadScope(false, Set.copyOf(datasets));
  }

  /** Returns the datasets of this scope that exist in {@code snapshot}. */
  ReadScope restrictTo(Snapshot snapshot) {
    return of(
        snapshot.listDatasets().stream().map(Dataset::name).filter(this::containsDataset).toList());
  }

  boolean containsDataset(String name) {
    return isAll || datasets.contains(Identifiers.normalize(name));
  }
}
