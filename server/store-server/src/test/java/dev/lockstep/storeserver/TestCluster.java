package dev.lockstep.storeserver;

import com.google.protobuf.ByteString;
import dev.lockstep.common.LoopbackPorts;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.s3.S3ObjectStore;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.Register;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Store servers on loopback ports, in this JVM. */
public final class TestCluster implements AutoCloseable {
  public static final S3Credentials CREDENTIALS = new S3Credentials("test-key", "test-secret");
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final TlsFiles tls;
  private final IntFunction<String> zones;
  private final int foundingCount;
  private final List<URI> urls;
  private final Map<Integer, StoreServer> serversByIndex = new HashMap<>();

  public TestCluster(Path directory, int memberCount) throws IOException {
    this(directory, memberCount, null);
  }

  public TestCluster(Path directory, int memberCount, TlsFiles tls) throws IOException {
    this(directory, memberCount, tls, _ -> "");
  }

  public TestCluster(Path directory, int memberCount, TlsFiles tls, IntFunction<String> zones) {
    this.directory = directory;
    this.tls = tls;
    this.zones = zones;
    foundingCount = memberCount;
    urls = new ArrayList<>(findFreePorts(memberCount).stream().map(this::createUrl).toList());
    for (int index = 0; index < memberCount; index++) {
      startMember(index);
    }
    waitUntilReady();
  }

  public static List<Integer> findFreePorts(int count) {
    return Stream.generate(() -> LoopbackPorts.findBasePort(List.of(0), new Random()))
        .limit(count)
        .toList();
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
        throw new AssertionError("timed out waiting until " + description);
      }
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  public List<URI> getUrls() {
    return urls;
  }

  public Path getDataDirectory(int index) {
    return directory.resolve("store-" + index);
  }

  public StoreServer startMember(int index) {
    return startMember(index, CREDENTIALS);
  }

  public StoreServer startMember(int index, S3Credentials credentials) {
    StoreServer server = StoreServer.start(createConfig(index, credentials));
    serversByIndex.put(index, server);
    return server;
  }

  /** Starts a process that lists all that have started, and returns its index. */
  public int startCandidate() {
    urls.add(createUrl(findFreePorts(1).getFirst()));
    startMember(urls.size() - 1);
    return urls.size() - 1;
  }

  public StoreAdmin openAdmin() {
    return new StoreAdmin(createConfig(urls.size() - 1, CREDENTIALS));
  }

  private URI createUrl(int port) {
    return URI.create((tls == null ? "http" : "https") + "://127.0.0.1:" + port);
  }

  private StoreServerConfig createConfig(int index, S3Credentials credentials) {
    URI url = urls.get(index);
    return new StoreServerConfig(
        new InetSocketAddress(InetAddress.ofLiteral(url.getHost()), url.getPort()),
        url,
        index < foundingCount ? urls.subList(0, foundingCount) : urls,
        getDataDirectory(index),
        StoreProfile.NONE,
        credentials.accessKeyId(),
        credentials.secretAccessKey(),
        tls,
        zones.apply(index));
  }

  public void stopMember(int index) {
    serversByIndex.remove(index).close();
  }

  /** Afterwards every member holds all objects of its shards. */
  public void restartMembersInTurn() {
    for (int index = 0; index < urls.size(); index++) {
      stopMember(index);
      startMember(index);
      waitUntilReady();
    }
  }

  public void restartWithOldDisks() throws IOException {
    for (int index = 0; index < urls.size(); index++) {
      stopMember(index);
      downgradeDisk(index);
    }
    for (int index = 0; index < urls.size(); index++) {
      startMember(index);
    }
    waitUntilReady();
  }

  /** Removes the store id and the block checksums, which earlier releases did not write. */
  public void downgradeDisk(int index) throws IOException {
    try (Disk disk = Disk.open(getDataDirectory(index))) {
      for (int shardIndex = 0; shardIndex < urls.size(); shardIndex++) {
        disk.putStoreId(shardIndex, "");
        for (Entry entry :
            disk.scanRegisters(shardIndex, ByteString.EMPTY, ByteString.EMPTY, 1000)
                .getEntriesList()) {
          Register.Builder register = entry.getRegister().toBuilder();
          register.getVersionBuilder().clearBlockChecksums();
          disk.replaceRegister(
              shardIndex, entry.getKey(), entry.getRegister(), register.build(), null);
        }
      }
    }
  }

  public void waitUntilReady() {
    waitUntil(
        "all running members have caught up",
        () -> serversByIndex.values().stream().allMatch(StoreServer::isReady));
  }

  public S3ObjectStore openStore(String location) {
    return S3ObjectStore.open(S3Config.forEndpoints(location, urls, CREDENTIALS));
  }

  @Override
  public void close() {
    serversByIndex.values().forEach(StoreServer::close);
  }
}
