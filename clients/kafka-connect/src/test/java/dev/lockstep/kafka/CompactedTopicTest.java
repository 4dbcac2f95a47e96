package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.client.Changes;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gap in a compacted topic may have held a tombstone, once the retention has passed. */
class CompactedTopicTest extends SinkTestBase {
  private static final Duration RETENTION = Duration.ofDays(1);

  private final FakeTopics.Log log = topics.getLog("vehicles");
  private FakeWorker worker;

  @BeforeEach
  void loadFirstRecord() throws Exception {
    dataset = cluster.createDataset("vehicles (id BIGINT PRIMARY KEY)");
    log.tombstoneRetentionMillis = RETENTION.toMillis();
    addVehicle(1);
    worker = startWorker();
    worker.loadAllRecords();
  }

  @Test
  void failsAtAGapAfterTheRetentionUntilTheOperatorAcceptsIt() throws Exception {
    addVehicle(2);
    addVehicleAfterGap(3);
    topics.now = topics.now.plus(RETENTION);

    assertThatThrownBy(startWorker()::loadAllRecords)
        .hasMessageContainingAll(
            "from offset=2 to offset=3",
            getReadTime().getKey(),
            "positions of all partitions of all topics");
    assertThat(dataset.listPositions().values()).containsExactly(2L);

    cluster.client.commitChanges(
        dataset.name,
        new Changes()
            .deletePosition(dataset.name, getReadTime().getKey(), getReadTime().getValue()));
    startWorker().loadAllRecords();
    assertThat(dataset.countRows("vehicles")).isEqualTo(3);
  }

  @Test
  void failsAtAFinalGapThatARunningTaskFindsTooLate() {
    log.records.add(null);
    topics.now = topics.now.plus(RETENTION);

    assertThatThrownBy(worker::loadAllRecords).hasMessageContaining("unread tombstones");
    assertThat(dataset.listPositions().values()).containsExactly(1L);
  }

  @Test
  void failsIfTheTopicHadAShorterRetention() {
    addVehicleAfterGap(2);
    topics.now = topics.now.plus(RETENTION);
    log.tombstoneRetentionMillis = null;

    assertThatThrownBy(startWorker()::loadAllRecords).hasMessageContaining("unread tombstones");
  }

  @Test
  void passesAGapWithinTheRetentionAfterALongIdlePeriod() throws Exception {
    topics.now = topics.now.plus(RETENTION.multipliedBy(3));
    worker.triggerIdleCheck();
    worker.pollUntil(() -> getReadTime().getValue() == topics.now.toEpochMilli());
    addVehicleAfterGap(2);
    topics.now = topics.now.plus(RETENTION).minusMillis(1);

    startWorker().loadAllRecords();

    assertThat(dataset.countRows("vehicles")).isEqualTo(2);
  }

  @Test
  void passesGapsAfterItHasCaughtUpWithoutOne() throws Exception {
    addVehicle(2);
    topics.now = topics.now.plus(RETENTION.multipliedBy(3));
    FakeWorker restarted = startWorker();
    restarted.loadAllRecords();
    addVehicleAfterGap(3);

    restarted.loadAllRecords();

    assertThat(dataset.countRows("vehicles")).isEqualTo(3);
  }

  @Test
  void loadsAgainAfterThePositionIsDeleted() throws Exception {
    addVehicleAfterGap(2);
    topics.now = topics.now.plus(RETENTION);
    dataset.movePosition(null);

    startWorker().loadAllRecords();

    assertThat(dataset.countRows("vehicles")).isEqualTo(2);
  }

  @Test
  void failsAtAGapAfterThePositionIsMovedBack() throws Exception {
    loadGapAndStoreLaterReadTime();
    dataset.movePosition(1L);

    for (int startCount = 0; startCount < 2; startCount++) {
      assertThatThrownBy(startWorker()::loadAllRecords)
          .hasMessageContainingAll("moved back", getReadTime().getKey());
    }
    assertThat(dataset.listPositions().values()).containsExactly(1L);
  }

  @Test
  void loadsAgainAfterThePositionIsMovedToTheStart() throws Exception {
    loadGapAndStoreLaterReadTime();
    dataset.movePosition(0L);

    startWorker().loadAllRecords();

    assertThat(dataset.listPositions().values()).containsExactly(3L);
  }

  @Test
  void failsAtAGapAfterTheRetentionIfThePositionIsMovedToTheStart() throws Exception {
    addVehicle(2);
    worker.loadAllRecords();
    topics.now = topics.now.plus(RETENTION);
    worker.triggerIdleCheck();
    worker.pollUntil(() -> getReadTime().getValue() == topics.now.toEpochMilli());
    addVehicleAfterGap(3);
    topics.now = topics.now.plus(RETENTION);
    dataset.movePosition(0L);

    assertThatThrownBy(startWorker()::loadAllRecords).hasMessageContaining("unread tombstones");
  }

