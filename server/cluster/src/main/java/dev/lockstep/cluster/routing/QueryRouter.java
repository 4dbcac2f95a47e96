package dev.lockstep.cluster.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.DatasetShards;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.format.filter.Value;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Chooses the node that runs a query. Thread-safe. */
public final class QueryRouter {

  /** Pings bypass all queues, so overload does not explain a silence of this length. */
  public static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(1);

  /** A replica that is silent for this long is tried last. A false suspicion costs nothing. */
  private static final Duration DEMOTION_TIMEOUT = Duration.ofMillis(30);

  /** Keeps the response header short. Each response names a different subset of the owners. */
  private static final int MAX_PREFERRED_URLS = 8;

  private final Member self;
  private final Supplier<ClusterView> view;
  private final BiPredicate<Member, Duration> isResponsive;
  private final RandomGenerator random;
  private final Multiset<String> requestsInFlight = ConcurrentHashMultiset.create();

  /** Creates a router. {@code random} must be thread-safe. */
  public QueryRouter(
      Member self,
      Supplier<ClusterView> view,
      BiPredicate<Member, Duration> isResponsive,
      RandomGenerator random) {
    this.self = self;
    this.view = view;
    this.isResponsive = isResponsive;
    this.random = random;
  }

  /**
   * The nodes that have the rows of a page.
   *
   * @param substitutes of a sharded dataset, the other nodes that follow it, best first
   */
  public record Route(String dataset, List<Member> replicas, List<Member> substitutes) {}

  /** {@code keyGuesser} is asked only if {@code dataset} is sharded. */
  public Route findRoute(String dataset, Function<DatasetShards, Optional<Value>> keyGuesser) {
    ClusterView currentView = view.get();
    DatasetShards shards = currentView.findShards(dataset).orElse(null);
    if (shards == null) {
      return new Route(dataset, currentView.getActiveOwners(dataset), List.of());
    }
    Value key = keyGuesser.apply(shards).orElse(null);
    List<Member> owners = shards.listOwners();
    if (key == null) {
      return new Route(dataset, owners, List.of());
    }
    // All nodes agree on the substitutes of a shard, so that only those read its files.
    Set<Member> substitutes = new LinkedHashSet<>(shards.findHolders(key));
    List<Member> replicas = shards.findOwners(key);
    List<Member> others = new ArrayList<>(owners);
    Collections.rotate(others, replicas.isEmpty() ? 0 : -owners.indexOf(replicas.getLast()));
    substitutes.addAll(others);
    replicas.forEach(substitutes::remove);
    return new Route(dataset, replicas, List.copyOf(substitutes));
  }

  /**
   * Returns the live replicas of {@code route} in the order in which to try them, which is by this
   * node's requests in flight. This node, if it is one of them, comes first.
   *
   * @param isBusy whether a query would wait here; replicas that seem to have a free core then
   *     precede this node
   */
  public List<Member> rankReplicas(Route route, boolean isBusy) {
    List<Member> replicas = rotateRandomly(route.replicas());
    // The counts change during the sort.
    Map<String, Double> loads = new HashMap<>();
    for (Member member : replicas) {
      loads.put(member.name(), estimateLoad(member, isBusy));
    }
    replicas.removeIf(member -> !isAlive(member));
    replicas.sort(Comparator.comparing(member -> requireNonNull(loads.get(member.name()))));
    return replicas;
  }

  /**
   * Returns the nodes to try when every replica has failed. This node is the last one, unless the
   * view has enough other substitutes: an overloaded node, to which all peers seem silent, must not
   * start to load every dataset.
   */
  public List<Member> rankSubstitutes(Route route) {
    List<Member> replicas = route.replicas();
    List<Member> substitutes =
        Stream.concat(
                route.substitutes().stream(), view.get().getSubstitutes(route.dataset()).stream())
            .distinct()
            .limit(ClusterView.RANKING_LENGTH)
            .toList();
    List<Member> targets = new ArrayList<>(2);
    substitutes.stream()
        .filter(member -> !replicas.contains(member) && isAlive(member))
        .findFirst()
        .filter(member -> !isSelf(member))
        .ifPresent(targets::add);
    if (substitutes.size() < ClusterView.RANKING_LENGTH
        || substitutes.stream().anyMatch(this::isSelf)) {
      targets.add(self);
    }
    return targets;
  }

  public int getMemberCount() {
    return view.get().getMembers().size();
  }

  public boolean isSelf(Member member) {
    return member.name().equals(self.name());
  }

  public void recordRequestStart(Member member) {
    requestsInFlight.add(member.name());
  }

  public void recordRequestEnd(Member member) {
    requestsInFlight.remove(member.name());
  }

  private double estimateLoad(Member member, boolean isBusy) {
    if (isSelf(member)) {
      return isBusy ? Math.nextDown(1.0) : -1;
    }
    return isResponsive.test(member, DEMOTION_TIMEOUT) && !view.get().isInImpairedMinority(member)
        ? (double) requestsInFlight.count(member.name()) / member.coreCount()
        : Double.POSITIVE_INFINITY;
  }

  private boolean isAlive(Member member) {
    return isSelf(member) || isResponsive.test(member, FAILURE_TIMEOUT);
  }

  /** Returns the URLs to which clients should send pages of {@code route} to save a hop. */
  public List<URI> getPreferredUrls(Route route) {
    List<URI> urls = new ArrayList<>(2);
    for (Member member : rotateRandomly(route.replicas())) {
      if (urls.size() < MAX_PREFERRED_URLS
          && !view.get().isInImpairedMinority(member)
          && isResponsive.test(member, RpcClient.SUSPICION_TIMEOUT)) {
        urls.add(member.url());
      }
    }
    return urls;
  }

  private List<Member> rotateRandomly(List<Member> members) {
    List<Member> rotated = new ArrayList<>(members);
    Collections.rotate(rotated, random.nextInt());
    return rotated;
  }
}
