package dev.lockstep.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.lockstep.cluster.proto.LoadReportMessage;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.shard.KeySample;
import dev.lockstep.format.shard.ShardKey;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Places 60 datasets with skewed writes and queries on 300 one-core nodes, in simulated time. */
class LargePlacementTest {
  private static final ShardKey KEY = new ShardKey("tenant", ShardKey.Kind.INTEGER);
  private static final long SHARD_BYTES = 768 << 20;
  private static final int DATASET_COUNT = 60;

  /** As in the workload telemetry: ten minutes of writes fill this many shards. */
  private static final double TOTAL_SHARD_COUNT = 40;

  /** Its 667 queries a second, at 10 ms each. */
  private static final double TOTAL_QUERY_LOAD = 6.67;

  private static final int ROUNDS_PER_RESIDENT_PERIOD = 300;

  private final Random random = new Random(1);
  private final List<Member> members =
      IntStream.range(0, 300)
          .mapToObj(
              index ->
                  new Member(
                      "node" + index,
                      "node" + index,
                      URI.create("http://node" + index),
                      Set.of(Duty.QUERY),
                      1,
                      "zone" + index % 3))
          .toList();
  private final Map<String, Double> sharesByDataset = new LinkedHashMap<>();
  private long nowNanos;
  private final ShardPlanner planner = new ShardPlanner(() -> nowNanos);
  private ClusterView view = ClusterView.EMPTY;

  LargePlacementTest() {
    double sum = IntStream.rangeClosed(1, DATASET_COUNT).mapToDouble(rank -> 1.0 / rank).sum();
    for (int rank = 1; rank <= DATASET_COUNT; rank++) {
      sharesByDataset.put("dataset" + rank, 1 / sum / rank);
    }
  }

  @Test
  void dividesBusyDatasetsAtOnceAndGivesNoNodeTwoShards() {
    runRounds(5);
    assertThat(view.findShards("dataset1").orElseThrow().shards()).hasSizeBetween(8, 10);

    runRounds(55);
    ClusterView settled = view;
    runRounds(30);

    assertThat(view.getShardsByDataset()).isEqualTo(settled.getShardsByDataset());
    Map<Member, Double> heldShardCounts = new HashMap<>();
    sharesByDataset.forEach(
        (dataset, share) -> {
          int shardCount = view.findShards(dataset).map(found -> found.shards().size()).orElse(1);
          for (Member owner : view.getActiveOwners(dataset)) {
            heldShardCounts.merge(owner, TOTAL_SHARD_COUNT * share / shardCount, Double::sum);
          }
        });
    assertThat(heldShardCounts).hasSizeGreaterThan(220);
    assertThat(Collections.max(heldShardCounts.values())).isLessThan(1.1);
    assertThat(heldShardCounts.values()).filteredOn(count -> count > 0.8).hasSizeLessThan(30);
    assertThat(view.getShardsByDataset().values().stream().flatMap(s -> s.listOwners().stream()))
        .doesNotHaveDuplicates();
  }

  private void runRounds(int roundCount) {
    Map<String, Double> queryLoads =
        Maps.transformValues(sharesByDataset, share -> share * TOTAL_QUERY_LOAD);
    for (int round = 0; round < roundCount; round++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      sharesByDataset.forEach(this::sendReports);
      nowNanos += Duration.ofSeconds(1).toNanos();
      ShardPlanner.Plan plan =
          planner.planShards(
              Maps.toMap(members, _ -> SHARD_BYTES), queryLoads, view, /* hasHistory= */ true);
      Map<String, List<Member>> shardedRoutes =
          Maps.filterValues(
              Maps.transformValues(plan.layout().datasets(), DatasetShards::listHolders),
              holders -> !holders.isEmpty());
      RoutePlanner.Loads loads =
          new RoutePlanner.Loads(
              Maps.filterKeys(queryLoads, dataset -> !shardedRoutes.containsKey(dataset)),
              Map.of(),
              Maps.transformValues(sharesByDataset, share -> share / 4),
              plan.memberLoads());
      Map<String, List<Member>> routes =
          new HashMap<>(RoutePlanner.planRoutes(members, Set.of(), loads, view, 2));
      routes.putAll(shardedRoutes);
      view =
          ClusterView.parse(
              new ClusterView(
                      members, Set.of(), Set.of(), routes, List.of(), Map.of(), plan.layout(), "")
                  .toBytes());
    }
  }

  private void sendReports(String dataset, double share) {
    ShardReporter ingest = new ShardReporter("ingest");
    int sampleCount = (int) (2_000 * share);
    double byteCount = TOTAL_SHARD_COUNT * share * SHARD_BYTES / ROUNDS_PER_RESIDENT_PERIOD;
    for (int index = 0; index < sampleCount; index++) {
      Value key = Value.ofLong(random.nextInt(10_000));
      ingest.recordSample(dataset, new KeySample(KEY, key, (long) byteCount / sampleCount));
      ingest.recordVote(dataset, KEY, "");
    }
    planner.addReport(LoadReportMessage.newBuilder().setShards(ingest.pollReport()).build());
    DatasetShards shards = view.getShardsByDataset().get(dataset);
    for (Member holder : shards == null ? List.<Member>of() : shards.listHolders()) {
      ShardReporter reporter = new ShardReporter(holder.name());
      if (shards.isLoading(holder)) {
        reporter.recordWarmShard(dataset, shards.generation());
      }
      List<Member> owners = shards.listOwners();
      double load = owners.contains(holder) ? TOTAL_QUERY_LOAD * share / owners.size() : 0;
      planner.addReport(
          LoadReportMessage.newBuilder()
              .setShards(reporter.pollReport())
              .putBusyMicrosByDataset(dataset, (long) (2e6 * load))
              .build());
    }
  }
}
