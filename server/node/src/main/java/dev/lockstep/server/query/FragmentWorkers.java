package dev.lockstep.server.query;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.DatasetShards;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.fragment.FragmentCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The query nodes and shards of one view, which every aggregation asks for. Thread-safe. */
final class FragmentWorkers {
  private final ClusterView view;
  private final Map<String, Member> membersByName;
  private final List<String> names;
  private final String ownAddress;
  private final Map<Map.Entry<String, Integer>, List<FragmentCluster.Shard>> shardsByKeyColumn =
      new ConcurrentHashMap<>();

  FragmentWorkers(ClusterView view, String ownName) {
    this.view = view;
    this.membersByName =
        view.getMembers().stream()
            .filter(member -> member.duties().contains(Duty.QUERY) && !view.isStandby(member))
            .collect(toMap(Member::name, member -> member));
    this.ownAddress =
        view.getMembers().stream()
            .filter(member -> member.name().equals(ownName))
            .map(Member::rpcAddress)
            .findAny()
            .orElse("");
    this.names = List.copyOf(membersByName.keySet());
  }

  @SuppressWarnings("ReferenceEquality") // A view is immutable, and large.
  boolean isOf(ClusterView other) {
    return view == other;
  }

  /** Returns an empty text while this node is not in the view. */
  String getOwnAddress() {
    return ownAddress;
  }

  List<String> listNames() {
    return names;
  }

  /** Returns whether the node is much slower than its peers, and so would end every statement. */
  boolean isImpaired(String name) {
    return view.isInImpairedMinority(requireNonNull(membersByName.get(name)));
  }

  String getAddress(String name) {
    return requireNonNull(membersByName.get(name)).rpcAddress();
  }

  List<FragmentCluster.Shard> listShards(Table table) {
    String dataset = table.getName().dataset();
    DatasetShards shards = view.findShards(dataset).orElse(null);
    Column key = shards == null ? null : shards.key().findColumn(table.getSchema()).orElse(null);
    return shards == null || key == null
        ? List.of()
        : shardsByKeyColumn.computeIfAbsent(
            Map.entry(dataset, key.id()), _ -> createShards(shards, key));
  }

  private List<FragmentCluster.Shard> createShards(DatasetShards shards, Column key) {
    return shards.shards().stream()
        .map(
            shard ->
                new FragmentCluster.Shard(
                    shard.range().toFilter(key.id()),
                    shard.owners().stream()
                        .map(Member::name)
                        .filter(membersByName::containsKey)
                        .toList()))
        .toList();
  }
}
