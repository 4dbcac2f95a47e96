package dev.lockstep.cluster.membership;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.cluster.membership.KeyStatistics.KeyDistribution;
import dev.lockstep.cluster.proto.KeySampleMessage;
import dev.lockstep.cluster.proto.KeyVoteMessage;
import dev.lockstep.cluster.proto.LoadReportMessage;
import dev.lockstep.cluster.proto.ShardReportMessage;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.shard.KeyRange;
import dev.lockstep.format.shard.KeySample;
import dev.lockstep.format.shard.ShardKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the datasets whose recent rows exceed a node's memory into ranges of their lookup key.
 * Written bytes decide the number of shards, and queries the owners of each. A change is first
 * published as the next shards, which take over once their owners have loaded them. See
 * journal/shards.md. Thread-safe.
 */
final class ShardPlanner {
  /** Every shard receives the metadata of all commits, and adds a file to each large one. */
  private static final int MAX_SHARD_COUNT = 32;

  private static final int MAX_DATASET_COUNT = 256;

  /** A shard is split once it has this multiple of the target size. */
  private static final double SPLIT_FACTOR = 1.3;

  /** New split points must reduce the largest shard at least to this fraction. */
  private static final double MIN_IMPROVEMENT = 0.85;

  private static final int MIN_SAMPLES_PER_SHARD = 48;

  /** An owner costs memory, so it is busier than the replica of a whole dataset. */
  private static final double TARGET_UTILIZATION = 0.3;

  /** While shards would leave most nodes idle, owners are as busy as those replicas. */
  private static final double SPARE_TARGET_UTILIZATION = 0.1;

  /** A full shard keeps a node with this many cores busy, so spare nodes get smaller shards. */
  private static final int MAX_SMALL_NODE_CORE_COUNT = 2;

  /** Further slices of each commit would fill the backlog of its table. */
  private static final int MAX_SPARE_SHARD_COUNT = 8;

  /** The cores that following the commits of a full shard takes. */
  private static final double FULL_SHARD_LOAD = 0.1;

  /** Below this many cores, no query would notice a cold shard. */
  private static final double IDLE_LOAD = 1e-3;

  private static final Duration MIN_CHANGE_INTERVAL = Duration.ofSeconds(20);
  private static final Duration MAX_WARM_UP_TIME = Duration.ofMinutes(2);

  /** Outlasts a pause of the writers, and the restart of a node. */
  private static final Duration MERGE_DELAY = Duration.ofMinutes(5);

  /** What the coordinator knows about one dataset. */
  private static final class State {
    final KeyStatistics keys = new KeyStatistics();
    final Map<String, Long> warmGenerationsByNode = new HashMap<>();
    long lastChangeNanos;

    /** When the dataset last needed about as many shards as it has. */
    long lastFitNanos;

    State(long nanos) {
      lastChangeNanos = nanos;
      lastFitNanos = nanos;
    }
  }

  /** {@code memberLoads} are the cores that shards reserve on their owners. */
  record Plan(ShardLayout layout, Map<Member, Double> memberLoads) {}

  private final MonotonicClock clock;
  private final Supplier<ShardOptions> options;
  private final LoadEstimator nodeLoads;
  private final Map<String, State> states = new HashMap<>();

  ShardPlanner(MonotonicClock clock) {
    this(clock, () -> ShardOptions.NONE);
  }

  ShardPlanner(MonotonicClock clock, Supplier<ShardOptions> options) {
    this.options = options;
    this.clock = clock;
    this.nodeLoads = new LoadEstimator(clock);
  }

  private State getState(String dataset) {
    return states.computeIfAbsent(dataset, _ -> new State(clock.getNanos()));
  }

  private static String getLoadName(String dataset, String nodeName) {
    return nodeName + "/" + dataset;
  }

  synchronized void addReport(LoadReportMessage load) {
    ShardReportMessage report = load.getShards();
    long nanos = clock.getNanos();
    for (KeySampleMessage sample : report.getSamplesList()) {
      getState(sample.getDataset())
          .keys
          .addSample(
              nanos,
              new KeySample(
                  sample.hasKey() ? DatasetShards.decodeKey(sample.getKey()) : null,
                  sample.hasKey() ? new Value(sample.getValue()) : null,
                  sample.getByteCount()));
    }
    for (KeyVoteMessage vote : report.getVotesList()) {
      ShardKey key = vote.hasKey() ? DatasetShards.decodeKey(vote.getKey()) : null;
      getState(vote.getDataset()).keys.addVote(nanos, key, vote.getClaim());
    }
    report
        .getWarmGenerationsByDatasetMap()
        .forEach(
            (dataset, generation) ->
                getState(dataset).warmGenerationsByNode.put(report.getNodeName(), generation));
    load.getBusyMicrosByDatasetMap()
        .forEach(
            (dataset, micros) ->
                nodeLoads.addBusyTime(
                    getLoadName(dataset, report.getNodeName()), Duration.ofNanos(micros * 1000)));
  }

