package dev.lockstep.cluster.membership;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.cluster.proto.MemberMessage;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.FormatVersion;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * The coordinator's job: condenses the member entries and the load reports into the view.
 *
 * <p>Only the coordinator lists members, and it publishes less often as the cluster grows. So even
 * under constant churn, requests and bytes per second grow linearly with the node count. Two
 * coordinators at once are harmless, because any view is correct. Not thread-safe.
 */
final class ViewPublisher implements AutoCloseable {
  private static final Duration PUBLISH_INTERVAL_PER_MEMBER = Duration.ofMillis(2);
  private static final Duration REBALANCE_INTERVAL = Duration.ofSeconds(2);

  /** Applies once a dataset's commits would occupy a small node, where its queries then pile up. */
  private static final Duration EARLY_REBALANCE_INTERVAL = Duration.ofMillis(500);

  /**
   * A new owner's first queries are slow, so its load would otherwise ask for still more owners.
   */
  static final double GROWTH_FACTOR = 2;

  /** Lets new owners fill their caches before a dataset gets more. */
  private static final Duration GROWTH_INTERVAL = Duration.ofSeconds(10);

  /** A new coordinator keeps the routes that it found until its load estimate has converged. */
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(10);

  /** Leaves room for the path and the framing of the transaction. */
  private static final int MAX_VIEW_BYTES = Catalog.MAX_TRANSACTION_BYTES - 1024;

  private final Catalog catalog;
  private final String address;
  private final LoadEstimator loads;
  private final CompactorPlanner compactors;
  private final ShardPlanner shards;
  private final MonotonicClock clock;
  private final AtomicBoolean haveMembersChanged = new AtomicBoolean(true);
  private final Catalog.Subscription subscription;
  private final long startNanos;

  private List<Member> members = List.of();
  private Set<Member> standbyMembers = Set.of();
  private Set<Member> impairedMembers = Set.of();
  private Map<Member, Long> shardBytesByMember = Map.of();
  private Set<String> oftenWrittenDatasets = Set.of();
  private long lastPublishNanos;
  private long lastGrowthNanos;

  ViewPublisher(
      Catalog catalog,
      String address,
      LoadEstimator loads,
      CompactorPlanner compactors,
      ShardPlanner shards,
      MonotonicClock clock) {
    this.shards = shards;
    this.catalog = catalog;
    this.address = address;
    this.loads = loads;
    this.compactors = compactors;
    this.clock = clock;
    this.subscription =
        catalog.watch(Membership.MEMBERS_DIRECTORY, () -> haveMembersChanged.set(true));
    this.startNanos = clock.getNanos();
    this.lastPublishNanos = startNanos;
    this.lastGrowthNanos = startNanos;
  }

  /** Publishes a new view if one is due and differs from the current one. */
  void publishIfDue() {
    Duration interval =
        haveMembersChanged.get()
            ? PUBLISH_INTERVAL_PER_MEMBER.multipliedBy(members.size())
            : getRebalanceInterval();
    if (!clock.hasElapsed(lastPublishNanos, interval)) {
      return;
    }
    publishView();
  }

  /** Publishes a view of the members that are registered now. */
  void publishMembers() {
    haveMembersChanged.set(true);
    publishView();
  }

  private void publishView() {
    lastPublishNanos = clock.getNanos();
    oftenWrittenDatasets = listOftenWrittenDatasets();
    if (haveMembersChanged.getAndSet(false)) {
      try {
        List<MemberMessage> messages = listUsableMembers(catalog);
        members = messages.stream().map(Member::fromMessage).toList();
        standbyMembers =
            RoutePlanner.admitStandbyMembers(
                members, ClusterView.parseMembers(messages, MemberMessage::getStandby));
        impairedMembers = ClusterView.parseMembers(messages, MemberMessage::getImpaired);
        shardBytesByMember =
            messages.stream()
                .filter(message -> message.getShardBytes() > 0)
                .collect(Collectors.toMap(Member::fromMessage, MemberMessage::getShardBytes));
      } catch (RuntimeException e) {
        haveMembersChanged.set(true);
        throw e;
      }
    }
    Optional<Entry> entry = catalog.readStale(Membership.VIEW_PATH);
    ClusterView previous = entry.map(e -> ClusterView.parse(e.value())).orElse(ClusterView.EMPTY);
    Map<String, Integer> compactorCounts =
        compactors.planCounts(members, previous.getCompactorCounts());
    if (!clock.hasElapsed(startNanos, WARM_UP_DURATION)) {
      compactorCounts = previous.getCompactorCounts();
      previous.getJoins().forEach(loads::addJoin);
    }
    ShardPlanner.Plan shardPlan =
        shards.planShards(
            Maps.filterKeys(
                shardBytesByMember,
                member -> member.duties().contains(Duty.QUERY) && !standbyMembers.contains(member)),
            loads.getLoads(),
            previous,
            clock.hasElapsed(startNanos, WARM_UP_DURATION));
    Map<String, List<Member>> shardedRoutes =
        Maps.filterValues(
            Maps.transformValues(shardPlan.layout().datasets(), DatasetShards::listHolders),
            holders -> !holders.isEmpty());
    Map<String, List<Member>> routes =
        new HashMap<>(planRoutes(previous, shardedRoutes.keySet(), shardPlan.memberLoads()));
    routes.putAll(shardedRoutes);
    ByteString value = encodeView(routes, loads.getJoins(), compactorCounts, shardPlan.layout());
    // A rejected or lost write is repaired by the next rebalance.
    if (entry.isEmpty()) {
      catalog.transact(new Operation.Create(Membership.VIEW_PATH, value));
    } else if (!entry.get().value().equals(value)) {
      catalog.transact(new Operation.Update(Membership.VIEW_PATH, entry.get().revision(), value));
    }
  }

