package dev.lockstep.query.fragment;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.lockstep.executor.operator.fragment.FragmentRunner;
import dev.lockstep.executor.operator.group.UsedRollup;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.bind.AuthorizedTable;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.service.FragmentScans;
import dev.lockstep.scan.table.SliceSelection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Decides whether a scan is divided by the key ranges of shards, by its files, or not at all. */
public final class FragmentPlanner {
  /** A scan is recent if at most one in this many of its rows is history. */
  private static final int ROWS_PER_HISTORY_ROW = 4;

  /** Several slices for each fragment let the owners have nearly equal rows. */
  private static final int SLICES_PER_FRAGMENT = 2;

  private final FragmentCluster cluster;
  private final FragmentScans scans;
  private final ScanContext context;
  private final long rowsPerFragment;

  public FragmentPlanner(
      FragmentCluster cluster, FragmentScans scans, ScanContext context, long rowsPerFragment) {
    this.cluster = cluster;
    this.scans = scans;
    this.context = context;
    this.rowsPerFragment = rowsPerFragment;
  }

  /** Returns fragments that have each row exactly once, or none if this node should read all. */
  public List<Assignment> assignRows(AuthorizedTable source, FragmentRunner.DividedScan scan) {
    ScanRequest request = source.restrictRequest(scan.request());
    // The bounds of shards follow the rows of all tenants.
    List<FragmentCluster.Shard> shards =
        source.isRestricted() ? List.of() : cluster.listShards(source.table());
    SliceSelection files = scans.selectFiles(context, request);
    List<FragmentCluster.Shard> selected = selectShards(shards, request.filter());
    if (selected.size() > 1 && prefersShards(selected, files, scan)) {
      return assignShards(
          source.table(),
          selected,
          /* areLarge= */ files.countRows() > selected.size() * rowsPerFragment);
    }
    if (files.countRows() < 2 * rowsPerFragment) {
      return List.of();
    }
    // For a tenant, only the row groups without any hidden row count.
    Set<Integer> keyColumnIds = new HashSet<>(scans.findKeyColumnIds(source.table()));
    keyColumnIds.addAll(source.getPolicyColumnIds());
    UsedRollup view = scan.view();
    return new FileOwners(cluster, rowsPerFragment, /* hasRecentFiles= */ shards.isEmpty())
        .assignSlices(
            source.table().getId(),
            files.listSlices(
                keyColumnIds,
                Math.ceilDiv(rowsPerFragment, SLICES_PER_FRAGMENT),
                view == null ? OptionalLong.empty() : OptionalLong.of(view.rollupId())),
            scan.repeatedRowCount(),
            /* reusesResults= */ view == null);
  }

  /** Returns those of {@code shards} that may have rows of {@code filter}. */
  public static List<FragmentCluster.Shard> selectShards(
      List<FragmentCluster.Shard> shards, Filter filter) {
    Filter keys =
        shards.isEmpty() ? filter : filter.restrictTo(shards.getFirst().rows().getColumnIds());
    return shards.stream().filter(shard -> shard.rows().mayOverlap(keys)).toList();
  }

  /**
   * Shards have the recent rows in memory, and have cached their keys' groups of each view. Long
   * scans of history would take their cores from the dashboards, and fewer nodes would share them.
   */
  private boolean prefersShards(
      List<FragmentCluster.Shard> shards, SliceSelection files, FragmentRunner.DividedScan scan) {
    long rowCount = files.countRows();
    UsedRollup view = scan.view();
    boolean isSuitable =
        view != null
            ? view.groupedColumnIds().containsAll(shards.getFirst().rows().getColumnIds())
            : rowCount <= shards.size() * rowsPerFragment
                || files.countHistoryRows() <= rowCount / ROWS_PER_HISTORY_ROW;
    return isSuitable
        && rowCount > 0
        && scan.repeatedRowCount().getAsLong()
            <= Math.max(rowsPerFragment, rowCount / shards.size());
  }

  private List<Assignment> assignShards(
      Table table, List<FragmentCluster.Shard> shards, boolean areLarge) {
    String self = cluster.getOwnName();
    Multiset<String> owners = HashMultiset.create();
    List<Assignment> assignments = new ArrayList<>();
    for (FragmentCluster.Shard shard : shards) {
      List<String> nodes = new ArrayList<>(shard.nodes());
      nodes.removeIf(node -> !node.equals(self) && !cluster.isResponsive(node));
      // A node computes its fragments one after the other, and this one needs no call.
      Collections.shuffle(nodes);
      nodes.sort(
          Comparator.<String>comparingInt(owners::count).thenComparing(node -> !node.equals(self)));
      owners.add(Iterables.get(nodes, 0, self));
      assignments.add(
          new Assignment(
              Iterables.get(nodes, 0, self),
              Iterables.get(nodes, 1, self),
              new FragmentRows.Keys(RowPredicate.of(shard.rows(), table.getSchema())),
              areLarge && !nodes.contains(self)));
    }
    return assignments;
  }
}