  /**
   * Plans one round.
   *
   * @param shardBytesByMember the active query nodes, with the size of the shards that they take
   * @param queryLoads cores by dataset
   * @param hasHistory false while a new coordinator's estimates are too low to merge or drop by
   */
  synchronized Plan planShards(
      Map<Member, Long> shardBytesByMember,
      Map<String, Double> queryLoads,
      ClusterView previous,
      boolean hasHistory) {
    states
        .entrySet()
        .removeIf(
            entry ->
                !previous.getShardsByDataset().containsKey(entry.getKey())
                    && clock.hasElapsed(entry.getValue().keys.getLastReportNanos(), MERGE_DELAY));
    if (shardBytesByMember.isEmpty()) {
      return new Plan(ShardLayout.NONE, Map.of());
    }
    return new Round(shardBytesByMember, queryLoads, previous, hasHistory).planDatasets();
  }

  /** One call of {@link #planShards}. */
  private final class Round {
    private final Map<Member, Long> shardBytesByMember;
    private final Map<String, Double> queryLoads;
    private final Map<String, Double> loadsByName = nodeLoads.getLoads();
    private final ClusterView previous;
    private final boolean hasHistory;
    private final ShardPlacement placement;
    private final Map<String, Double> bytesByDataset = new HashMap<>();
    private final long nowNanos = clock.getNanos();
    private final long typicalBytes;
    private final double targetBytes;

    /** Below {@link #targetBytes} if there are spare nodes. */
    private final double spareTargetBytes;

    Round(
        Map<Member, Long> shardBytesByMember,
        Map<String, Double> queryLoads,
        ClusterView previous,
        boolean hasHistory) {
      this.shardBytesByMember = shardBytesByMember;
      this.queryLoads = queryLoads;
      this.previous = previous;
      this.hasHistory = hasHistory;
      this.placement = new ShardPlacement(shardBytesByMember);
      for (String dataset :
          List.copyOf(Sets.union(states.keySet(), previous.getShardsByDataset().keySet()))) {
        bytesByDataset.put(dataset, getState(dataset).keys.estimateAllBytes(nowNanos));
      }
      List<Long> sizes = shardBytesByMember.values().stream().sorted().toList();
      double totalBytes = bytesByDataset.values().stream().mapToDouble(Double::doubleValue).sum();
      this.typicalBytes = sizes.get(sizes.size() / 2);
      // Where memory is short, smaller shards would only put more of them on each node.
      this.targetBytes =
          Math.max(
              (double) typicalBytes,
              totalBytes / Math.max(placement.getMaxShardCount(), sizes.size()));
      boolean hasSmallNodes =
          Iterables.all(
              shardBytesByMember.keySet(),
              member -> member.coreCount() <= MAX_SMALL_NODE_CORE_COUNT);
      // Half of the nodes stay free for further owners, and for the datasets that are not divided.
      this.spareTargetBytes =
          hasSmallNodes && sizes.size() >= 4 * MAX_SPARE_SHARD_COUNT
              ? Math.clamp(
                  2 * totalBytes / placement.getMaxShardCount(), typicalBytes / 2.0, targetBytes)
              : targetBytes;
    }

    Plan planDatasets() {
      Map<String, DatasetShards> planned = new HashMap<>();
      previous
          .getShardsByDataset()
          .forEach(
              (dataset, shards) -> {
                planned.put(dataset, removeLostOwners(shards));
                addUsedBytes(dataset, planned.get(dataset), 1);
              });
      Maps.filterKeys(bytesByDataset, dataset -> previous.findShards(dataset).isEmpty())
          .forEach(
              (dataset, bytes) ->
                  placement.addWholeDataset(previous.getActiveOwners(dataset), bytes));
      bytesByDataset.keySet().stream()
          .sorted(Comparator.comparingDouble(this::getBytes).reversed())
          .forEachOrdered(
              dataset -> {
                DatasetShards old = planned.remove(dataset);
                if (old != null || planned.size() < MAX_DATASET_COUNT) {
                  addUsedBytes(dataset, old, -1);
                  planDataset(dataset, old).ifPresent(shards -> planned.put(dataset, shards));
                  addUsedBytes(dataset, planned.get(dataset), 1);
                }
              });
      Map<Member, Double> memberLoads = new HashMap<>();
      planned.forEach(
          (dataset, shards) ->
              shards
                  .listOwners()
                  .forEach(
                      owner -> memberLoads.merge(owner, getLoad(dataset, owner), Double::sum)));
      // Whole datasets then prefer the nodes with free memory.
      memberLoads.replaceAll(
          (member, load) -> load + FULL_SHARD_LOAD * placement.countShards(member));
      boolean mayDivide = placement.getMaxShardCount() > 1;
      return new Plan(new ShardLayout(mayDivide ? typicalBytes : 0, planned), memberLoads);
    }

