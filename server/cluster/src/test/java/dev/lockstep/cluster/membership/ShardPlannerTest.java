package dev.lockstep.cluster.membership;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.cluster.proto.LoadReportMessage;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.shard.KeyRanges;
import dev.lockstep.format.shard.KeySample;
import dev.lockstep.format.shard.ShardKey;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Plans one dataset every two simulated seconds, from the reports of its writes and owners. */
class ShardPlannerTest {
  private static final String DATASET = "fleet";
  private static final ShardKey KEY = new ShardKey("tenant", ShardKey.Kind.INTEGER);
  private static final long SHARD_BYTES = 300 << 20;
  private static final int KEY_COUNT = 10_000;
  private static final int SAMPLES_PER_ROUND = 600;

  /** The resident period has this many rounds. */
  private static final int PERIOD_ROUND_COUNT = 300;

  private final Random random = new Random(1);
  private final List<Member> members = new ArrayList<>();
  private final Map<Member, Double> coresByMember = new HashMap<>();
  private long nowNanos;
  private ShardPlanner planner = new ShardPlanner(() -> nowNanos);
  private ClusterView view = ClusterView.EMPTY;
  private double writtenShardCount;
  private LongSupplier keys = () -> random.nextInt(KEY_COUNT);
  private ShardKey queriedKey = KEY;
  private boolean loadsShards = true;

  private void addMembers(int count) {
    for (int added = 0; added < count; added++) {
      String name = "node" + members.size();
      members.add(
          new Member(
              name,
              name,
              URI.create("http://" + name),
              Set.of(Duty.QUERY),
              1,
              "zone" + members.size() % 3));
    }
  }

