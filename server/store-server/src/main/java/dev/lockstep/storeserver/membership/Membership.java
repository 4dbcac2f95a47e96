package dev.lockstep.storeserver.membership;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.Futures;
import dev.lockstep.storeserver.placement.PlacementPlanner;
import dev.lockstep.storeserver.placement.Topology;
import dev.lockstep.storeserver.proto.MemberStatus;
import dev.lockstep.storeserver.proto.PlacedMember;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.replication.LocalMember;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets this process a placement, keeps it current, and takes the steps of a change. */
public final class Membership implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration BUSY_INTERVAL = Duration.ofMillis(100);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);
  private static final int ATTEMPTS_PER_LOG_MESSAGE = 100;

  private final LocalMember member;
  private final PlacementRegister register;
  private final RandomGenerator random;
  private final Thread thread;
  private volatile boolean isClosed;
  private int discoveryAttemptCount;
  private long settledEpoch = -1;

  public Membership(LocalMember member, RandomGenerator random) {
    this.member = member;
    this.register = new PlacementRegister(member);
    this.random = random;
    this.thread = Thread.ofVirtual().unstarted(this::runLoop);
  }

  /** Call once peers can reach this process. */
  public void start() {
    if (member.isReplicated()) {
      thread.start();
    }
  }

  /** Makes {@code next} the placement, unless its epoch has another, and returns the result. */
  public MemberStatus proposePlacement(Placement next) throws IOException {
    Topology former = member.getTopology();
    if (register.tryAdvance(next)) {
      // Until they have it, the replicas of a changed shard refuse each other.
      var _ = syncWithPeers(former.listUrls());
      LOG.info("The placement has epoch={}", next.getEpoch());
    }
    return member.exchangeStatus(Placement.getDefaultInstance());
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
    if (thread.isAlive()) {
      Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT);
    }
  }

  /** Sends {@code topology} to its members, and returns the status of those that have it, by id. */
  private Map<Integer, MemberStatus> fetchStatuses(Topology topology) {
    List<PlacedMember> members = topology.placement().getMembersList();
    List<Optional<MemberStatus>> statuses = syncWithPeers(topology.listUrls());
    Map<Integer, MemberStatus> statusesById = new HashMap<>();
    for (int index = 0; index < members.size(); index++) {
      int memberId = members.get(index).getId();
      statuses
          .get(index)
          .filter(status -> status.hasPlacement() && status.getMemberId() == memberId)
          .filter(status -> status.getPlacement().getEpoch() == topology.placement().getEpoch())
          .ifPresent(status -> statusesById.put(memberId, status));
    }
    return statusesById;
  }

  private void runLoop() {
    try {
      while (!isClosed) {
        Duration interval = IDLE_INTERVAL;
        try {
          interval = runStep();
        } catch (IOException | RuntimeException e) {
          LOG.info("The placement cannot change now: {}", e.getMessage());
        }
        Thread.sleep(interval);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the time until the next step. */
  private Duration runStep() throws IOException {
    Optional<Topology> found = member.findTopology();
    if (found.isEmpty()) {
      discoverPlacement();
      return BUSY_INTERVAL;
    }
    Topology topology = found.get();
    if (!isDriver(topology)) {
      // A member that was down can know only members that have left since.
      List<URI> urls =
          Stream.concat(topology.listUrls().stream(), member.getConfig().memberUrls().stream())
              .toList();
      var _ = member.syncWithPeer(urls.get(random.nextInt(urls.size())));
      return IDLE_INTERVAL;
    }
    Optional<Placement> next =
        PlacementPlanner.planStep(topology.placement(), fetchStatuses(topology));
    if (next.isPresent()) {
      var _ = proposePlacement(next.get());
    }
    return BUSY_INTERVAL;
  }

  /**
   * Only the first member that answers takes the steps, to save requests. Several drivers are safe,
   * because each step is a compare-and-swap.
   */
  private boolean isDriver(Topology topology) {
    Optional<PlacedMember> self = topology.findMember(member.getConfig().ownUrl());
    if (self.isEmpty()) {
      return false;
    }
    if (!self.get().getZone().equals(member.getConfig().zone())) {
      return member.isCaughtUp();
    }
    long epoch = topology.placement().getEpoch();
    if (epoch == settledEpoch || PlacementPlanner.isSettled(topology.placement())) {
      settledEpoch = epoch;
      return false;
    }
    return topology.listUrls().stream()
        .takeWhile(url -> !url.equals(member.getConfig().ownUrl()))
        .allMatch(url -> member.syncWithPeer(url).isEmpty());
  }

  /**
   * A new store needs an answer from every member. Three new processes could otherwise found a
   * shard of their own, beside a store to which they were to be added.
   */
  private void discoverPlacement() {
    List<URI> urls = member.getConfig().memberUrls();
    List<Optional<MemberStatus>> statuses = syncWithPeers(urls);
    if (member.findTopology().isPresent()) {
      return;
    }
    if (statuses.stream().allMatch(Optional::isPresent)) {
      var _ = member.exchangeStatus(Topology.createRing(urls).placement());
    } else if (++discoveryAttemptCount % ATTEMPTS_PER_LOG_MESSAGE == 0) {
      LOG.warn(
          "The data directory is empty, and members {} do not answer with the same credentials",
          urls.stream().filter(url -> statuses.get(urls.indexOf(url)).isEmpty()).toList());
    }
  }

  private List<Optional<MemberStatus>> syncWithPeers(List<URI> urls) {
    return Futures.mapConcurrently(urls, member::syncWithPeer, Futures.VIRTUAL_THREADS);
  }
}
