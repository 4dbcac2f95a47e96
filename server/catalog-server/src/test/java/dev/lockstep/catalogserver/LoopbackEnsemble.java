package dev.lockstep.catalogserver;

import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.common.LoopbackPorts;
import dev.lockstep.common.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A catalog whose members all run in this process, on free loopback ports. Not thread-safe. */
final class LoopbackEnsemble implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final Duration READY_TIMEOUT = Duration.ofSeconds(60);

  private static final int SPARE_COUNT = 2;

  private final List<CatalogServerConfig> configs;
  private final int memberCount;
  private final Map<Integer, CatalogServer> runningMembers = new TreeMap<>();

  /**
   * Configures the members, each with a subdirectory of {@code directory}, but starts none. The
   * next indexes are those of processes that can be added.
   */
  LoopbackEnsemble(Path directory, int memberCount, @Nullable TlsFiles tls) {
    int basePort =
        LoopbackPorts.findBasePort(
            IntStream.range(0, (memberCount + SPARE_COUNT) * MemberAddress.PORT_COUNT)
                .boxed()
                .toList(),
            new Random());
    List<MemberAddress> members =
        IntStream.range(0, memberCount + SPARE_COUNT)
            .mapToObj(index -> new MemberAddress(HOST, basePort + index * MemberAddress.PORT_COUNT))
            .toList();
    this.memberCount = memberCount;
    String secret = UUID.randomUUID().toString();
    configs =
        IntStream.range(0, members.size())
            .mapToObj(
                index ->
                    new CatalogServerConfig(
                        members.subList(0, Math.max(memberCount, index + 1)),
                        index,
                        HOST,
                        directory.resolve("catalog-" + index),
                        secret,
                        tls,
                        "zone-" + index % 3))
            .toList();
  }

  /** Creates a new catalog in {@code directory} and returns when every member is ready. */
  static LoopbackEnsemble bootstrap(Path directory, int memberCount) throws InterruptedException {
    LoopbackEnsemble ensemble = new LoopbackEnsemble(directory, memberCount, null);
    CatalogServer.requestBootstrap(ensemble.getConfig(0).dataDirectory());
    ensemble.startAll();
    return ensemble;
  }

  ZooKeeperCatalogConfig createClientConfig() {
    return getConfig(0).createClientConfig();
  }

  CatalogServerConfig getConfig(int memberIndex) {
    return configs.get(memberIndex);
  }

  /** Returns the member, starting it if it is stopped. Does not wait until it is ready. */
  CatalogServer startMember(int memberIndex) {
    return runningMembers.computeIfAbsent(
        memberIndex, index -> CatalogServer.start(getConfig(index)));
  }

  void stopMember(int memberIndex) {
    CatalogServer member = runningMembers.remove(memberIndex);
    if (member != null) {
      member.close();
    }
  }

  /** Starts the stopped members and waits until all are ready. */
  void startAll() throws InterruptedException {
    IntStream.range(0, memberCount).forEach(this::startMember);
    for (CatalogServer member : runningMembers.values()) {
      member.awaitReady(READY_TIMEOUT);
    }
  }

  void stopAll() {
    IntStream.range(0, configs.size()).forEach(this::stopMember);
  }

  @Override
  public void close() {
    stopAll();
  }
}
