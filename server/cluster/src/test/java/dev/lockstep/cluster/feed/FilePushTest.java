package dev.lockstep.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableListMultimap;
import com.google.protobuf.ByteString;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.proto.PreloadFilesRequest;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.PartialAggregate;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FilePushTest {
  private static final RpcSecurity SECURITY =
      new RpcSecurity("a-secret-of-enough-characters", null);
  private static final TableName TOTALS = new TableName("fleet", "totals");
  private static final TableName RAW = new TableName("fleet", "raw");
  private static final int FILE_BYTES = 10_000;

  private final AtomicLong nanos = new AtomicLong();
  private final RpcClient client = new RpcClient(SECURITY, MonotonicClock.SYSTEM);
  private final RpcServer server =
      RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);
  private final String address = "127.0.0.1:" + server.getPort();
  private final Member follower =
      new Member("follower", address, URI.create("http://" + address), Set.of(Duty.QUERY), 1);
  private final ClusterView view =
      new ClusterView(List.of(follower), Map.of("fleet", List.of(follower)), "sequencer");
  private final Pusher pusher = new Pusher(client, server, address);
  private final FilePusher filePusher = new FilePusher(() -> view, pusher, nanos::get);
  private final Set<TableName> usedTables = ConcurrentHashMap.newKeySet();
  private final Set<TableName> residentTables = ConcurrentHashMap.newKeySet();
  private final Queue<DataFile> preloadedFiles = new ConcurrentLinkedQueue<>();
  private final Queue<String> receivedNames = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Boolean> handlersMayFinish = new CompletableFuture<>();

  @BeforeEach
  void registerReceiver() {
    new FileReceiver(
            (location, _) -> receiveName(location.objectKey()),
            usedTables::contains,
            residentTables::contains,
            _ -> Optional.empty(),
            nanos::get)
        .register(
            server,
            (table, files) -> {
              preloadedFiles.addAll(files);
              receiveName(table.name());
            });
  }

  @AfterEach
  void stopServer() {
    handlersMayFinish.complete(true);
    client.close();
    server.close();
  }

  @Test
  void pushesOnlyCommitsOfResidentTable() {
    handlersMayFinish.complete(true);
    residentTables.add(RAW);
    waitUntil(() -> pushAndCountFiles() == 1);
    assertThat(receivedNames).containsExactly("totals");

    receivedNames.clear();
    byte[] content = new byte[2 << 20];
    FileLocation location =
        new FileLocation("upload", 0, content.length, 0, new FileLocation.Tail(100, 0));
    DataFile file = new DataFile(location, 1, 1, List.of(1), List.of(), new Bounds(Map.of()));
    filePusher.pushUploads(
        ChangeSet.of(
            new Change.WriteRows(
                new TableTarget(RAW, 1, 1), List.of(new EntryContent.Rows(file)), null)),
        Map.of(location, content));
    waitUntil(() -> receivedNames.contains("upload"));
  }

  @Test
  void pushesNoFilesOfTableWhileItsFollowerDoesNotUseIt() {
    handlersMayFinish.complete(true);
    usedTables.add(TOTALS);
    assertThat(pushAndCountFiles()).as("new tables").isEqualTo(2);
    nanos.addAndGet(FileReceiver.ACCEPTANCE_PERIOD.toNanos());
    assertThat(pushAndCountFiles()).as("before the decline").isEqualTo(2);

    waitUntil(() -> pushAndCountFiles() == 1);
    assertThat(receivedNames).containsExactly("totals");

    usedTables.add(RAW);
    waitUntil(
        () -> {
          nanos.addAndGet(FilePusher.DECLINE_DURATION.toNanos());
          return pushAndCountFiles() == 2;
        });
    assertThat(receivedNames).containsExactly("totals", "raw");
  }

  @Test
  void dropsPushesThatAreLateOrWouldWaitBehindLateOne() {
    pushFiles();
    waitUntil(() -> !receivedNames.isEmpty());
    pushFiles();
    nanos.addAndGet(PushQueue.MAX_DELAY.toNanos());

    pushFiles();
    assertThat(pusher.getDroppedCount()).isOne();
    handlersMayFinish.complete(true);
    waitUntil(() -> pusher.getDroppedCount() == 2);

    assertThat(receivedNames).containsExactly("totals", "raw");
    assertThat(pushAndCountFiles()).isEqualTo(2);
  }

  @Test
  void dropsPreloadsThatGetNoThreadInTime() {
    int threadCount = FileReceiver.MAX_CONCURRENT_PRELOADS;
    PreloadFilesRequest request =
        PreloadFilesRequest.newBuilder().setDataset("fleet").setTable("raw").build();
    var responses =
        Stream.generate(() -> pusher.pushMessage(follower, FeedMethods.PRELOAD_FILES, request))
            .limit(threadCount + 3)
            .toList();
    waitUntil(() -> receivedNames.size() >= threadCount);

    nanos.addAndGet(PushQueue.MAX_DELAY.toNanos());
    handlersMayFinish.complete(true);

    assertThat(responses.stream().map(CompletableFuture::join).filter(Optional::isEmpty))
        .hasSize(3);
    assertThat(receivedNames).hasSize(threadCount);
  }

  @Test
  void preloadsAFileWithItsPartialAggregates() {
    DataFile rows =
        new DataFile(
            new FileLocation("data/rows", 0, 1 << 20, 0, null),
            1,
            0,
            List.of(),
            List.of(),
            Bounds.UNKNOWN);
    DataFile file =
        rows.withPartials(
            List.of(new PartialAggregate(7, rows.withLocation(createLocation(TOTALS)), 0, 0)));
    handlersMayFinish.complete(true);

    filePusher.preloadFiles(RAW, List.of(file));

    waitUntil(() -> !preloadedFiles.isEmpty());
    assertThat(preloadedFiles).flatMap(DataFile::listLocations).isEqualTo(file.listLocations());
  }

  private void receiveName(String name) {
    receivedNames.add(name);
    handlersMayFinish.join();
  }

  private void pushFiles() {
    filePusher.pushOutputs(
        ImmutableListMultimap.of(TOTALS, createLocation(TOTALS), RAW, createLocation(RAW)),
        _ -> ByteString.copyFrom(new byte[FILE_BYTES]));
  }

  /** Returns the number of files in the message. */
  private long pushAndCountFiles() {
    receivedNames.clear();
    long startBytes = pusher.getPushedBytes();
    pushFiles();
    waitUntil(() -> pusher.getPushedBytes() > startBytes);
    return (pusher.getPushedBytes() - startBytes) / FILE_BYTES;
  }

  private static FileLocation createLocation(TableName table) {
    return new FileLocation(table.name(), 0, FILE_BYTES, 0, null);
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.interrupted()).isFalse();
      LockSupport.parkNanos(1_000_000);
    }
  }
}
