package dev.lockstep.cluster.membership;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.lockstep.cluster.proto.ClusterViewMessage;
import dev.lockstep.cluster.proto.MemberMessage;
import dev.lockstep.cluster.proto.RouteMessage;
import dev.lockstep.format.shard.ShardAssignment;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The members and the owners of each dataset. Immutable.
 *
 * <p>A view only decides where caches are warm: nodes with different views give the same answers.
 * Dataset names are compared without regard to ASCII case.
 */
public final class ClusterView {
  public static final ClusterView EMPTY = new ClusterView(List.of(), Map.of(), "");

  /** Each dataset has a second warm owner that survives the first. */
  private static final int MIN_OWNER_COUNT = 2;

  /**
   * From this size on, a dataset has a third owner. With a tenth of the nodes frozen, one dataset
   * in a hundred would otherwise have no warm one. See journal/frozen-replicas.md.
   */
  private static final int MIN_LARGE_CLUSTER_SIZE = 20;

  /** Every follower receives every commit, so this bounds the fan-out of the feed. */
  static final int MAX_FOLLOWER_COUNT = 32;

  /** The number of a dataset's substitutes, if the cluster has that many query nodes. */
  public static final int RANKING_LENGTH = 4;

  private static final int MAX_CACHED_RANKINGS = 10_000;

  private final List<Member> members;
  private final Set<Member> standbyMembers;
  private final Set<Member> impairedMembers;
  private final Set<Member> impairedMinority;
  private final Set<Member> maintainers;
  private final List<Member> queryMembers;
  private final SortedMap<String, List<Member>> routes;
  private final ImmutableListMultimap<String, DatasetJoin> joinsByJoinedDataset;
  private final String coordinatorAddress;
  private final LoadingCache<String, List<Member>> rankings;
  private final LoadingCache<String, List<Member>> maintainerRankings;
  private final Map<String, Integer> compactorCounts;
  private final List<Member> relays;
  private final ShardLayout shardLayout;
  private final Map<Map.Entry<String, Member>, ShardAssignment> assignments =
      new ConcurrentHashMap<>();

  /** Creates a view in which datasets without one of the {@code routes} use rendezvous hashing. */
  public ClusterView(
      List<Member> members, Map<String, List<Member>> routes, String coordinatorAddress) {
    this(members, Set.of(), routes, coordinatorAddress);
  }

  /** Creates a view in which {@code standbyMembers} follow only the datasets routed to them. */
  public ClusterView(
      List<Member> members,
      Set<Member> standbyMembers,
      Map<String, List<Member>> routes,
      String coordinatorAddress) {
    this(members, standbyMembers, routes, List.of(), Map.of(), coordinatorAddress);
  }

  ClusterView(
      List<Member> members,
      Set<Member> standbyMembers,
      Map<String, List<Member>> routes,
      List<DatasetJoin> joins,
      Map<String, Integer> compactorCounts,
      String coordinatorAddress) {
    this(
        members,
        standbyMembers,
        Set.of(),
        routes,
        joins,
        compactorCounts,
        ShardLayout.NONE,
        coordinatorAddress);
  }

