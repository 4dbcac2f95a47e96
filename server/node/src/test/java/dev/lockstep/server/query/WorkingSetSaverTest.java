package dev.lockstep.server.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.ResultFormat;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WorkingSetSaverTest {
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(10);
  private static final int ROUNDS_PER_PERIOD =
      (int) RetentionPolicy.DEFAULT.period().dividedBy(ROUND_INTERVAL);

  private Duration elapsedTime = Duration.ZERO;
  private final InstantSource wallClock = () -> Instant.EPOCH.plus(elapsedTime);
  private final ObjectStore objects = new InMemoryObjectStore();
  private final WorkingSetStore store = new WorkingSetStore(objects);
  private WorkingSets workingSets = new WorkingSets(wallClock);
  private WorkingSetSaver saver = createSaver();

  @Test
  void keepsOneObjectPerDatasetAndRewritesItRarely() {
    recordQuery("d", "SELECT 1");
    Set<String> keys = new HashSet<>();
    for (int round = 0; round < ROUNDS_PER_PERIOD; round++) {
      var newerSet = workingSets.getWorkingSet("d").toBuilder();
      newerSet.getQueriesBuilder(0).setTimeMillis(wallClock.millis());
      workingSets.addQueries("d", newerSet.build());

      runRounds(1);

      assertThat(store.listSets()).hasSize(1);
      keys.add(store.listSets().getFirst().key());
    }
    assertThat(keys).hasSizeBetween(12, 15);
  }

  @Test
  void doesNotRewriteAnUnchangedSet() {
    recordQuery("d", "SELECT 1");
    runRounds(1);
    var expectedSets = store.listSets();

    runRounds(60);

    assertThat(store.listSets()).hasSize(1).isEqualTo(expectedSets);
  }

  @Test
  void erasesALiteralThatRestartedNodesHaveAdopted() {
    recordQuery("d", "SELECT 'deleted value'");
    runRounds(1);
    assertThat(readObjects()).singleElement().asString().contains("deleted value");

    for (int restartCount = 0; restartCount < 6; restartCount++) {
      workingSets = new WorkingSets(wallClock);
      saver = createSaver();
      for (var set : store.listSets()) {
        workingSets.addQueries(set.dataset(), store.readSet(set).orElseThrow());
      }
      runRounds(ROUNDS_PER_PERIOD / 5);
    }

    assertThat(readObjects()).isEmpty();
    assertThat(workingSets.getWorkingSet("d").getQueriesList()).isEmpty();
  }

  @Test
  void storesOtherDatasetsBesideOneWhoseNameExceedsAKey() {
    recordQuery("x".repeat(1024), "SELECT 1");
    recordQuery("../é d", "SELECT 1");

    runRounds(1);

    assertThat(store.listSets()).map(WorkingSetStore.StoredSet::dataset).containsExactly("../é d");
  }

  private WorkingSetSaver createSaver() {
    return new WorkingSetSaver(
        workingSets, store, () -> RetentionPolicy.DEFAULT, () -> elapsedTime.toNanos(), wallClock);
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      elapsedTime = elapsedTime.plus(ROUND_INTERVAL);
      saver.expireQueries(/* isCollector= */ true);
      saver.writeChangedSets();
    }
  }

  private List<String> readObjects() {
    return objects
        .streamObjects("")
        .map(object -> new String(objects.getObject(object.key()), ISO_8859_1))
        .toList();
  }

  private void recordQuery(String dataset, String sql) {
    QueryRequest request =
        new QueryRequest(
            List.of(SqlStatement.of(sql)),
            new ReadSource.Selected(new VersionSelector.Latest()),
            ResultFormat.JSON,
            /* defaultDataset= */ null,
            /* timeout= */ null,
            ExpectedSchemas.NONE,
            /* now= */ null);
    workingSets.recordQuery(dataset, new Principal("admin", Grants.ADMIN), request, List.of());
  }
}
