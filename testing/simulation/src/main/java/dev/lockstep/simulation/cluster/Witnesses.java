package dev.lockstep.simulation.cluster;

import dev.lockstep.commit.proto.WitnessRequest;
import dev.lockstep.commit.proto.WitnessResponse;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.witness.Witness;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.format.Messages;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.simulation.check.FreshnessCheck;
import dev.lockstep.simulation.runtime.CatalogServer;
import dev.lockstep.simulation.runtime.FaultInjector;
import dev.lockstep.simulation.runtime.FaultInjector.Fault;
import dev.lockstep.simulation.runtime.Network;
import dev.lockstep.simulation.runtime.Network.Link;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The witnesses, each in a process of its own. A killed witness restarts, empty. */
public final class Witnesses {
  public static final int WITNESS_COUNT = 3;

  /** Includes those that {@link #changeMembers} can add. */
  private static final int PROCESS_COUNT = 6;

  /** Wide, so that reads often find a merge half delivered. */
  private static final Link LINK =
      new Link(Duration.ofNanos(50_000), Duration.ofMillis(20), Duration.ofSeconds(1));

  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(5);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(3);

  private static final Duration MIN_OUTAGE = Duration.ofMillis(100);
  private static final Duration MAX_OUTAGE = Duration.ofSeconds(8);

  private record Member(SimulatedProcess process, Witness witness) {}

  private final Network network;
  private final CatalogServer catalog;
  private final FreshnessCheck freshness;
  private final NodeAdapter adapter;
  private final List<Member> members = new ArrayList<>();
  private List<Integer> memberIds = IntStream.range(0, WITNESS_COUNT).boxed().toList();
  private Duration discoveryTime = Duration.ZERO;
  private long startCount;

  public Witnesses(
      Network network, CatalogServer catalog, FreshnessCheck freshness, NodeAdapter adapter) {
    this.network = network;
    this.catalog = catalog;
    this.freshness = freshness;
    this.adapter = adapter;
    startMembers(WITNESS_COUNT);
  }

  private void startMembers(int count) {
    while (members.size() < count) {
      members.add(startMember(members.size()));
    }
  }

  /** Until {@code time} after the start of the run, the catalog appears to have no witnesses. */
  public void setDiscoveryTime(Duration time) {
    discoveryTime = time;
  }

  /** Gives the catalog one to five random members, which may share none with the previous ones. */
  public void changeMembers(RandomGenerator random) {
    List<Integer> ids = new ArrayList<>(IntStream.range(0, PROCESS_COUNT).boxed().toList());
    startMembers(PROCESS_COUNT);
    Collections.shuffle(ids, random);
    memberIds = ids.stream().limit(random.nextInt(1, PROCESS_COUNT)).sorted().toList();
  }

  public SimulatedProcess getProcess(int witnessIndex) {
    return members.get(witnessIndex).process();
  }

  WitnessTransport connectClient(SimulatedProcess client) {
    return new WitnessTransport() {
      private Deadline outageEnd = Deadline.createAfter(client, Duration.ZERO);

      @Override
      public List<Integer> discoverWitnesses(List<Integer> currentIds) {
        return network.getLoop().getNanos() >= discoveryTime.toNanos() ? memberIds : currentIds;
      }

      @Override
      public CompletableFuture<byte[]> sendRequest(int witnessIndex, byte[] request) {
        FaultInjector faults = network.getFaults();
        if (outageEnd.hasPassed() && faults.drawFault(Fault.WITNESS_OUTAGE)) {
          outageEnd = Deadline.createAfter(client, faults.drawDuration(MIN_OUTAGE, MAX_OUTAGE));
        }
        if (!outageEnd.hasPassed()) {
          return new CompletableFuture<>();
        }
        return network.startRequest(
            client,
            LINK,
            task -> deliverTask(witnessIndex, task),
            true,
            () -> handleRequest(witnessIndex, request));
      }
    };
  }

  private void deliverTask(int witnessIndex, Runnable task) {
    SimulatedProcess process = getProcess(witnessIndex);
    if (!process.isAlive()) {
      return;
    }
    network.getFaults().disturbProcess(process);
    if (process.isAlive()) {
      process.execute(task);
    } else if (process.getRandom().nextBoolean()) {
      // Only the loss of a majority's memory shows how a witness restarts.
      List.copyOf(members).forEach(member -> member.process().killProcess());
    }
  }

  private byte[] handleRequest(int witnessIndex, byte[] request) {
    byte[] encoded = members.get(witnessIndex).witness().handleRequest(request);
    WitnessResponse response = Messages.parse(WitnessResponse.parser(), encoded);
    if (!response.getIsObsolete()) {
      freshness.recordWitness(
          witnessIndex,
          Messages.parse(WitnessRequest.parser(), request).getIncarnation(),
          RootPointer.fromBytes(response.getPointer()).version());
    }
    return encoded;
  }

  private Member startMember(int witnessIndex) {
    SimulatedProcess process = new SimulatedProcess(network.getLoop(), false);
    var _ = process.getExit().thenRun(() -> scheduleRestart(witnessIndex));
    return new Member(
        process,
        new Witness(
            adapter.adaptWitnessCatalog(catalog.connectClient(process)),
            adapter.adaptWitnessStartId(++startCount),
            process));
  }

  private void scheduleRestart(int witnessIndex) {
    freshness.removeWitness(witnessIndex);
    network
        .getLoop()
        .scheduleEvent(
            network.getFaults().drawDuration(MIN_RESTART_DELAY, MAX_RESTART_DELAY),
            () -> members.set(witnessIndex, startMember(witnessIndex)));
  }
}
