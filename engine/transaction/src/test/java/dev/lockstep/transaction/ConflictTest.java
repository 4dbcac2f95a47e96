package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createDelete;
import static dev.lockstep.transaction.TestWarehouse.createOverwrite;
import static dev.lockstep.transaction.TestWarehouse.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.format.schema.TableName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** In each case two commits have the same base, and {@code first} commits first. */
class ConflictTest extends WarehouseTestBase {
  private static final String INSERT_NO_ROWS =
      "INSERT INTO fleet.events SELECT id, trips FROM fleet.vehicles WHERE id = 77";

  static Stream<Arguments> listRowConflicts() {
    return Stream.of(
        Arguments.of("lost update", upsertVehicle(1), upsertVehicle(1), "changed key (id=1)"),
        Arguments.of("first insert of one key", upsertVehicle(2), upsertVehicle(2), "key (id=2)"),
        Arguments.of(
            "delete, upsert",
            createDelete(VEHICLES, "depot = 'North'"),
            upsertVehicle(1),
            "deleted key (id=1)"),
        Arguments.of(
            "upsert moves a row out",
            upsertVehicle(1),
            createDelete(VEHICLES, "depot = 'North'"),
            "replaced"),
        Arguments.of(
            "upsert moves a row in",
            upsertVehicle(2),
            createDelete(VEHICLES, "depot IS NULL"),
            "added"),
        Arguments.of(
            "append, overwrite",
            createAppend(EVENTS, "{'id':5}"),
            createOverwrite(EVENTS, "id = 5", ""),
            "added"),
        Arguments.of(
            "two overwrites",
            createOverwrite(EVENTS, "id = 5", "{'id':5}"),
            createOverwrite(EVENTS, "id = 5", "{'id':5}"),
            "added"),
        Arguments.of(
            "overlapping deletes",
            createDelete(EVENTS, "distance = 100"),
            createDelete(EVENTS, "id % 2 = 1"),
            "deleted"),
        Arguments.of(
            "delete by value",
            createDelete(EVENTS, "id = (SELECT 9)"),
            createDelete(EVENTS, "distance IS NULL"),
            "deleted"),
        Arguments.of(
            "two increments",
            createSql("UPDATE fleet.vehicles SET trips = trips + 1 WHERE id = 1"),
            createSql("UPDATE fleet.vehicles SET trips = trips + 1 WHERE depot = 'North'"),
            "key (id=1)"),
        Arguments.of(
            "two inserts",
            createSql("INSERT INTO fleet.vehicles (id) VALUES (2)"),
            createSql("INSERT INTO fleet.vehicles (id) VALUES (2)"),
            "key (id=2)"),
        Arguments.of(
            "skipped insert",
            createDelete(VEHICLES, "id = 1"),
            createSql("INSERT INTO fleet.vehicles (id) VALUES (1), (2) ON CONFLICT DO NOTHING"),
            "deleted"),
        Arguments.of(
            "source of an insert",
            createAppend(EVENTS, "{'id':9}"),
            createSql(
                "INSERT INTO fleet.vehicles (id) SELECT 100 + count(*) FROM fleet.events WHERE id = 9"),
            "added"));
  }

