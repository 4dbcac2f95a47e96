package dev.lockstep.cluster.membership;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Assigns datasets to query nodes by one rule: a node should spend the target share of its cores on
 * queries. Loads are in cores. See journal/replicas.md.
 *
 * <p>So a dataset gets as many owners as its load needs at that share, and a new owner is the least
 * utilized node. Every change costs a cold cache, so none is made within {@link #TOLERANCE}.
 *
 * <p>Every owner repeats its dataset's commits, so that work counts toward its utilization but adds
 * no owners. A dataset leaves its small nodes if its commits would occupy them, or once it has
 * grown onto two larger ones. The busiest go first, while the large nodes have room.
 *
 * <p>A standby node is an additional owner of the datasets that hashing assigns to it. It is listed
 * first, so once it is active, it stays and the last owner is dropped.
 */
final class RoutePlanner {
  /** Keeps the view within one catalog transaction. Colder datasets use plain rendezvous. */
  private static final int MAX_ROUTES = 4096;

  /** At this utilization, one query in ten waits for another. A busier cluster aims at its mean. */
  private static final double MIN_TARGET_UTILIZATION = 0.1;

  private static final double TOLERANCE = 1.5;

  /** A node is too small for a dataset whose commits take more than this share of its cores. */
  static final double MAX_WRITE_UTILIZATION = 0.01;

  /** While a node is idle, no owner stays where other datasets take this share of the cores. */
  private static final double MAX_SHARED_UTILIZATION = 0.02;

  /** Loads omit messages and garbage collection, so a node is full well below 1. */
  private static final double MAX_LARGE_NODE_UTILIZATION = 0.25;

  /**
   * The loads by dataset.
   *
   * @param refusals the refused parts of {@code queries}, whose owners no bound on growth delays
   * @param writes what each owner spends on commits
   * @param reserved by member, what the shards of other datasets take
   */
  record Loads(
      Map<String, Double> queries,
      Map<String, Double> refusals,
      Map<String, Double> writes,
      Map<Member, Double> reserved) {
    Loads(Map<String, Double> queries, Map<String, Double> refusals, Map<String, Double> writes) {
      this(queries, refusals, writes, Map.of());
    }
  }

  /**
   * {@code share} is the load of each of {@code ownerCount} owners, of about {@code coreCount}
   * cores.
   */
  private record Route(
      String dataset, int ownerCount, int coreCount, double share, List<Member> owners) {}

  private final List<Member> members;

  private final Rendezvous rendezvous;
  private final double targetUtilization;

  private final double growthFactor;
  private final Map<Member, Double> loadsByMember = new LinkedHashMap<>();

  private final int minOwnerCount;
  private final int smallCoreCount;

  /** The largest size that enough nodes reach to be all the owners of a dataset. */
  private final int largeCoreCount;

  private double spareLargeNodeLoad;

  private RoutePlanner(List<Member> members, double totalLoad, double growthFactor) {
    this.growthFactor = growthFactor;
    this.members = members;
    this.rendezvous = new Rendezvous(members);
    int[] coreCounts = members.stream().mapToInt(Member::coreCount).sorted().toArray();
    this.targetUtilization =
        Math.max(MIN_TARGET_UTILIZATION, totalLoad / Arrays.stream(coreCounts).sum());
    this.minOwnerCount = ClusterView.getMinOwnerCount(members.size());
    this.smallCoreCount = coreCounts[0];
    this.largeCoreCount = coreCounts[coreCounts.length - minOwnerCount];
    this.spareLargeNodeLoad =
        Math.max(MAX_LARGE_NODE_UTILIZATION, targetUtilization)
            * Arrays.stream(coreCounts).filter(count -> count * 2 > largeCoreCount).sum();
    members.forEach(member -> loadsByMember.put(member, 0.0));
  }

  /**
   * Returns the owners of the busiest datasets.
   *
   * @param growthFactor bounds a dataset's owner count to this multiple of its previous one,
   *     rounded up. At 1, only the datasets move whose commits would occupy a small node.
   */
  static Map<String, List<Member>> planRoutes(
      List<Member> members,
      Set<Member> standbyMembers,
      Loads loads,
      ClusterView previousView,
      double growthFactor) {
    Predicate<Member> isActive = not(standbyMembers::contains);
    List<Member> queryMembers =
        ClusterView.filterQueryMembers(members).stream().filter(isActive).toList();
    if (queryMembers.isEmpty()) {
      return Map.of();
    }
    double totalLoad = loads.queries().values().stream().mapToDouble(Double::doubleValue).sum();
    RoutePlanner planner = new RoutePlanner(queryMembers, totalLoad, growthFactor);
    planner.loadsByMember.replaceAll((member, _) -> loads.reserved().getOrDefault(member, 0.0));
    List<Route> busiestFirst = new ArrayList<>();
    loads.queries().entrySet().stream()
        .sorted(
            Map.Entry.<String, Double>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry.comparingByKey()))
        .limit(MAX_ROUTES)
        .forEachOrdered(
            entry -> busiestFirst.add(planner.retainOwners(entry.getKey(), loads, previousView)));
    Map<String, List<Member>> routes = new HashMap<>();
    for (Route route : busiestFirst) {
      planner.completeRoute(route);
      routes.put(route.dataset, List.copyOf(route.owners));
    }
    // A node that has just started is slower, so it replaces no owner while others are idle.
    if (!standbyMembers.isEmpty() && !planner.loadsByMember.containsValue(0.0)) {
      Rendezvous allMembers = new Rendezvous(ClusterView.filterQueryMembers(members));
      routes.replaceAll(
          (dataset, owners) ->
              Stream.concat(
                      allMembers.rankMembers(dataset, owners.size()).stream().filter(not(isActive)),
                      owners.stream())
                  .toList());
    }
    return routes;
  }

  /**
   * Returns those of {@code requested} that may stay on standby: none if they are the majority of
   * the query nodes, whose load would overwhelm the rest.
   */
  static Set<Member> admitStandbyMembers(List<Member> members, Set<Member> requested) {
    List<Member> queryMembers = ClusterView.filterQueryMembers(members);
    Set<Member> standbyMembers = queryMembers.stream().filter(requested::contains).collect(toSet());
    return standbyMembers.size() * 2 <= queryMembers.size() ? standbyMembers : Set.of();
  }

  private Route retainOwners(String dataset, Loads loads, ClusterView previousView) {
    double load = loads.queries().getOrDefault(dataset, 0.0);
    double refusedLoad = loads.refusals().getOrDefault(dataset, 0.0);
    double writeLoad = loads.writes().getOrDefault(dataset, 0.0);
    List<Member> activeOwners = previousView.getActiveOwners(dataset);
    int coreCount = chooseCoreCount(activeOwners, load, writeLoad);
    int ownerCount =
        chooseOwnerCount(load / coreCount, refusedLoad / coreCount, activeOwners.size());
    double share = load / ownerCount + writeLoad;
    Route route = new Route(dataset, ownerCount, coreCount, share, new ArrayList<>());
    boolean needsSmallOwners =
        members.stream().filter(member -> !isSmall(member, route)).limit(ownerCount).count()
            < ownerCount;
    previousView.getOwners(dataset).stream()
        .filter(loadsByMember::containsKey)
        .filter(owner -> needsSmallOwners || !isSmall(owner, route))
        .limit(ownerCount)
        .forEachOrdered(owner -> addOwner(route, owner));
    return route;
  }

  private int chooseCoreCount(List<Member> owners, double load, double writeLoad) {
    int coreCount =
        writeLoad > MAX_WRITE_UTILIZATION * smallCoreCount
            ? largeCoreCount
            : getOwnerCoreCount(owners);
    if (coreCount * 2 <= largeCoreCount) {
      return coreCount;
    }
    boolean hasRoom = spareLargeNodeLoad > 0;
    spareLargeNodeLoad -= load + writeLoad * minOwnerCount;
    return hasRoom ? coreCount : smallCoreCount;
  }

  /** The second largest owner counts, but only in a round of growth, by which it is warm. */
  private int getOwnerCoreCount(List<Member> owners) {
    return owners.stream()
        .mapToInt(Member::coreCount)
        .sorted()
        .skip(growthFactor > 1 ? Math.max(owners.size() - 2, 0) : 0)
        .findFirst()
        .orElse(smallCoreCount);
  }

  private static boolean isSmall(Member member, Route route) {
    return member.coreCount() * 2 <= route.coreCount;
  }

  /** Adds the missing owners. If there are none, it moves at most one, so the others stay warm. */
  private void completeRoute(Route route) {
    if (route.owners.size() == route.ownerCount && growthFactor > 1) {
      moveBusiestOwner(route);
    }
    if (route.owners.size() < route.ownerCount) {
      listCandidates(route).stream()
          .sorted(Comparator.comparing(member -> isSmall(member, route)))
          .limit(route.ownerCount - route.owners.size())
          .forEachOrdered(owner -> addOwner(route, owner));
    }
  }

  /** A move must at least halve the excess over the target, or use an idle node. */
  private void moveBusiestOwner(Route route) {
    Member busiest =
        Collections.max(
            route.owners, Comparator.comparingDouble(owner -> getUtilization(owner, 0)));
    double utilization = getUtilization(busiest, 0);
    boolean isOverloaded = utilization > targetUtilization * TOLERANCE;
    boolean isShared = getUtilization(busiest, -route.share) > MAX_SHARED_UTILIZATION;
    if (isOverloaded || (isShared && loadsByMember.containsValue(0.0))) {
      listCandidates(route).stream()
          .filter(candidate -> !isSmall(candidate, route) || isSmall(busiest, route))
          .findFirst()
          .filter(
              candidate ->
                  isOverloaded
                      ? getUtilization(candidate, route.share)
                          < (utilization + targetUtilization) / 2
                      : getUtilization(candidate, 0) == 0)
          .ifPresent(
              candidate -> {
                route.owners.remove(busiest);
                loadsByMember.merge(busiest, -route.share, Double::sum);
                addOwner(route, candidate);
              });
    }
  }

  /** Ties go by the dataset's ranking, whose first nodes are also its substitutes. */
  private List<Member> listCandidates(Route route) {
    return rendezvous.rankMembers(route.dataset, members.size()).stream()
        .filter(not(route.owners::contains))
        .sorted(Comparator.comparingDouble(member -> getUtilization(member, route.share)))
        .toList();
  }

  private int chooseOwnerCount(double busyNodeCount, double refusedNodeCount, int previousCount) {
    double neededCount = busyNodeCount / targetUtilization;
    // A spare owner costs less than a missing one.
    boolean keepsPreviousCount =
        neededCount <= previousCount * TOLERANCE
            && neededCount * TOLERANCE * TOLERANCE > previousCount;
    long count = keepsPreviousCount ? previousCount : (long) Math.ceil(neededCount);
    double maxCount =
        Math.max(Math.max(previousCount, 1) * growthFactor, refusedNodeCount / targetUtilization);
    return Math.clamp(
        Math.min(count, (long) Math.ceil(maxCount)),
        ClusterView.getMinOwnerCount(members.size()),
        Math.min(ClusterView.MAX_FOLLOWER_COUNT, members.size()));
  }

  private void addOwner(Route route, Member owner) {
    route.owners.add(owner);
    loadsByMember.merge(owner, route.share, Double::sum);
  }

  private double getUtilization(Member member, double addedLoad) {
    return (loadsByMember.getOrDefault(member, 0.0) + addedLoad) / member.coreCount();
  }
}
