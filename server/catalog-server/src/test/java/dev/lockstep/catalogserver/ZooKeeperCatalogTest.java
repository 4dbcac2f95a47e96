package dev.lockstep.catalogserver;

import static dev.lockstep.catalogserver.Fixtures.createEntry;
import static dev.lockstep.catalogserver.Fixtures.readText;
import static dev.lockstep.catalogserver.Fixtures.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Operation.Update;
import dev.lockstep.catalog.Revision;
import dev.lockstep.catalog.TransactionResult.Applied;
import dev.lockstep.catalog.TransactionResult.Reason;
import dev.lockstep.catalog.TransactionResult.Rejected;
import dev.lockstep.catalog.zookeeper.DigestAccess;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.StatPersisted;
import org.apache.zookeeper.server.ServerCnxn.DisconnectReason;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.util.SerializeUtils;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ZooKeeperCatalogTest extends CatalogContractTest {
  private static final int MEMBER_COUNT = 3;
  private static LoopbackEnsemble ensemble;

  private final String chroot = "/tests/" + UUID.randomUUID();
  private int clientCount;

  @BeforeAll
  static void startEnsemble(@TempDir Path directory) throws InterruptedException {
    ensemble = LoopbackEnsemble.bootstrap(directory, MEMBER_COUNT);
  }

  @AfterAll
  static void stopEnsemble() {
    ensemble.close();
  }

  /** Consecutive clients use different members. */
  @Override
  Catalog openClient() {
    return ZooKeeperCatalog.connect(createClientConfig(clientCount++ % MEMBER_COUNT));
  }

  @Override
  void expireSession(Catalog client, String ephemeralPath) {
    String znode = chroot + "/entries" + ephemeralPath.replace("/members/", "/members.d/");
    getServer(0).expire(getStat(0, znode).getEphemeralOwner());
  }

  @Test
  void learnsLeaderTimeFromUpdate() {
    Revision revision = createEntry(catalog, "/root", "0");
    assertThat(catalog.estimateServerTime()).isEmpty();

    // A slow response does not count.
    for (int count = 0; count < 100 && catalog.estimateServerTime().isEmpty(); count++) {
      Update update = new Update("/root", revision, toBytes("1"));
      revision = ((Applied) catalog.transact(update)).getRevision("/root");
    }

    assertThat(catalog.estimateServerTime().orElseThrow())
        .isCloseTo(Instant.now(), within(Duration.ofMinutes(10)));
  }

  @ParameterizedTest
  @ValueSource(ints = {Integer.MAX_VALUE - 1, -3})
  void detectsStaleRevisionsWhileZnodeCountersWrap(int counter) {
    Revision revision = createEntry(catalog, "/root", "0");
    for (int member = 0; member < MEMBER_COUNT; member++) {
      try (Catalog client = ZooKeeperCatalog.connect(createClientConfig(member))) {
        client.read("/root");
      }
    }
    for (int member = 0; member < MEMBER_COUNT; member++) {
      getStat(member, chroot + "/entries/root").setVersion(counter);
      getStat(member, chroot + "/barrier").setVersion(counter);
      getStat(member, chroot + "/revisions").setCversion(counter);
    }

    for (int step = 1; step <= 5; step++) {
      Update update = new Update("/root", revision, toBytes("" + step));
      revision = ((Applied) catalog.transact(update)).getRevision("/root");
      assertThat(catalog.transact(update)).isEqualTo(new Rejected(0, Reason.REVISION_MISMATCH));
      assertThat(readText(otherClient, "/root")).isEqualTo("" + step);
    }
    assertThat(Integer.signum(getStat(0, chroot + "/entries/root").getVersion()))
        .isEqualTo(-Integer.signum(counter));
  }

  @Test
  void sharesBarriersBetweenConcurrentReadsAndSendsNoneForStaleReads() {
    createEntry(catalog, "/root", "x");
    StatPersisted barrier = getStat(0, chroot + "/barrier");
    otherClient.read("/root");
    catalog.read("/root");
    int initialVersion = barrier.getVersion();

    catalog.readStale("/root");
    assertThat(barrier.getVersion()).isEqualTo(initialVersion);
    catalog.read("/root");
    assertThat(barrier.getVersion()).isEqualTo(initialVersion + 1);
    Futures.mapConcurrently(
        IntStream.range(0, 2000).boxed().toList(),
        _ -> catalog.read("/root"),
        Futures.VIRTUAL_THREADS);
    assertThat(barrier.getVersion() - initialVersion).isLessThan(2000);
  }

  @Test
  void showsEveryAcknowledgedWriteToReadsOnAnotherMemberThatShareBarriers() {
    Futures.mapConcurrently(
        IntStream.range(0, 16).boxed().toList(),
        writer -> {
          String path = "/counters/" + writer;
          Revision revision = createEntry(catalog, path, "0");
          for (int step = 1; step <= 50; step++) {
            Update update = new Update(path, revision, toBytes("" + step));
            revision = ((Applied) catalog.transact(update)).getRevision(path);
            assertThat(readText(otherClient, path)).isEqualTo("" + step);
          }
          return revision;
        },
        Futures.VIRTUAL_THREADS);
  }

  @Test
  void reusesNoXidWhenItResumesTheSession() {
    catalog.transact(new Operation.CreateEphemeral("/members/own", toBytes("x")));
    long sessionId = getStat(0, chroot + "/entries/members.d/own").getEphemeralOwner();
    for (int connection = 0; connection < 4; connection++) {
      getServer(0).getServerCnxnFactory().closeSession(sessionId, DisconnectReason.UNKNOWN);
      for (int read = 0; read < 10; read++) {
        assertThat(catalog.read("/members/own")).isPresent();
      }
    }

    List<Integer> xids =
        getServer(0).getZKDatabase().getCommittedLog().stream()
            .map(proposal -> readHeader(proposal.getQuorumPacket().getData()))
            .filter(header -> header.getClientId() == sessionId)
            .map(TxnHeader::getCxid)
            .toList();
    assertThat(xids).hasSizeGreaterThan(40).doesNotHaveDuplicates();
  }

  private static TxnHeader readHeader(byte[] transaction) {
    try {
      return SerializeUtils.deserializeTxn(transaction).getHeader();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void refusesClientsWithoutTheSecret() {
    createEntry(catalog, "/root", "x");
    ZooKeeperCatalogConfig newChroot =
        ZooKeeperCatalogConfig.of(ensemble.getConfig(0).getOwnAddress() + "/another");

    for (ZooKeeperCatalogConfig config :
        List.of(createClientConfig(0).withSecret("wrong"), newChroot)) {
      try (Catalog client =
          ZooKeeperCatalog.connect(
              config.withTimeouts(config.sessionTimeout(), Duration.ofSeconds(2)))) {
        assertThatThrownBy(() -> client.readStale("/root"))
            .hasMessageContaining("check the catalog secret");
      }
    }
  }

  @Test
  void restrictsEveryZnodeOfAnOpenCatalog() throws Exception {
    createEntry(catalog, "/tokens/first", "x");
    CatalogServerConfig config = ensemble.getConfig(0);
    ZooKeeper admin = new ZooKeeper(config.getOwnAddress().toString(), 10_000, _ -> {});
    try {
      admin.addAuthInfo("digest", ("lockstep:" + config.secret()).getBytes(UTF_8));
      assertThat(readText(otherClient, "/tokens/first")).isEqualTo("x");
      List<String> znodes = ZKUtil.listSubTreeBFS(admin, chroot);
      for (String znode : znodes) {
        admin.setACL(znode, ZooDefs.Ids.OPEN_ACL_UNSAFE, -1);
      }

      try (Catalog client = ZooKeeperCatalog.connect(createClientConfig(0))) {
        assertThat(readText(client, "/tokens/first")).isEqualTo("x");
        assertThat(admin.getACL(chroot, null)).isEqualTo(ZooDefs.Ids.OPEN_ACL_UNSAFE);
        client.restrictAccess();
      }

      assertThat(znodes).contains(chroot + "/entries/tokens.d/first");
      for (String znode : znodes) {
        assertThat(admin.getACL(znode, null))
            .as(znode)
            .isEqualTo(DigestAccess.createAcl(config.secret()));
      }
    } finally {
      admin.close();
    }
  }

  private ZooKeeperCatalogConfig createClientConfig(int memberIndex) {
    CatalogServerConfig config = ensemble.getConfig(memberIndex);
    return config.createClientConfig(List.of(config.getOwnAddress()), chroot);
  }

  private static ZooKeeperServer getServer(int memberIndex) {
    return ensemble.startMember(memberIndex).getPeer().getServer().orElseThrow();
  }

  private static StatPersisted getStat(int memberIndex, String znode) {
    return getServer(memberIndex).getZKDatabase().getNode(znode).stat;
  }
}
