package dev.lockstep.cluster.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.rpc.RpcClient;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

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
   * Returns the live replicas of {@code dataset} in the order in which to try them, which is by
   * this node's requests in flight. This node, if it is one of them, comes first.
   *
   * @param isBusy whether a query would wait here; replicas that seem to have a free core then
   *     precede this node
   */
  public List<Member> rankReplicas(String dataset, boolean isBusy) {
    List<Member> replicas = rotateRandomly(view.get().getActiveOwners(dataset));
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
  public List<Member> rankSubstitutes(String dataset) {
    ClusterView currentView = view.get();
    List<Member> replicas = currentView.getActiveOwners(dataset);
    List<Member> substitutes = currentView.getSubstitutes(dataset);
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
    return isResponsive.test(member, DEMOTION_TIMEOUT)
        ? (double) requestsInFlight.count(member.name()) / member.coreCount()
        : Double.POSITIVE_INFINITY;
  }

  private boolean isAlive(Member member) {
    return isSelf(member) || isResponsive.test(member, FAILURE_TIMEOUT);
  }

  /** Returns the URLs to which clients should send queries on {@code dataset} to save a hop. */
  public List<URI> getPreferredUrls(String dataset) {
    List<URI> urls = new ArrayList<>(2);
    for (Member member : rotateRandomly(view.get().getActiveOwners(dataset))) {
      if (urls.size() < MAX_PREFERRED_URLS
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
