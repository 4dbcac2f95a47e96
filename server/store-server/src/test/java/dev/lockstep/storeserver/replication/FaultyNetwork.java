package dev.lockstep.storeserver.replication;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storeserver.TestCluster;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** Members on real disks whose messages pass through a replaceable interceptor. */
final class FaultyNetwork implements AutoCloseable {
  @FunctionalInterface
  interface Delivery {
    ReplicaResponse deliver() throws IOException;
  }

  /** Delivers a request any number of times, at any time, or throws to lose it or its response. */
  @FunctionalInterface
  interface Interceptor {
    ReplicaResponse intercept(int targetIndex, ReplicaRequest request, Delivery delivery)
        throws IOException;
  }

  static final Interceptor RELIABLE = (_, _, delivery) -> delivery.deliver();

  private record RunningMember(LocalMember member, Disk disk) {}

  private final Path directory;
  private final int memberCount;
  private final Random random;
  private final Map<Integer, RunningMember> membersByIndex = new ConcurrentHashMap<>();
  private volatile Interceptor interceptor = RELIABLE;
  private volatile Duration wallClockOffset = Duration.ZERO;

  FaultyNetwork(Path directory, int memberCount, long seed) throws IOException {
    this.directory = directory;
    this.memberCount = memberCount;
    this.random = new Random(seed);
    for (int index = 0; index < memberCount; index++) {
      startMember(index);
    }
    waitUntilCaughtUp();
  }

  void setInterceptor(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  Path getDataDirectory(int index) {
    return directory.resolve("member-" + index);
  }

  LocalMember getMember(int index) throws IOException {
    RunningMember running = membersByIndex.get(index);
    if (running == null) {
      throw new IOException("member " + index + " is down");
    }
    return running.member();
  }

  void advanceWallClocks(Duration duration) {
    wallClockOffset = wallClockOffset.plus(duration);
  }

  Disk getDisk(int index) {
    return membersByIndex.get(index).disk();
  }

  long getObjectCount(int index) {
    return getDisk(index).getUsage().getObjectCount();
  }

  void startMember(int index) throws IOException {
    Topology topology = new Topology(memberCount, index);
    Disk disk = Disk.open(getDataDirectory(index), topology.describeMember(index));
    // Skewed clocks make ballots lose and retry, which synchronized clocks would rarely do.
    InstantSource wallClock =
        () -> InstantSource.system().instant().plus(wallClockOffset).plusSeconds(3600L * index);
    LocalMember member =
        new LocalMember(topology, disk, Link::new, MonotonicClock.SYSTEM, wallClock, random);
    membersByIndex.put(index, new RunningMember(member, disk));
    member.start();
  }

  void stopMember(int index) {
    RunningMember running = membersByIndex.remove(index);
    running.disk().close();
    running.member().close();
  }

  void waitUntilCaughtUp() {
    TestCluster.waitUntil(
        "all members have caught up",
        () -> membersByIndex.values().stream().allMatch(running -> running.member().isCaughtUp()));
  }

  @Override
  public void close() {
    List.copyOf(membersByIndex.keySet()).forEach(this::stopMember);
  }

  private final class Link implements Member {
    private final int targetIndex;

    Link(int targetIndex) {
      this.targetIndex = targetIndex;
    }

    @Override
    public ReplicaResponse sendRequest(ReplicaRequest request) throws IOException {
      return interceptor.intercept(
          targetIndex, request, () -> getMember(targetIndex).sendRequest(request));
    }

    @Override
    public Optional<InputStream> openContent(ContentRequest request) throws IOException {
      return getMember(targetIndex).openContent(request);
    }

    @Override
    public int estimateCost() {
      return 0;
    }
  }
}