  static Stream<Arguments> listDefinitionConflicts() {
    return Stream.of(
        Arguments.of(
            "append, drop",
            createAppend(EVENTS, "{'id':5}"),
            createSql("DROP TABLE fleet.events"),
            "added"),
        Arguments.of(
            "drop, append",
            createSql("DROP TABLE fleet.events"),
            createAppend(EVENTS, "{'id':5}"),
            "dropped"),
        Arguments.of(
            "rename, append",
            createSql("ALTER TABLE fleet.events RENAME TO old"),
            createAppend(EVENTS, "{'id':5}"),
            "renamed"),
        Arguments.of(
            "drop column, append",
            createSql("ALTER TABLE fleet.events DROP distance"),
            createAppend(EVENTS, "{'id':5}"),
            "schema"),
        Arguments.of(
            "drop column, insert of no rows",
            createSql("ALTER TABLE fleet.events DROP distance"),
            createSql(INSERT_NO_ROWS),
            "schema"),
        Arguments.of(
            "drop, insert of no rows",
            createSql("DROP TABLE fleet.events"),
            createSql(INSERT_NO_ROWS),
            "dropped"),
        Arguments.of(
            "two added columns",
            createSql("ALTER TABLE fleet.events ADD a INT"),
            createSql("ALTER TABLE fleet.events ADD b INT"),
            "schema"),
        Arguments.of(
            "two creations",
            createSql("CREATE TABLE fleet.t (a INT)"),
            createSql("CREATE TABLE fleet.T (a INT)"),
            "exists"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource({"listRowConflicts", "listDefinitionConflicts"})
  void refusesSecondCommit(String name, Operation first, Operation second, String reason) {
    warehouse.execute("CREATE SCHEMA earlier");
    long conflictingVersion = warehouse.commit(initialBase, first);
    warehouse.execute("CREATE SCHEMA later");

    warehouse
        .assertRefused(ErrorCode.CONFLICT, () -> warehouse.commit(initialBase, second))
        .contains("fleet.", "version " + conflictingVersion, reason);
  }

  /** Most of these overlap in their bounds, so that only the rows can tell them apart. */
  static Stream<Arguments> listIndependentCommits() {
    return Stream.of(
        Arguments.of("appends", createAppend(EVENTS, "{'id':1}"), createAppend(EVENTS, "{'id':1}")),
        Arguments.of(
            "disjoint keys", createUpsert(VEHICLES, "{'id':1}, {'id':9}"), upsertVehicle(3)),
        Arguments.of(
            "disjoint predicates",
            createOverwrite(EVENTS, "id = 1", "{'id':1}"),
            createOverwrite(EVENTS, "id = 9", "{'id':9}")),
        Arguments.of(
            "append around a predicate",
            createAppend(EVENTS, "{'id':1}, {'id':9}"),
            createDelete(EVENTS, "id = 5")),
        Arguments.of(
            "predicates on other columns",
            createDelete(EVENTS, "distance = 100"),
            createDelete(EVENTS, "id = 9")),
        Arguments.of(
            "NULL matches nothing",
            createAppend(EVENTS, "{'id':1}"),
            createDelete(EVENTS, "distance % 2 <> 1")),
        Arguments.of(
            "upsert outside a predicate",
            upsertVehicle(3),
            createDelete(VEHICLES, "depot LIKE '%rth'")),
        Arguments.of(
            "delete of other keys", createDelete(VEHICLES, "depot = 'South'"), upsertVehicle(1)),
        Arguments.of("delete of nothing", createDelete(VEHICLES, "id = 2"), upsertVehicle(2)),
        Arguments.of(
            "overwrite, append",
            createOverwrite(EVENTS, "id = 1", ""),
            createAppend(EVENTS, "{'id':1}")),
        Arguments.of(
            "added column", createSql("ALTER TABLE fleet.vehicles ADD a INT"), upsertVehicle(1)),
        Arguments.of(
            "added column, insert of no rows",
            createSql("ALTER TABLE fleet.events ADD a INT"),
            createSql(INSERT_NO_ROWS)),
        Arguments.of(
            "append, insert of no rows",
            createAppend(EVENTS, "{'id':1}"),
            createSql(INSERT_NO_ROWS)),
        Arguments.of(
            "updates of other rows",
            createSql("UPDATE fleet.vehicles SET trips = 0 WHERE depot = 'South'"),
            createSql("UPDATE fleet.vehicles SET trips = 0 WHERE lower(depot) = 'north'")),
        Arguments.of(
            "ON CONFLICT on other keys",
            upsertVehicle(3),
            createSql(
                "INSERT INTO fleet.vehicles (id) VALUES (1), (9) ON CONFLICT DO UPDATE SET trips = 0")),
        Arguments.of(
            "MERGE on other keys",
            upsertVehicle(3),
            createSql(
                "MERGE INTO fleet.vehicles v USING fleet.events e ON (v.id = e.id AND e.id > 0) WHEN MATCHED AND v.id = 9 THEN DELETE")));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listIndependentCommits")
  void commitsBoth(String name, Operation first, Operation second) {
    warehouse.commit(initialBase, first);

    assertThat(warehouse.commit(initialBase, second)).isEqualTo(initialVersion + 2);
  }

  @Test
  void namesTheFirstOfTwoCommitsThatRemoveOneRow() {
    warehouse.commit(BaseVersion.LATEST, createDelete(VEHICLES, "depot = 'North'"));
    warehouse.commit(BaseVersion.LATEST, upsertVehicle(1));

    assertThatThrownBy(
            () -> warehouse.commit(initialBase, createDelete(VEHICLES, "depot = 'North'")))
        .hasMessageContaining("version %d deleted".formatted(initialVersion + 1));
  }

  @Test
  void refusesWriteSkewOnlyWithDeclaredReads() {
    List<DeclaredRead> reads =
        List.of(new DeclaredRead.Rows(TableName.parse(VEHICLES), "trips < 50"));
    warehouse.commit(initialBase, reads, createUpsert(VEHICLES, "{'id':1,'trips':99}"));
    Operation second = createUpsert(VEHICLES, "{'id':3,'trips':99}");

    warehouse.assertRefused(ErrorCode.CONFLICT, () -> warehouse.commit(initialBase, reads, second));

    assertThat(warehouse.commit(initialBase, second)).isEqualTo(initialVersion + 2);
  }

  @Test
  void refusesCommitWhoseDeclaredReadWasDropped() {
    warehouse.execute("DROP TABLE fleet.events");
    List<DeclaredRead> reads = List.of(new DeclaredRead.Rows(TableName.parse(EVENTS), "id = 77"));

    warehouse
        .assertRefused(
            ErrorCode.CONFLICT, () -> warehouse.commit(initialBase, reads, upsertVehicle(1)))
        .contains(EVENTS, "version " + (initialVersion + 1));
  }

  @Test
  void comparesWholeCompositeKeysOfWritesTooLargeForHashes() {
    long base =
        warehouse.execute("CREATE TABLE fleet.grid (x BIGINT, y VARCHAR, PRIMARY KEY (x, y))");
    String insert = "INSERT INTO fleet.grid SELECT range, (range + %d) %% 2 FROM range(20000)";
    warehouse.commit(BaseVersion.of(base), createSql(insert.formatted(0)));
    warehouse.commit(BaseVersion.of(base), createSql(insert.formatted(1)));

    warehouse
        .assertRefused(
            ErrorCode.CONFLICT,
            () ->
                warehouse.commit(
                    BaseVersion.of(base), createUpsert("fleet.grid", "{'x':7,'y':'0'}")))
        .contains("version %d changed key (x=7, y=0)".formatted(base + 2));
  }

  @Test
  void checksPredicateOnColumnThatTheCommitAdds() {
    warehouse.commit(initialBase, createAppend(EVENTS, "{'id':5}"));

    warehouse.assertRefused(
        ErrorCode.CONFLICT,
        () ->
            warehouse.commit(
                initialBase,
                createSql("ALTER TABLE fleet.events ADD fuel INT"),
                createSql("ALTER TABLE fleet.events RENAME TO trips"),
                createDelete("fleet.trips", "fuel IS NULL AND id = 5")));
  }

  @Test
  void commitsFortyTablesAmongStreamsOfSingleTableCommits() {
    List<String> tables = IntStream.range(0, 40).mapToObj(i -> "fleet.t" + i).toList();
    warehouse.execute(
        tables.stream()
            .map(table -> "CREATE TABLE " + table + " (id INT PRIMARY KEY, tag VARCHAR)")
            .toArray(String[]::new));
    AtomicBoolean isDone = new AtomicBoolean();
    List<CompletableFuture<Void>> streams =
        tables.stream()
            .limit(8)
            .map(
                table ->
                    CompletableFuture.runAsync(
                        () -> streamUpserts(table, isDone), Futures.VIRTUAL_THREADS))
            .toList();
    try {
      // Metadata cannot rule out that an upsert changes a row with this tag, so every one of the
      // small commits makes the large one validate again.
      warehouse.commit(
          BaseVersion.of(warehouse.getLatestVersion()),
          tables.stream()
              .map(table -> createOverwrite(table, "tag = 'large'", "{'id':0,'tag':'large'}"))
              .toArray(Operation[]::new));
      // This one truly conflicts with every small commit to its table, and must execute again.
      warehouse.execute("UPDATE fleet.t0 SET tag = tag || '!'");
    } finally {
      isDone.set(true);
      streams.forEach(Futures::await);
    }

    assertThat(readTable("fleet.t39")).containsExactly("0|large");
    assertThat(readTable("fleet.t0")).startsWith("0|large!");
  }

  private void streamUpserts(String table, AtomicBoolean isDone) {
    while (!isDone.get()) {
      warehouse.commit(BaseVersion.LATEST, createUpsert(table, "{'id':1,'tag':'small'}"));
    }
  }

  private static Operation upsertVehicle(int id) {
    return createUpsert(VEHICLES, "{'id':%d}".formatted(id));
  }

  private static Operation createSql(String sql) {
    return Operation.Sql.of(sql);
  }
}
