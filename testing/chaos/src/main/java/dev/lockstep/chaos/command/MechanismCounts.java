package dev.lockstep.chaos.command;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.lockstep.chaos.history.Event.Audit;
import java.io.IOException;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;

/**
 * Counts how often the mechanisms ran that only some loads reach. The totals are lower bounds,
 * because a restart resets a node's counters.
 */
final class MechanismCounts {
  private static final List<String> COUNTER_NAMES =
      List.of(
          "batch_reads",
          "tail_scans",
          "deletion_vectors",
          "hashed_reads",
          "resident_scans",
          "resident_view_scans",
          "fragments",
          "shard_scans",
          "shard_loads",
          "shard_fragments");

  private static final List<String> TIER_COUNTER_NAMES =
      List.of("tier_merges", "outlier_files", "page_selections");

  private final ClusterAdmin admin;
  private final Table<URI, String, Long> lastValues = HashBasedTable.create();
  private final Map<String, Long> totals = new LinkedHashMap<>();

  MechanismCounts(ClusterAdmin admin, boolean loadsHistory) {
    this.admin = admin;
    COUNTER_NAMES.forEach(name -> totals.put(name, 0L));
    if (loadsHistory) {
      TIER_COUNTER_NAMES.forEach(name -> totals.put(name, 0L));
    }
  }

  void readNodes() throws InterruptedException {
    for (URI node : admin.listNodeUrls()) {
      try {
        String metrics = admin.readMetrics(node);
        for (String name : List.copyOf(totals.keySet())) {
          long value = ClusterAdmin.parseMetric(metrics, "lockstep_" + name + "_total");
          long lastValue = Objects.requireNonNullElse(lastValues.put(node, name, value), 0L);
          totals.merge(name, value >= lastValue ? value - lastValue : value, Long::sum);
        }
      } catch (IOException | NoSuchElementException _) {
        // The node is down, or refuses requests. A later call reads it.
      }
    }
  }

  /** Passes if every mechanism has run. */
  Audit createAudit() {
    return new Audit(Audit.MECHANISMS, !totals.containsValue(0L), totals.toString());
  }
}