    /** A dataset with a configured key is divided even if others take most of the memory. */
    private double getTargetBytes(String dataset) {
      double byteCount =
          Math.clamp(getBytes(dataset) / MAX_SPARE_SHARD_COUNT, spareTargetBytes, targetBytes);
      return options.get().findKeyName(dataset).isEmpty()
          ? byteCount
          : Math.min(byteCount, (double) typicalBytes);
    }

    private double getBytes(String dataset) {
      return bytesByDataset.getOrDefault(dataset, 0.0);
    }

    private double getLoad(String dataset, Member member) {
      return loadsByName.getOrDefault(getLoadName(dataset, member.name()), 0.0);
    }

    private void addUsedBytes(String dataset, @Nullable DatasetShards shards, int sign) {
      if (shards != null) {
        placement.addUsedBytes(
            shards.nextShards().isEmpty() ? shards.shards() : shards.nextShards(),
            sign * Math.max(1, getBytes(dataset)));
      }
    }

    private DatasetShards removeLostOwners(DatasetShards shards) {
      return shards.withShards(
          Lists.transform(shards.shards(), this::removeLostOwners),
          Lists.transform(shards.nextShards(), this::removeLostOwners));
    }

    private Shard removeLostOwners(Shard shard) {
      return new Shard(
          shard.range(), shard.owners().stream().filter(shardBytesByMember::containsKey).toList());
    }

    private Optional<DatasetShards> planDataset(String dataset, @Nullable DatasetShards old) {
      State state = getState(dataset);
      if (old != null && !old.nextShards().isEmpty()) {
        return Optional.of(promoteIfWarm(dataset, old));
      }
      ShardKey key = state.keys.chooseKey(old == null ? null : old.key()).orElse(null);
      if (old != null && old.shards().size() > 1) {
        List<KeyRange> ranges =
            old.key().equals(key) ? chooseRanges(dataset, old) : List.of(KeyRange.ALL);
        return Optional.of(changeShards(dataset, updateClaim(state, old), ranges));
      }
      if (key == null
          || getBytes(dataset) <= getTargetBytes(dataset)
          || placement.getMaxShardCount() == 1) {
        return Optional.empty();
      }
      Shard whole = removeLostOwners(new Shard(KeyRange.ALL, previous.getActiveOwners(dataset)));
      DatasetShards undivided =
          updateClaim(
              state, new DatasetShards(key, "", List.of(whole), List.of(), /* generation= */ 0));
      List<KeyRange> ranges = chooseRanges(dataset, undivided);
      return Optional.of(
          ranges.size() > 1
              ? changeShards(dataset, undivided, ranges)
              : undivided.withShards(List.of(), List.of()));
    }

    private DatasetShards updateClaim(State state, DatasetShards shards) {
      return new DatasetShards(
          shards.key(),
          state.keys.findClaim(shards.key()).orElse(shards.claim()),
          shards.shards(),
          shards.nextShards(),
          shards.generation());
    }

    private boolean isIdle(String dataset) {
      return hasHistory && queryLoads.getOrDefault(dataset, 0.0) < IDLE_LOAD;
    }

    private DatasetShards promoteIfWarm(String dataset, DatasetShards shards) {
      State state = getState(dataset);
      boolean isWarm =
          shards.listHolders().stream()
              .filter(shards::isLoading)
              .allMatch(
                  member ->
                      state.warmGenerationsByNode.getOrDefault(member.name(), 0L)
                          == shards.generation());
      if (!isWarm
          && !isIdle(dataset)
          && !clock.hasElapsed(state.lastChangeNanos, MAX_WARM_UP_TIME)) {
        return shards;
      }
      state.lastChangeNanos = nowNanos;
      state.warmGenerationsByNode.clear();
      return shards.withShards(shards.nextShards(), List.of());
    }

    private boolean mayChange(String dataset) {
      return isIdle(dataset)
          || clock.hasElapsed(getState(dataset).lastChangeNanos, MIN_CHANGE_INTERVAL);
    }