  @Override
  public void close() {
    subscription.close();
  }

  private Duration getRebalanceInterval() {
    return oftenWrittenDatasets.containsAll(listOftenWrittenDatasets())
        ? REBALANCE_INTERVAL
        : EARLY_REBALANCE_INTERVAL;
  }

  private Set<String> listOftenWrittenDatasets() {
    return Set.copyOf(
        Maps.filterValues(
                compactors.getWriteLoads(), load -> load > RoutePlanner.MAX_WRITE_UTILIZATION)
            .keySet());
  }

  /** Joins and routes only save time, so they give way to the members: the least used first. */
  private ByteString encodeView(
      Map<String, List<Member>> routes,
      List<DatasetJoin> joins,
      Map<String, Integer> compactorCounts,
      ShardLayout shardLayout) {
    ByteString value =
        new ClusterView(
                members,
                standbyMembers,
                impairedMembers,
                routes,
                joins,
                compactorCounts,
                shardLayout,
                address)
            .toBytes();
    if (value.size() <= MAX_VIEW_BYTES) {
      return value;
    }
    if (routes.isEmpty() && joins.isEmpty()) {
      return shardLayout.equals(ShardLayout.NONE)
          ? value
          : encodeView(routes, joins, compactorCounts, ShardLayout.NONE);
    }
    Map<String, Double> currentLoads = loads.getLoads();
    Map<String, List<Member>> busiestRoutes =
        routes.entrySet().stream()
            .sorted(
                Comparator.comparingDouble(
                    route -> -currentLoads.getOrDefault(route.getKey(), 0.0)))
            .limit(routes.size() / 2)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    return joins.isEmpty()
        ? encodeView(busiestRoutes, joins, compactorCounts, shardLayout)
        : encodeView(routes, joins.subList(0, joins.size() / 2), compactorCounts, shardLayout);
  }

  private Map<String, List<Member>> planRoutes(
      ClusterView previous, Set<String> shardedDatasets, Map<Member, Double> shardLoads) {
    Map<String, Double> currentLoads =
        Maps.filterKeys(loads.getLoads(), dataset -> !shardedDatasets.contains(dataset));
    if (clock.hasElapsed(startNanos, WARM_UP_DURATION)) {
      boolean allowsGrowth = clock.hasElapsed(lastGrowthNanos, GROWTH_INTERVAL);
      if (allowsGrowth) {
        lastGrowthNanos = clock.getNanos();
      }
      return RoutePlanner.planRoutes(
          members,
          standbyMembers,
          new RoutePlanner.Loads(
              currentLoads, loads.getRefusedLoads(), compactors.getWriteLoads(), shardLoads),
          previous,
          allowsGrowth ? GROWTH_FACTOR : 1);
    }
    Set<Member> liveMembers = Set.copyOf(members);
    Map<String, List<Member>> routes = new HashMap<>(previous.getRoutes());
    routes.replaceAll((_, owners) -> owners.stream().filter(liveMembers::contains).toList());
    routes.values().removeIf(List::isEmpty);
    return routes;
  }

  /** Omits a node of an earlier format that has outlived the conversion. */
  static List<MemberMessage> listUsableMembers(Catalog catalog) {
    return listMembers(catalog).stream()
        .filter(message -> message.getFormatVersion() >= FormatVersion.CURRENT)
        .toList();
  }

  static List<MemberMessage> listMembers(Catalog catalog) {
    return catalog.listEntriesStale(Membership.MEMBERS_DIRECTORY).stream()
        .map(ViewPublisher::parseMember)
        .toList();
  }

  static MemberMessage parseMember(Entry entry) {
    try {
      return MemberMessage.parseFrom(entry.value());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("malformed member entry: path=" + entry.path(), e);
    }
  }
}
