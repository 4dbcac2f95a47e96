package dev.lockstep.cluster.routing;

import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Member;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Decides whether a query runs here or on an owner of its dataset. Thread-safe. */
public final class QueryRouter {
  /** The remote nodes to try before a query runs locally. */
  private static final int MAX_TARGETS = 2;

  /** Keeps the response header short. Each response names a different subset of the owners. */
  private static final int MAX_PREFERRED_URLS = 8;

  private final Member self;
  private final Supplier<ClusterView> view;
  private final Predicate<Member> isResponsive;
  private final RandomGenerator random;

  /** Creates a router. {@code random} must be thread-safe. */
  public QueryRouter(
      Member self,
      Supplier<ClusterView> view,
      Predicate<Member> isResponsive,
      RandomGenerator random) {
    this.self = self;
    this.view = view;
    this.isResponsive = isResponsive;
    this.random = random;
  }

  /** How much work this node has. */
  public enum LocalLoad {
    /** A core is free. */
    IDLE,
    /** Every core has a query. */
    BUSY,
    /** A new query would wait in the queue. */
    FULL
  }

  /**
   * Where a query runs.
   *
   * @param targets the nodes to try, in order, before executing locally
   * @param isLocalOwner whether this node's caches are warm for the query
   */
  public record Route(List<Member> targets, boolean isLocalOwner) {}

  /** Chooses the route of one query. A busy owner shares its work with the other owners. */
  public Route chooseRoute(String dataset, LocalLoad load) {
    ClusterView currentView = view.get();
    List<Member> candidates = rotateRandomly(currentView.getActiveOwners(dataset));
    boolean isLocalOwner = candidates.contains(self);
    if (isLocalOwner && load == LocalLoad.IDLE) {
      return new Route(List.of(), isLocalOwner);
    }
    if (!isLocalOwner) {
      candidates.addAll(currentView.getSubstitutes(dataset));
    } else if (load == LocalLoad.FULL) {
      candidates.remove(self);
    }
    return new Route(
        candidates.stream()
            .distinct()
            .takeWhile(member -> !member.name().equals(self.name()))
            .filter(isResponsive)
            .limit(MAX_TARGETS)
            .toList(),
        isLocalOwner);
  }

  /** Returns the URLs to which clients should send queries on {@code dataset} to save a hop. */
  public List<URI> getPreferredUrls(String dataset) {
    return rotateRandomly(view.get().getActiveOwners(dataset)).stream()
        .filter(isResponsive)
        .limit(MAX_PREFERRED_URLS)
        .map(Member::url)
        .toList();
  }

  /** Returns the standby owners of {@code dataset}, which warm up on copies of its queries. */
  public List<Member> listMirrorTargets(String dataset) {
    ClusterView currentView = view.get();
    return currentView.getOwners(dataset).stream()
        .filter(currentView::isStandby)
        .filter(isResponsive)
        .toList();
  }

  private List<Member> rotateRandomly(List<Member> members) {
    List<Member> rotated = new ArrayList<>(members);
    Collections.rotate(rotated, random.nextInt());
    return rotated;
  }
}
