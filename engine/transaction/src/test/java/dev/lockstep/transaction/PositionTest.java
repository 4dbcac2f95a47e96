package dev.lockstep.transaction;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PositionTest extends WarehouseTestBase {
  private static final String RECORDS = "fleet.records";

  @BeforeEach
  void createRecords() {
    warehouse.execute("CREATE TABLE fleet.records (id BIGINT)");
  }

  @Test
  void racingConsumersCommitEachRecordOnce() {
    var _ =
        SystemScheduler.INSTANCE.mapConcurrently(List.of(1, 2, 3, 4, 5, 6), _ -> consumeUntil(100));

    assertThat(warehouse.query("SELECT count(*), count(DISTINCT id), max(id) FROM fleet.records"))
        .containsExactly("100|100|99");
  }

  @Test
  void recordsAMismatchAsTheOutcomeWhateverTheBase() {
    long oldVersion = warehouse.getLatestVersion();
    warehouse.commit(BaseVersion.OMITTED, createMove("s", null, 5L));
    List<CommitRequest> requests =
        Stream.of(BaseVersion.OMITTED, BaseVersion.LATEST, BaseVersion.of(oldVersion))
            .map(
                base ->
                    TestWarehouse.createRequest(
                        base,
                        List.of(),
                        DatasetRights.ALL,
                        Operation.Sql.of("INSERT INTO fleet.records VALUES (1)"),
                        createMove("s", null, 9L)))
            .toList();
    Runnable check =
        () ->
            requests.forEach(
                request ->
                    warehouse
                        .assertRefused(
                            ErrorCode.CONFLICT, () -> warehouse.getManager().commit(request))
                        .contains("stream 's' at position=5, but expected=null"));

    check.run();
    warehouse.commit(BaseVersion.OMITTED, createMove("s", 5L, null));
    check.run();

    assertThat(readTable(RECORDS)).isEmpty();
  }

  @Test
  void comparesWithTheLatestPositionAndNotWithThatOfTheBase() {
    long oldVersion = warehouse.getLatestVersion();
    warehouse.commit(BaseVersion.OMITTED, createMove("s", null, 5L), createMove("S", null, 0L));

    warehouse.commit(
        BaseVersion.of(oldVersion),
        createMove("s", 5L, 6L),
        Operation.Sql.of(
            "INSERT INTO fleet.records SELECT count(*) FROM information_schema.tables WHERE table_name IN ('s', 'records')"));

    assertThat(listPositions()).isEqualTo(Map.of("s", 6L, "S", 0L));
    assertThat(readTable(RECORDS)).containsExactly("1");
  }

  @Test
  void dropsPositionsWithTheirDataset() {
    warehouse.commit(BaseVersion.OMITTED, createMove("s", null, 5L));
    warehouse.commit(
        BaseVersion.OMITTED,
        createMove("t", null, 5L),
        Operation.Sql.of("DROP SCHEMA fleet CASCADE"));
    warehouse.assertRefused(
        ErrorCode.TABLE_NOT_FOUND,
        () -> warehouse.commit(BaseVersion.OMITTED, createMove("s", 5L, 6L)));

    warehouse.execute("CREATE SCHEMA fleet");

    assertThat(listPositions()).isEmpty();
  }

  @Test
  void listsTablesAndPoliciesAndDropsTheDatasetWithoutReadingPositions() {
    warehouse.execute("CREATE POLICY own ON fleet.records USING (id = 1)");
    Map<String, Long> expected =
        LongStream.range(0, 5000)
            .boxed()
            .collect(toMap(index -> "stream-" + index, index -> index));
    long version =
        warehouse.commit(
            BaseVersion.OMITTED,
            expected.entrySet().stream()
                .map(position -> createMove(position.getKey(), null, position.getValue()))
                .toArray(Operation[]::new));
    Snapshot stored = warehouse.getSnapshot(version);
    AtomicInteger nodeCount = new AtomicInteger();
    Snapshot snapshot =
        Snapshot.open(
            refs -> {
              nodeCount.addAndGet(refs.size());
              return stored.getReader().readNodes(refs);
            },
            version,
            stored.getRootRef());
    Dataset dataset = snapshot.findDataset("fleet").orElseThrow();

    assertThat(snapshot.listRelations(dataset))
        .map(Relation::name)
        .containsExactly("events", "records", "vehicles");
    assertThat(snapshot.listPolicies(dataset)).hasSize(1);
    assertThat(nodeCount).as("of more than 150 nodes").hasValueLessThan(12);
    assertThat(listPositions()).isEqualTo(expected);

    warehouse.assertRefused(ErrorCode.INVALID_SQL, () -> warehouse.execute("DROP SCHEMA fleet"));
    warehouse.execute("DROP SCHEMA fleet CASCADE", "CREATE SCHEMA fleet");
    assertThat(listPositions()).isEmpty();
  }

  @Test
  void needsTheRightToWriteTheDataset() {
    warehouse.assertRefused(
        ErrorCode.PERMISSION_DENIED,
        () ->
            warehouse
                .getManager()
                .commit(
                    TestWarehouse.createRequest(
                        BaseVersion.OMITTED,
                        List.of(),
                        DatasetRights.ofReader(AccessPolicy.ALLOW_ALL),
                        createMove("s", null, 1L))));
  }

  private long consumeUntil(long endOffset) {
    while (true) {
      Long expected = listPositions().get("s");
      long offset = expected == null ? 0 : expected;
      if (offset == endOffset) {
        return offset;
      }
      try {
        warehouse.commit(
            BaseVersion.LATEST,
            TestWarehouse.createAppend(RECORDS, "{'id':" + offset + "}"),
            createMove("s", expected, offset + 1));
      } catch (LockstepException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.CONFLICT);
      }
    }
  }

  private static Operation createMove(String stream, Long expected, Long next) {
    return new Operation.MovePosition(new Change.MovePosition("fleet", stream, expected, next));
  }

  private Map<String, Long> listPositions() {
    Snapshot snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    return Streams.stream(
            Relation.Position.listAll(
                snapshot.getReader(), snapshot.findDataset("fleet").orElseThrow()))
        .collect(toMap(Relation.Position::name, Relation.Position::value));
  }

  @Test
  void refusesRowsForAnotherDefinition() {
    long version = warehouse.getLatestVersion();
    var table = warehouse.getSnapshot(version).getTable(TableName.parse(RECORDS));
    Operation[] operations = {
      new Operation.CheckSchema(table.getName(), table.getId(), table.getSchema().id()),
      TestWarehouse.createAppend(RECORDS, "{'id':1}")
    };
    warehouse.commit(BaseVersion.LATEST, operations);

    warehouse.execute("ALTER TABLE fleet.records ADD COLUMN note JSON");

    warehouse
        .assertRefused(
            ErrorCode.INVALID_REQUEST, () -> warehouse.commit(BaseVersion.LATEST, operations))
        .contains("has changed");
    // The check passes on this snapshot, so only the sequencer can refuse the commit.
    warehouse.assertRefused(
        ErrorCode.CONFLICT, () -> warehouse.commit(BaseVersion.of(version), operations));
  }
}