  private void sendReport(ShardReporter reporter, double coreCount) {
    planner.addReport(
        LoadReportMessage.newBuilder()
            .setShards(reporter.pollReport())
            .putBusyMicrosByDataset(DATASET, (long) (2e6 * coreCount))
            .build());
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      nowNanos += Duration.ofSeconds(2).toNanos();
      ShardReporter ingest = new ShardReporter("ingest");
      long bytes =
          (long) (writtenShardCount * SHARD_BYTES / PERIOD_ROUND_COUNT / SAMPLES_PER_ROUND);
      for (int index = 0; index < SAMPLES_PER_ROUND; index++) {
        ingest.recordSample(DATASET, new KeySample(KEY, Value.ofLong(keys.getAsLong()), bytes));
        ingest.recordVote(DATASET, queriedKey, "account");
      }
      sendReport(ingest, 0);
      for (Member member : members) {
        ShardReporter reporter = new ShardReporter(member.name());
        view.findShards(DATASET)
            .filter(shards -> loadsShards && shards.isLoading(member))
            .ifPresent(shards -> reporter.recordWarmShard(DATASET, shards.generation()));
        sendReport(reporter, coresByMember.getOrDefault(member, 0.0));
      }
      nowNanos += Duration.ofSeconds(1).toNanos();
      ShardLayout layout =
          planner
              .planShards(
                  members.stream().collect(toMap(member -> member, _ -> SHARD_BYTES)),
                  Map.of(DATASET, 0.1),
                  view,
                  /* hasHistory= */ true)
              .layout();
      nowNanos -= Duration.ofSeconds(1).toNanos();
      view =
          ClusterView.parse(
              new ClusterView(
                      members, Set.of(), Set.of(), Map.of(), List.of(), Map.of(), layout, "")
                  .toBytes());
    }
  }

  private DatasetShards getShards() {
    return view.findShards(DATASET).orElseThrow();
  }

  private void startDataset(int memberCount, double shardCount) {
    addMembers(memberCount);
    writtenShardCount = shardCount;
    runRounds(4);
  }

  @Test
  void dividesOnlyDatasetThatExceedsShard() {
    startDataset(20, 1.1);
    assertThat(view.findShards(DATASET)).isEmpty();

    writtenShardCount = 4;
    runRounds(60);

    assertThat(getShards().shards()).hasSizeBetween(4, 6);
    assertThat(getShards().claim()).isEqualTo("account");
  }

  @Test
  void givesEachShardTwoOwnNodesInDifferentZonesAndThenChangesNothing() {
    startDataset(12, 9);
    DatasetShards shards = getShards();

    assertThat(shards.shards())
        .hasSize(6)
        .allSatisfy(
            shard ->
                assertThat(shard.owners())
                    .extracting(Member::zone)
                    .hasSize(2)
                    .doesNotHaveDuplicates());
    assertThat(shards.listOwners()).hasSize(12);
    assertThat(new KeyRanges(Lists.transform(shards.shards(), Shard::range)))
        .isEqualTo(KeyRanges.ALL);
    runRounds(300);
    assertThat(getShards()).isEqualTo(shards);
  }

  @Test
  void splitsOnlyGrownShardAndWaitsForItsNewOwners() {
    startDataset(20, 3.8);
    runRounds(20);
    List<Shard> before = getShards().shards();
    loadsShards = false;
    writtenShardCount = 4.8;
    keys = () -> random.nextInt(random.nextInt(5) == 0 ? KEY_COUNT / 8 : KEY_COUNT);

    runRounds(20);
    assertThat(getShards().shards()).isEqualTo(before);
    assertThat(getShards().nextShards()).hasSize(5).containsAll(before.subList(1, 4));
    assertThat(members.stream().filter(getShards()::isLoading))
        .hasSize(2)
        .doesNotContainAnyElementsOf(getShards().listOwners());

    loadsShards = true;
    runRounds(1);
    assertThat(getShards().shards()).hasSize(5);
  }

  @Test
  void replacesLostOwnerOnlyByFreeNode() {
    startDataset(12, 9);
    List<Shard> before = getShards().shards();
    Member lost = before.getFirst().owners().getFirst();

    members.remove(lost);
    runRounds(30);
    assertThat(getShards().shards().getFirst().owners()).hasSize(1);
    assertThat(getShards().shards()).containsAll(before.subList(1, 6));

    members.add(lost);
    runRounds(2);
    assertThat(getShards().shards().getFirst().owners()).hasSize(2).contains(lost);
  }

  @Test
  void addsOwnersOnlyToBusyShard() {
    startDataset(20, 2.8);
    getShards().shards().getFirst().owners().forEach(owner -> coresByMember.put(owner, 0.8));

    runRounds(40);

    List<Integer> ownerCounts =
        Lists.transform(getShards().shards(), shard -> shard.owners().size());
    assertThat(ownerCounts.getFirst()).isBetween(4, 5);
    assertThat(ownerCounts.subList(1, 3)).containsOnly(2);
  }

  @Test
  void keepsShardsOfKeyThatCannotBeSplit() {
    keys = () -> random.nextBoolean() ? KEY_COUNT / 2 : random.nextInt(KEY_COUNT);
    startDataset(12, 9);
    runRounds(30);
    DatasetShards shards = getShards();

    runRounds(100);

    assertThat(getShards()).isEqualTo(shards);
  }

  @Test
  void keepsShardsThroughFailoverAndPauseButMergesThemLater() {
    startDataset(12, 9);
    DatasetShards shards = getShards();
    planner = new ShardPlanner(() -> nowNanos);
    writtenShardCount = 0.1;

    runRounds(100);
    assertThat(getShards()).isEqualTo(shards);
    runRounds(60);
    assertThat(view.findShards(DATASET)).isEmpty();
  }

  @Test
  void mergesShardsOnceQueriesLackTheKey() {
    startDataset(12, 9);
    queriedKey = null;

    runRounds(4);

    assertThat(view.findShards(DATASET)).isEmpty();
  }

  @Test
  void givesEachOfThreeNodesTwoShards() {
    startDataset(3, 9);
    runRounds(30);

    assertThat(getShards().shards().stream().flatMap(shard -> shard.owners().stream()))
        .containsExactlyInAnyOrderElementsOf(Iterables.concat(members, members));
  }
}
