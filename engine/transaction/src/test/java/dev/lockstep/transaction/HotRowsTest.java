package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.UnrecordedConflictException;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.common.Futures;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.PendingVersion;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.transaction.workspace.BoundTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Concurrent updates of the same rows build on each other before they are published. */
class HotRowsTest extends WarehouseTestBase {
  private static final int WRITER_COUNT = 16;
  private static final int KEY_COUNT = 3;

  /** One operation, and its effect on the values by key. */
  private record Step(Operation operation, Consumer<Map<Integer, Long>> effect) {}

  @Test
  void everyVersionEqualsTheCommitsInOrder() {
    warehouse.execute("CREATE TABLE fleet.totals (id INT PRIMARY KEY, n BIGINT)");
    SortedMap<Long, List<Step>> stepsByVersion = new ConcurrentSkipListMap<>();

    runWriters(
        writerIndex -> {
          Random random = new Random(writerIndex);
          for (int index = 0; index < 12; index++) {
            List<Step> steps = new ArrayList<>();
            do {
              steps.add(generateStep(random));
            } while (random.nextInt(3) == 0);
            Operation[] operations = steps.stream().map(Step::operation).toArray(Operation[]::new);
            stepsByVersion.put(warehouse.commit(BaseVersion.LATEST, operations), steps);
          }
        });

    assertThat(stepsByVersion).hasSize(WRITER_COUNT * 12);
    Map<Integer, Long> model = new HashMap<>();
    stepsByVersion.forEach(
        (version, steps) -> {
          steps.forEach(step -> step.effect().accept(model));
          assertThat(warehouse.query(version, "SELECT id || '=' || n FROM fleet.totals"))
              .as("version %d", version)
              .containsExactlyInAnyOrderElementsOf(
                  model.entrySet().stream().map(Object::toString).toList());
        });
  }

  @Test
  void incrementsOfOneRowShareMetadataPacks() {
    warehouse.execute("UPDATE fleet.vehicles SET trips = 0 WHERE id = 1");
    Map<Long, Object> packsByVersion = new ConcurrentSkipListMap<>();

    runWriters(
        _ -> {
          for (int index = 0; index < 10; index++) {
            long version =
                warehouse.execute("UPDATE fleet.vehicles SET trips = trips + 1 WHERE id = 1");
            packsByVersion.put(version, warehouse.getSnapshot(version).getRootRef().pack());
          }
        });

    assertThat(readTable(VEHICLES)).contains("1|North|" + WRITER_COUNT * 10);
    // An update that had to read a published version would be alone in its pack.
    assertThat(packsByVersion.values().stream().distinct().count()).isLessThan(WRITER_COUNT * 10);
  }

  @Test
  void refusesReadOfUnpublishedVersionOfAnotherEpoch() {
    Committer committer = warehouse.getCommitService().getCommitter();
    BoundTable table =
        BoundTable.of(
            warehouse.getSnapshot(initialVersion).getTable(new TableName("fleet", "vehicles")));
    TableRead read =
        new TableRead(
            table.toTarget(),
            List.of(RowPredicate.ALL_ROWS),
            false,
            new PendingVersion(/* epoch= */ 99, initialVersion + 1));
    ChangeSet changeSet = new ChangeSet(List.of(), new ReadSet(initialVersion, List.of(read)), "");
    Attempt attempt =
        ((OpenResult.Opened) committer.openAttempt("key", new Fingerprint(1))).attempt();

    assertThatThrownBy(
            () ->
                committer.submit(
                    attempt, changeSet, (_, _, _) -> Optional.empty(), ConflictRecording.NONE))
        .isInstanceOf(UnrecordedConflictException.class)
        .hasMessageContaining("the sequencer changed");
  }

  private void runWriters(Consumer<Integer> writer) {
    warehouse.delayPuts(Duration.ofMillis(20));
    var _ =
        Futures.mapConcurrently(
            IntStream.range(0, WRITER_COUNT).boxed().toList(),
            writerIndex -> {
              writer.accept(writerIndex);
              return true;
            },
            Futures.VIRTUAL_THREADS);
  }

  private static Step generateStep(Random random) {
    int key = random.nextInt(KEY_COUNT);
    long value = random.nextInt(1_000);
    String insert = "INSERT INTO fleet.totals AS t VALUES (%d, %d)".formatted(key, value);
    String update = "UPDATE fleet.totals SET n = %s WHERE id = " + key;
    return switch (random.nextInt(20)) {
      case 0 ->
          new Step(
              TestWarehouse.createDelete("fleet.totals", "id = " + key), rows -> rows.remove(key));
      case 1 ->
          new Step(
              TestWarehouse.createUpsert("fleet.totals", "{'id':%d,'n':%d}".formatted(key, value)),
              rows -> rows.put(key, value));
      case 2, 3 ->
          new Step(
              Operation.Sql.of(insert + " ON CONFLICT DO NOTHING"),
              rows -> rows.putIfAbsent(key, value));
      case 4, 5, 6, 7, 8, 9 ->
          new Step(
              Operation.Sql.of(insert + " ON CONFLICT DO UPDATE SET n = t.n + excluded.n"),
              rows -> rows.merge(key, value, Long::sum));
      // It does not commute with the others, so the order shows.
      case 10, 11, 12, 13 ->
          new Step(
              Operation.Sql.of(update.formatted(value + " - n")),
              rows -> rows.computeIfPresent(key, (_, total) -> value - total));
      default ->
          new Step(
              Operation.Sql.of(update.formatted("n + " + value)),
              rows -> rows.computeIfPresent(key, (_, total) -> total + value));
    };
  }
}