  ClusterView(
      List<Member> members,
      Set<Member> standbyMembers,
      Set<Member> impairedMembers,
      Map<String, List<Member>> routes,
      List<DatasetJoin> joins,
      Map<String, Integer> compactorCounts,
      ShardLayout shardLayout,
      String coordinatorAddress) {
    this.shardLayout = shardLayout;
    this.impairedMembers = Set.copyOf(impairedMembers);
    this.impairedMinority = filterMinority(members, impairedMembers);
    this.compactorCounts = ImmutableSortedMap.copyOf(compactorCounts);
    this.joinsByJoinedDataset = Multimaps.index(joins, DatasetJoin::joinedDataset);
    this.members = List.copyOf(members);
    this.standbyMembers = Set.copyOf(standbyMembers);
    this.queryMembers = filterQueryMembers(members).stream().filter(not(this::isStandby)).toList();
    this.routes = Collections.unmodifiableSortedMap(new TreeMap<>(routes));
    this.coordinatorAddress = coordinatorAddress;
    List<Member> others =
        members.stream()
            .filter(member -> !member.rpcAddress().equals(coordinatorAddress))
            .filter(not(impairedMembers::contains))
            .toList();
    List<Member> nonQueryMembers =
        others.stream().filter(member -> !member.duties().contains(Duty.QUERY)).toList();
    this.relays = nonQueryMembers.isEmpty() ? others : nonQueryMembers;
    List<Member> allMaintainers = members.stream().filter(ClusterView::isMaintainer).toList();
    // If all are impaired, the fault is probably that of the store or the sequencer.
    this.maintainers =
        ImmutableSet.copyOf(
            impairedMembers.containsAll(allMaintainers)
                ? allMaintainers
                : allMaintainers.stream().filter(not(impairedMembers::contains)).toList());
    Rendezvous maintainerRendezvous = new Rendezvous(List.copyOf(maintainers));
    this.maintainerRankings =
        Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_RANKINGS)
            .build(
                key ->
                    maintainerRendezvous.rankMembers(
                        key, getCompactorCount(key) + RANKING_LENGTH - 1));
    Rendezvous rendezvous = new Rendezvous(queryMembers);
    this.rankings =
        Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_RANKINGS)
            .build(dataset -> rendezvous.rankMembers(dataset, RANKING_LENGTH));
  }

  public List<Member> getMembers() {
    return members;
  }

  /** Returns whether {@code member} is warming up, and receives only copies of queries. */
  public boolean isStandby(Member member) {
    return standbyMembers.contains(member);
  }

  /** Returns the duties of {@code member} whose nodes probe the store and the sequencer. */
  public static Set<Duty> listProbedDuties(Member member) {
    return Sets.intersection(member.duties(), Set.of(Duty.QUERY, Duty.MAINTENANCE));
  }

  /**
   * Returns whether {@code member} is impaired, and at least half of the nodes of a duty are not.
   */
  public boolean isInImpairedMinority(Member member) {
    return impairedMinority.contains(member);
  }

  private static Set<Member> filterMinority(List<Member> members, Set<Member> impairedMembers) {
    Set<Duty> duties =
        Arrays.stream(Duty.values())
            .filter(duty -> 2 * countMembers(impairedMembers, duty) <= countMembers(members, duty))
            .collect(Collectors.toSet());
    return impairedMembers.stream()
        .filter(
            member -> {
              Set<Duty> probedDuties = listProbedDuties(member);
              return !Collections.disjoint(
                  duties, probedDuties.isEmpty() ? member.duties() : probedDuties);
            })
        .collect(Collectors.toSet());
  }

  private static long countMembers(Collection<Member> candidates, Duty duty) {
    return candidates.stream().filter(member -> member.duties().contains(duty)).count();
  }

  /** Returns the owners of {@code dataset} that answer its queries. */
  public List<Member> getActiveOwners(String dataset) {
    return getOwners(dataset).stream().filter(not(this::isStandby)).toList();
  }

  /** Returns the owners of {@code dataset}, standby nodes included. */
  public List<Member> getOwners(String dataset) {
    List<Member> owners = routes.get(Ascii.toLowerCase(dataset));
    return owners != null
        ? owners
        : getSubstitutes(dataset).subList(0, getMinOwnerCount(queryMembers.size()));
  }

  /**
   * Returns a test for the lower-case datasets that {@code member} owns without a route, once it
   * has joined and no node is on standby.
   */
  public Predicate<String> createDefaultOwnerPredicate(Member member) {
    List<Member> futureMembers = new ArrayList<>(filterQueryMembers(members));
    futureMembers.removeIf(other -> other.name().equals(member.name()));
    futureMembers.add(member);
    Rendezvous rendezvous = new Rendezvous(futureMembers);
    return dataset ->
        rendezvous.rankMembers(dataset, getMinOwnerCount(futureMembers.size())).contains(member);
  }

  /**
   * Returns the nodes that receive the changes of {@code dataset}: its owners, its compactors, and
   * the owners of the datasets whose queries join it.
   */
  public Collection<Member> getFollowers(String dataset) {
    Set<Member> followers = new LinkedHashSet<>(getOwners(dataset));
    followers.addAll(listCompactors(dataset, _ -> true));
    for (DatasetJoin join : joinsByJoinedDataset.get(Ascii.toLowerCase(dataset))) {
      for (Member owner : getOwners(join.dataset())) {
        if (followers.size() >= MAX_FOLLOWER_COUNT) {
          return followers;
        }
        followers.add(owner);
      }
    }
    return followers;
  }

  /** Returns the shards of {@code dataset}, unless each of its owners holds all of it. */
  public Optional<DatasetShards> findShards(String dataset) {
    return Optional.ofNullable(shardLayout.datasets().get(Ascii.toLowerCase(dataset)))
        .filter(shards -> !shards.shards().isEmpty());
  }

  /** Returns the lower-case datasets that have a shard key, some of them still without shards. */
  public Map<String, DatasetShards> getShardsByDataset() {
    return shardLayout.datasets();
  }

  /** Returns the resident memory of a typical shard, or 0 if no dataset can be sharded. */
  public long getShardBytes() {
    return shardLayout.shardBytes();
  }

  /** Returns the keys that {@code member} holds of {@code dataset}, if that is sharded. */
  public Optional<ShardAssignment> findAssignment(String dataset, Member member) {
    return findShards(dataset)
        .map(
            shards ->
                assignments.computeIfAbsent(
                    Map.entry(Ascii.toLowerCase(dataset), member),
                    _ -> shards.createAssignment(member)));
  }

  /** Returns the nodes that can forward the sequencer's feed; if possible, no query nodes. */
  public List<Member> getRelays() {
    return relays;
  }

  /** Returns the nodes to try when no owner responds, in an order that all nodes agree on. */
  public List<Member> getSubstitutes(String dataset) {
    return rankings.get(Ascii.toLowerCase(dataset));
  }

  /**
   * Returns the nodes that divide the tables of {@code dataset} for compaction, among those that
   * pass {@code isAvailable}; if possible owners, which have its files.
   */
  public List<Member> listCompactors(String dataset, Predicate<Member> isAvailable) {
    String key = Ascii.toLowerCase(dataset);
    return rankMaintainers(getActiveOwners(dataset).stream(), key)
        .filter(isAvailable)
        .limit(getCompactorCount(key))
        .toList();
  }

  /** Returns a test for the names of the tables of {@code dataset} that {@code member} compacts. */
  public Predicate<String> createCompactorPredicate(
      Member member, String dataset, Predicate<Member> isAvailable) {
    List<Member> compactors = listCompactors(dataset, isAvailable);
    if (compactors.size() <= 1) {
      boolean isCompactor = compactors.contains(member);
      return _ -> isCompactor;
    }
    Rendezvous rendezvous = new Rendezvous(compactors);
    return table -> rendezvous.rankMembers(Ascii.toLowerCase(table), 1).contains(member);
  }

  /**
   * Returns a test for the tables of {@code dataset} that {@code member} compacts if their own
   * compactor makes no progress. Empty if there can be none.
   */
  public Optional<Predicate<String>> createSubstitutePredicate(
      Member member, String dataset, Predicate<Member> isAvailable) {
    String key = Ascii.toLowerCase(dataset);
    List<Member> candidates =
        rankMaintainers(getActiveOwners(dataset).stream(), key)
            .filter(isAvailable)
            .limit(getCompactorCount(key) + 1L)
            .toList();
    int index = candidates.reversed().indexOf(member);
    // The last candidate substitutes for all others, and needs a substitute if it has tables.
    boolean hasSpare = candidates.size() > getCompactorCount(key);
    if (candidates.size() < 2 || index < 0 || index > (hasSpare ? 0 : 1)) {
      return Optional.empty();
    }
    Predicate<String> isOfLast =
        createCompactorPredicate(candidates.getLast(), dataset, isAvailable);
    return Optional.of(index == 0 ? isOfLast.negate() : isOfLast);
  }

  private int getCompactorCount(String key) {
    return compactorCounts.getOrDefault(key, 1);
  }

  Map<String, Integer> getCompactorCounts() {
    return compactorCounts;
  }

  /** Returns the node that runs cleanup; if possible the sequencer, which has the metadata. */
  public Optional<Member> findCollector() {
    return rankMaintainers(
            members.stream().filter(member -> member.rpcAddress().equals(coordinatorAddress)), "")
        .findFirst();
  }

  private Stream<Member> rankMaintainers(Stream<Member> preferredMembers, String key) {
    return Stream.concat(
            preferredMembers.filter(maintainers::contains), maintainerRankings.get(key).stream())
        .distinct();
  }

  static boolean isMaintainer(Member member) {
    return member.duties().contains(Duty.MAINTENANCE);
  }

  /** Returns the recently queried datasets of which {@code member} is an owner. */
  public Set<String> listRoutedDatasets(Member member) {
    return Set.copyOf(Maps.filterValues(routes, owners -> owners.contains(member)).keySet());
  }

  /** Returns the owners of the recently queried datasets, each once for every dataset. */
  public List<Member> listRoutedMembers() {
    return routes.values().stream().flatMap(List::stream).toList();
  }

  /** Returns whether the cluster has answered queries recently. */
  public boolean hasRoutes() {
    return !routes.isEmpty();
  }

  Map<String, List<Member>> getRoutes() {
    return routes;
  }

  Collection<DatasetJoin> getJoins() {
    return joinsByJoinedDataset.values();
  }

  String getCoordinatorAddress() {
    return coordinatorAddress;
  }

  static List<Member> filterQueryMembers(List<Member> members) {
    return members.stream().filter(member -> member.duties().contains(Duty.QUERY)).toList();
  }

  static int getMinOwnerCount(int queryNodeCount) {
    return queryNodeCount >= MIN_LARGE_CLUSTER_SIZE
        ? MIN_OWNER_COUNT + 1
        : Math.min(queryNodeCount, MIN_OWNER_COUNT);
  }

  static Set<Member> parseMembers(List<MemberMessage> messages, Predicate<MemberMessage> filter) {
    return messages.stream().filter(filter).map(Member::fromMessage).collect(Collectors.toSet());
  }

  static ClusterView parse(ByteString bytes) {
    try (InputStream input = new GZIPInputStream(bytes.newInput())) {
      ClusterViewMessage message = ClusterViewMessage.parseFrom(input);
      List<Member> members = message.getMembersList().stream().map(Member::fromMessage).toList();
      Map<String, List<Member>> routes = new HashMap<>();
      for (RouteMessage route : message.getRoutesList()) {
        routes.put(
            route.getDataset(), route.getOwnerIndexesList().stream().map(members::get).toList());
      }
      return new ClusterView(
          members,
          parseMembers(message.getMembersList(), MemberMessage::getStandby),
          parseMembers(message.getMembersList(), MemberMessage::getImpaired),
          routes,
          message.getJoinsList().stream().map(DatasetJoin::fromMessage).toList(),
          message.getCompactorCountsByDatasetMap(),
          new ShardLayout(
              message.getShardBytes(),
              Maps.transformValues(
                  message.getShardsByDatasetMap(),
                  shards -> DatasetShards.fromMessage(shards, members::get))),
          message.getCoordinatorAddress());
    } catch (IOException e) {
      throw new UncheckedIOException("the cluster view is malformed", e);
    }
  }

  ByteString toBytes() {
    ClusterViewMessage.Builder message =
        ClusterViewMessage.newBuilder()
            .setCoordinatorAddress(coordinatorAddress)
            .putAllCompactorCountsByDataset(compactorCounts);
    Map<Member, Integer> indexes = new HashMap<>();
    for (Member member : members) {
      indexes.put(member, message.getMembersCount());
      message.addMembers(
          member.toMessage(isStandby(member)).toBuilder()
              .setImpaired(impairedMembers.contains(member)));
    }
    routes.forEach(
        (dataset, owners) ->
            message.addRoutes(
                RouteMessage.newBuilder()
                    .setDataset(dataset)
                    .addAllOwnerIndexes(
                        owners.stream()
                            .map(owner -> requireNonNull(indexes.get(owner)))
                            .toList())));
    getJoins().forEach(join -> message.addJoins(join.toMessage()));
    message.setShardBytes(shardLayout.shardBytes());
    getShardsByDataset()
        .forEach(
            (dataset, shards) ->
                message.putShardsByDataset(
                    dataset, shards.toMessage(owner -> requireNonNull(indexes.get(owner)))));
    ByteString.Output bytes = ByteString.newOutput();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      message.build().writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }
}