  @Test
  void failsAtAGapIfTheTableGotItsKeyDuringAStop() throws Exception {
    stopKeylessLoadForRetention();
    addPrimaryKey();

    assertThatThrownBy(startWorker()::loadAllRecords).hasMessageContaining("unread tombstones");
  }

  @Test
  void failsAtAGapIfTheTableGotItsKeyAfterTheStart() throws Exception {
    dataset = cluster.createDataset("vehicles (id BIGINT)");
    startWorker().loadAllRecords();
    FakeWorker restarted = startWorker();
    restarted.loadAllRecords();
    addPrimaryKey();
    addVehicleAfterGap(2);
    topics.now = topics.now.plus(RETENTION);

    assertThatThrownBy(restarted::loadAllRecords).hasMessageContaining("unread tombstones");
  }

  private void addPrimaryKey() {
    cluster.client.commitChanges(
        "add key " + dataset.name,
        new Changes()
            .executeSql(
                "CREATE OR REPLACE TABLE %1$s.vehicles PRIMARY KEY (id) AS FROM %1$s.vehicles"
                    .formatted(dataset.name)));
  }

  private void loadGapAndStoreLaterReadTime() throws Exception {
    addVehicleAfterGap(2);
    worker.loadAllRecords();
    topics.now = topics.now.plus(RETENTION);
    worker.triggerIdleCheck();
    worker.pollUntil(() -> getReadTime().getValue() == topics.now.toEpochMilli());
  }

  @Test
  void passesGapsBetweenTwoSamplesWithinTheRetention() throws Exception {
    log.tombstoneRetentionMillis = LoadSession.IDLE_CHECK_INTERVAL.toMillis() + 1;
    FakeWorker restarted = startWorker();
    restarted.loadAllRecords();
    topics.now = topics.now.plus(LoadSession.IDLE_CHECK_INTERVAL);
    addVehicleAfterGap(2);

    restarted.loadAllRecords();

    assertThat(dataset.countRows("vehicles")).isEqualTo(2);
  }

  @Test
  void noticesATombstoneThatExpiresBetweenTwoSamples() throws Exception {
    log.tombstoneRetentionMillis = 0L;
    FakeWorker restarted = startWorker();
    restarted.loadAllRecords();
    topics.now = topics.now.plus(LoadSession.IDLE_CHECK_INTERVAL);
    // The gap held the tombstone of the first vehicle.
    addVehicleAfterGap(2);

    assertThatThrownBy(restarted::loadAllRecords).hasMessageContaining("unread tombstones");
  }

  @Test
  void passesGapsIfNoTableHasAKey() throws Exception {
    FakeWorker restarted = restartKeylessLoadAfterRetention();

    restarted.loadAllRecords();

    assertThat(dataset.countRows("vehicles")).isEqualTo(2);
  }

  @Test
  void failsAtAGapIfATransformationCanSelectATableWithAKey() throws Exception {
    FakeWorker restarted =
        restartKeylessLoadAfterRetention("lockstep.tables=vehicles,depots", "transforms=route");

    assertThatThrownBy(restarted::loadAllRecords).hasMessageContaining("unread tombstones");
  }

  private FakeWorker restartKeylessLoadAfterRetention(String... settings) throws Exception {
    stopKeylessLoadForRetention(settings);
    return startWorker(settings);
  }

  private void stopKeylessLoadForRetention(String... settings) throws Exception {
    dataset = cluster.createDataset("vehicles (id BIGINT)", "depots (id BIGINT PRIMARY KEY)");
    startWorker(settings).loadAllRecords();
    addVehicleAfterGap(2);
    topics.now = topics.now.plus(RETENTION);
  }

  @Test
  void passesGapsIfTheCheckIsDisabled() throws Exception {
    addVehicleAfterGap(2);
    topics.now = topics.now.plus(RETENTION);

    startWorker("lockstep.check-tombstones=false").loadAllRecords();

    assertThat(dataset.countRows("vehicles")).isEqualTo(2);
  }

  private void addVehicle(int id) {
    topics.addRecord("vehicles", null, Map.of("id", id));
  }

  private void addVehicleAfterGap(int id) {
    log.records.add(null);
    addVehicle(id);
  }

  private Map.Entry<String, Long> getReadTime() {
    return Iterables.getOnlyElement(
        Maps.filterKeys(
                cluster.client.listPositions(dataset.name),
                stream -> stream.matches("kafka-compaction/.*/\\d+"))
            .entrySet());
  }
}
