package dev.lockstep.storeserver.replication;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static dev.lockstep.storeserver.Directories.deleteDirectory;
import static dev.lockstep.storeserver.Directories.replaceWithCopy;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storeserver.TestCluster;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.membership.Membership;
import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.MemberStatus;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Members on real disks whose messages pass through a replaceable interceptor. */
final class FaultyNetwork implements PeerNetwork, AutoCloseable {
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

  private record RunningMember(LocalMember member, Membership membership, Disk disk) {}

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

  static List<URI> listUrls(int memberCount) {
    return IntStream.range(0, memberCount)
        .mapToObj(index -> URI.create("test://member:" + index))
        .toList();
  }

  @Override
  public Member getMember(URI url, String description) {
    return new Link(url.getPort());
  }

  @Override
  public MemberStatus exchangeStatus(URI url, Placement placement) throws IOException {
    return getMember(url.getPort()).exchangeStatus(placement);
  }

  Membership getMembership(int index) {
    return membersByIndex.get(index).membership();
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
    Disk disk = Disk.open(getDataDirectory(index));
    List<URI> urls = listUrls(Math.max(memberCount, index + 1));
    var config = new MemberConfig(urls.get(index), urls, "");
    // Skewed clocks make ballots lose and retry, which synchronized clocks would rarely do.
    InstantSource wallClock =
        () -> InstantSource.system().instant().plus(wallClockOffset).plusSeconds(3600L * index);
    LocalMember member =
        new LocalMember(config, disk, this, MonotonicClock.SYSTEM, wallClock, random);
    Membership membership = new Membership(member, random);
    membersByIndex.put(index, new RunningMember(member, membership, disk));
    membership.start();
  }

  void stopMember(int index) {
    RunningMember running = membersByIndex.remove(index);
    running.disk().close();
    running.membership().close();
    running.member().close();
  }

  void restartWithAmnesia(int index, Random random) throws IOException {
    Path dataDirectory = getDataDirectory(index);
    Path backup = directory.resolve("backup-" + index);
    stopMember(index);
    if (Files.exists(backup) && random.nextBoolean()) {
      replaceWithCopy(dataDirectory, backup);
    } else {
      replaceWithCopy(backup, dataDirectory);
      deleteDirectory(dataDirectory);
    }
    startMember(index);
    waitUntilCaughtUp();
  }

  static ReplicaResponse deliverUnreliably(FaultyNetwork.Delivery delivery, Random random)
      throws IOException {
    int fault = random.nextInt(20);
    sleepUninterruptibly(Duration.ofMillis(fault == 0 ? 100 : random.nextInt(3)));
    if (fault == 1) {
      throw new IOException("injected request loss");
    }
    ReplicaResponse response = delivery.deliver();
    if (fault == 2) {
      throw new IOException("injected response loss");
    }
    return fault == 3 ? delivery.deliver() : response;
  }

  void waitUntilCaughtUp() {
    TestCluster.waitUntil(
        "all members have caught up",
        () ->
            membersByIndex.values().stream()
                .map(RunningMember::member)
                .allMatch(member -> member.isCaughtUp() || isOutside(member)));
  }

  @Override
  public void close() {
    List.copyOf(membersByIndex.keySet()).forEach(this::stopMember);
  }

  private static boolean isOutside(LocalMember member) {
    return member
        .findTopology()
        .filter(it -> it.findMember(member.getConfig().ownUrl()).isEmpty())
        .isPresent();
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