    private List<KeyRange> chooseRanges(String dataset, DatasetShards shards) {
      State state = getState(dataset);
      List<KeyRange> ranges = Lists.transform(shards.shards(), Shard::range);
      double neededCount =
          state.keys.estimateDividedBytes(nowNanos, shards.key()) / getTargetBytes(dataset);
      int maxCount = Math.min(MAX_SHARD_COUNT, placement.getMaxShardCount());
      int count = Math.clamp((long) Math.ceil(neededCount), 1, maxCount);
      if (ranges.size() <= Math.min(maxCount, Math.max(1, 2 * neededCount))) {
        state.lastFitNanos = nowNanos;
      }
      KeyDistribution keys = state.keys.computeDistribution(shards.key());
      boolean hasSamples = count == 1 || keys.keys().size() >= MIN_SAMPLES_PER_SHARD * count;
      if (!hasSamples || (ranges.size() > 1 && !mayChange(dataset))) {
        return ranges;
      }
      List<KeyRange> evenRanges = KeyRange.divideAt(keys.listSplitPoints(KeyRange.ALL, count));
      if (clock.hasElapsed(state.lastFitNanos, MERGE_DELAY)) {
        state.lastFitNanos = nowNanos;
        return evenRanges;
      }
      double targetShare = 1 / Math.min(neededCount, maxCount);
      double maxShare = keys.computeMaxShare(ranges);
      if (maxShare <= SPLIT_FACTOR * targetShare || ranges.size() > maxCount) {
        return ranges;
      }
      List<KeyRange> splitRanges = splitLargeRanges(ranges, keys, targetShare);
      // Other split points make every owner load anew, so they are the second choice.
      List<KeyRange> chosen = splitRanges.size() <= maxCount ? splitRanges : evenRanges;
      return keys.computeMaxShare(chosen) <= MIN_IMPROVEMENT * maxShare ? chosen : ranges;
    }

    private static List<KeyRange> splitLargeRanges(
        List<KeyRange> ranges, KeyDistribution keys, double targetShare) {
      List<Value> points = new ArrayList<>();
      for (KeyRange range : ranges) {
        double partCount = keys.computeShare(range) / targetShare;
        if (partCount > SPLIT_FACTOR) {
          points.addAll(keys.listSplitPoints(range, Math.max(2, (int) Math.round(partCount))));
        }
        Stream.ofNullable(range.upper()).forEach(points::add);
      }
      return KeyRange.divideAt(points);
    }

    private DatasetShards changeShards(String dataset, DatasetShards old, List<KeyRange> ranges) {
      List<ShardPlacement.Demand> demands =
          ranges.stream()
              .map(
                  range ->
                      new ShardPlacement.Demand(
                          range,
                          getBytes(dataset) / ranges.size(),
                          chooseOwnerCount(dataset, old, range, ranges.size())))
              .toList();
      List<Shard> shards = placement.placeShards(dataset, old, demands, mayChange(dataset));
      if (shards.equals(old.shards())) {
        return old;
      }
      getState(dataset).lastChangeNanos = nowNanos;
      // The clock differs on another coordinator, so no report of earlier shards matches.
      return promoteIfWarm(
          dataset, new DatasetShards(old.key(), old.claim(), old.shards(), shards, nowNanos | 1));
    }

    private int chooseOwnerCount(
        String dataset, DatasetShards old, KeyRange range, int rangeCount) {
      List<Member> owners =
          old.shards().stream()
              .filter(shard -> shard.range().equals(range))
              .flatMap(shard -> shard.owners().stream())
              .toList();
      double load =
          owners.isEmpty()
              ? queryLoads.getOrDefault(dataset, 0.0) / rangeCount
              : owners.stream().mapToDouble(owner -> getLoad(dataset, owner)).sum();
      double coreCount =
          (owners.isEmpty() ? shardBytesByMember.keySet() : owners)
              .stream().mapToInt(Member::coreCount).average().orElseThrow();
      double neededCount =
          load
              / coreCount
              / (spareTargetBytes < targetBytes ? SPARE_TARGET_UTILIZATION : TARGET_UTILIZATION);
      boolean keepsCount =
          !owners.isEmpty()
              && (!hasHistory
                  || !mayChange(dataset)
                  || (neededCount <= SPLIT_FACTOR * owners.size()
                      && 2 * neededCount > owners.size()));
      return Math.max(
          ShardPlacement.MIN_OWNER_COUNT,
          keepsCount ? owners.size() : (int) Math.ceil(neededCount));
    }
  }
}
