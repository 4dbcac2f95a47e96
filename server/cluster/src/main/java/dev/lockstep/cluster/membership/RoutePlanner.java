package dev.lockstep.cluster.membership;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Assigns datasets to query nodes by rendezvous hashing with bounded load. Loads are in cores.
 *
 * <p>A hot dataset gets as many owners as keep each one's share under the bound. A node over the
 * bound is skipped for the next in rank. Every move costs a cold cache, so a current owner is kept
 * until it is well over the bound, and a dataset loses owners only when it needs far fewer.
 *
 * <p>A standby node is an additional owner of the datasets that hashing assigns to it. It is listed
 * first, so once it is active, it stays and the last owner is dropped.
 */
final class RoutePlanner {
  /** Keeps the view within one catalog transaction. Colder datasets use plain rendezvous. */
  private static final int MAX_ROUTES = 4096;

  /** Below this share of a core in query CPU time, queries rarely queue. */
  private static final double MIN_UTILIZATION_BOUND = 0.2;

  private static final double BOUND_OVER_MEAN = 1.25;
  private static final double HYSTERESIS_FACTOR = 1.5;

  private final List<Member> members;
  private final Set<Member> routedMembers;
  private final Rendezvous rendezvous;
  private final double utilizationBound;
  private final double meanCoreCount;
  private final double growthFactor;
  private final Map<Member, Double> loadsByMember = new LinkedHashMap<>();

  private RoutePlanner(
      List<Member> members, double totalLoad, ClusterView previousView, double growthFactor) {
    this.growthFactor = growthFactor;
    this.routedMembers =
        previousView.getRoutes().values().stream().flatMap(List::stream).collect(toSet());
    this.members = members;
    this.rendezvous = new Rendezvous(members);
    int totalCoreCount = members.stream().mapToInt(Member::coreCount).sum();
    this.meanCoreCount = (double) totalCoreCount / members.size();
    this.utilizationBound =
        Math.max(MIN_UTILIZATION_BOUND, BOUND_OVER_MEAN * totalLoad / totalCoreCount);
    members.forEach(member -> loadsByMember.put(member, 0.0));
  }

  /**
   * Returns the owners of the busiest datasets.
   *
   * @param growthFactor bounds a dataset's owner count to this multiple of its previous one,
   *     rounded up
   */
  static Map<String, List<Member>> planRoutes(
      List<Member> members,
      Set<Member> standbyMembers,
      Map<String, Double> loadsByDataset,
      ClusterView previousView,
      double growthFactor) {
    Predicate<Member> isActive = not(standbyMembers::contains);
    List<Member> queryMembers =
        ClusterView.filterQueryMembers(members).stream().filter(isActive).toList();
    if (queryMembers.isEmpty()) {
      return Map.of();
    }
    double totalLoad = loadsByDataset.values().stream().mapToDouble(Double::doubleValue).sum();
    RoutePlanner planner = new RoutePlanner(queryMembers, totalLoad, previousView, growthFactor);
    Map<String, List<Member>> routes = new HashMap<>();
    loadsByDataset.entrySet().stream()
        .sorted(
            Map.Entry.<String, Double>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry.comparingByKey()))
        .limit(MAX_ROUTES)
        .forEachOrdered(
            entry ->
                routes.put(
                    entry.getKey(),
                    planner.assignOwners(
                        entry.getKey(),
                        entry.getValue(),
                        previousView.getOwners(entry.getKey()).stream()
                            .filter(isActive)
                            .toList())));
    if (!standbyMembers.isEmpty()) {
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

  private List<Member> assignOwners(String dataset, double load, List<Member> previousOwners) {
    int ownerCount = chooseOwnerCount(load, previousOwners.size());
    double share = load / ownerCount;
    Set<Member> owners = new LinkedHashSet<>();
    addOwners(owners, ownerCount, previousOwners, share, utilizationBound * HYSTERESIS_FACTOR);
    if (owners.size() < ownerCount) {
      List<Member> ranking = rendezvous.rankMembers(dataset, members.size());
      addOwners(owners, ownerCount, ranking, share, utilizationBound);
    }
    // With every node over the bound, a move would only add a cold cache to the overload.
    addOwners(owners, ownerCount, previousOwners, share, Double.POSITIVE_INFINITY);
    if (owners.size() < ownerCount) {
      // A node that owns a colder dataset has no load yet, but would have to give that one up.
      List<Member> leastLoadedFirst =
          members.stream()
              .sorted(
                  Comparator.<Member>comparingDouble(m -> getUtilization(m, 0))
                      .thenComparing(routedMembers::contains))
              .toList();
      addOwners(owners, ownerCount, leastLoadedFirst, share, Double.POSITIVE_INFINITY);
    }
    owners.forEach(owner -> loadsByMember.merge(owner, share, Double::sum));
    return List.copyOf(owners);
  }

  private int chooseOwnerCount(double load, int previousCount) {
    double neededCount = load / (utilizationBound * meanCoreCount);
    boolean keepsPreviousCount =
        neededCount <= previousCount && neededCount * 2 * HYSTERESIS_FACTOR > previousCount;
    long count =
        keepsPreviousCount ? previousCount : (long) Math.ceil(neededCount * HYSTERESIS_FACTOR);
    return Math.clamp(
        Math.min(count, (long) Math.ceil(Math.max(previousCount, 1) * growthFactor)),
        ClusterView.getMinOwnerCount(members.size()),
        Math.min(ClusterView.MAX_FOLLOWER_COUNT, members.size()));
  }

  private void addOwners(
      Set<Member> owners, int ownerCount, List<Member> candidates, double share, double bound) {
    for (Member candidate : candidates) {
      if (owners.size() < ownerCount
          && loadsByMember.containsKey(candidate)
          && getUtilization(candidate, share) <= bound) {
        owners.add(candidate);
      }
    }
  }

  private double getUtilization(Member member, double addedLoad) {
    return (loadsByMember.getOrDefault(member, 0.0) + addedLoad) / member.coreCount();
  }
}
