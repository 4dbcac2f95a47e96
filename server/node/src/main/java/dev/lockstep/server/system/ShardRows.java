package dev.lockstep.server.system;

import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.DatasetShards;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Shard;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.live.LiveTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of {@link LiveTable#SHARDS}: one for each owner of each key range. */
final class ShardRows {
  private ShardRows() {}

  static List<List<@Nullable Object>> listRows(
      ClusterView view, Map<String, Double> coresByDataset, List<String> datasets) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (String dataset : datasets) {
      String name = Identifiers.normalize(dataset);
      double cores = NodeRows.round(coresByDataset.getOrDefault(name, 0.0));
      DatasetShards layout = view.findShards(name).orElse(null);
      if (layout == null || layout.shards().isEmpty()) {
        for (Member owner : view.getOwners(name)) {
          String state = view.isStandby(owner) ? "loading" : "serving";
          rows.add(Arrays.asList(dataset, null, null, null, owner.name(), state, cores));
        }
      }
      if (layout != null) {
        layout.shards().forEach(shard -> addShard(rows, dataset, layout, shard, "serving", cores));
        layout.nextShards().stream()
            .filter(shard -> !layout.shards().contains(shard))
            .forEach(shard -> addShard(rows, dataset, layout, shard, "loading", cores));
      }
    }
    return rows;
  }

  private static void addShard(
      List<List<@Nullable Object>> rows,
      String dataset,
      DatasetShards layout,
      Shard shard,
      String state,
      double cores) {
    for (Member owner : shard.owners()) {
      rows.add(
          Arrays.asList(
              dataset,
              layout.key().columnName(),
              formatBound(layout, shard.range().lower()),
              formatBound(layout, shard.range().upper()),
              owner.name(),
              state,
              cores));
    }
  }

  private static @Nullable String formatBound(DatasetShards layout, @Nullable Value bound) {
    return bound == null ? null : layout.key().formatValue(bound);
  }
}
