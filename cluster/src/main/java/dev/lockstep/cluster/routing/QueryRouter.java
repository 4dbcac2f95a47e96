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

  /**
   * Returns the nodes to try, in order, before executing locally.
   *
   * @param localQueryCount the queries that this node is executing; a busy owner shares its work
   */
  public List<Member> chooseTargets(String dataset, int localQueryCount) {
    ClusterView currentView = view.get();
    List<Member> candidates = rotateRandomly(currentView.getActiveOwners(dataset));
    if (candidates.contains(self) && localQueryCount < self.coreCount()) {
      return List.of();
    }

    candidates.addAll(currentView.getSubstitutes(dataset));
    return candidates.stream()
        .distinct()
        .takeWhile(member -> !member.name().equals(self.name()))
        .filter(isResponsive)
        .limit(MAX_TARGETS)
        .toList();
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
