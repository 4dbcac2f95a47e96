package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.edit.ProvisionalSnapshots;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.TableScan;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.storage.RequestType;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowChangesTest extends EngineTestBase {
  @Test
  void deduplicatesBeforeFilteringOnANonKeyColumn() {
    warehouse.createTable("f.t", "k INTEGER, v VARCHAR", "k");
    warehouse.insert("f.t", row(1, "old"));
    warehouse.insert("f.t", row(1, "new"));
    assertThat(query("FROM f.t WHERE v = 'old'")).isEmpty();

    delete("f.t", "v = 'new'");
    assertThat(query("FROM f.t")).isEmpty();
  }

  @Test
  void keepsRowsForWhichAPredicateIsNull() {
    warehouse.createTable("f.t", "v VARCHAR");
    warehouse.insert("f.t", row("1"), row("x"), row((Object) null));
    delete("f.t", "v <> 'x'");
    assertThat(query("FROM f.t ORDER BY v")).isEqualTo("x;null");
  }

  @Test
  void ordersDeletesAndRowsWithinACommit() {
    warehouse.createTable("f.t", "v INTEGER");
    warehouse.write(
        "f.t",
        warehouse.stageRows("f.t", List.<Object[]>of(row(1))),
        bindDelete("f.t", "true"),
        warehouse.stageRows("f.t", List.<Object[]>of(row(2))));
    assertThat(query("FROM f.t")).isEqualTo("2");
    assertThat(warehouse.store.getByteCount(RequestType.GET))
        .isEqualTo(warehouse.getLastFileLocation("f.t").length());
  }

  @Test
  void appliesAPredicateOnARenamedWidenedOrDroppedColumn() {
    warehouse.createTable("f.t", "id INTEGER, v FLOAT");
    warehouse.insert("f.t", row(1, 0.1f), row(2, 0.2f));
    delete("f.t", "f.t.v = 0.1");

    warehouse.changeColumn("f.t", "v", "w", "DOUBLE");
    warehouse.insert("f.t", row(3, 1e300), row(1, 0.1));
    assertThat(query("SELECT id FROM f.t ORDER BY 1")).isEqualTo("1;2;3");

    warehouse.dropColumn("f.t", "w");
    warehouse.addColumn("f.t", "w", "VARCHAR");
    assertThat(query("FROM f.t ORDER BY 1")).isEqualTo("1,null;2,null;3,null");
  }

  @Test
  void doesNotFailOnAReplacedRow() {
    warehouse.createTable("f.t", "k INTEGER, v VARCHAR", "k");
    warehouse.insert("f.t", row(1, "not a number"));
    warehouse.insert("f.t", row(1, "5"));
    String sql = "SELECT k FROM f.t WHERE v::INT > 0";

    assertThat(query(sql)).isEqualTo("1");
    try (InternalSession session = engine.openSession(createContext())) {
      assertThat(format(session.query(session.bindSelect(sql, List.of())).readAllRows()))
          .isEqualTo("1");
    }
  }

  @Test
  void appliesThousandsOfPendingPredicates() {
    warehouse.createTable("f.t", "id INTEGER");
    warehouse.insert(
        "f.t", IntStream.range(0, 2_000).mapToObj(id -> row(id)).toArray(Object[][]::new));
    Map<Integer, ColumnType> types = Map.of(1, ColumnType.of(TypeKind.INTEGER));
    warehouse.write(
        "f.t",
        IntStream.range(0, 1_500)
            .mapToObj(
                id ->
                    new EntryContent.PredicateDelete(
                        new RowPredicate(
                            Filter.and(
                                List.of(
                                    Filter.equalTo(1, Value.ofLong(id)),
                                    id % 3 == 0 ? Filter.isNotNull(1) : Filter.all())),
                            types)))
            .toArray(EntryContent[]::new));
    assertThat(query("SELECT count(*), min(id) FROM f.t")).isEqualTo("500,1500");
  }

  @Test
  void joinsPredicatesOfOneShape() {
    warehouse.createTable("f.t", "id INTEGER, day DATE, name VARCHAR");
    LocalDate day = LocalDate.of(2027, 1, 7);
    Object[][] rows =
        IntStream.range(-5, 45)
            .mapToObj(id -> row(id, day.plusDays(id), "\"it's\\\n" + id))
            .toArray(Object[][]::new);
    warehouse.insert("f.t", rows);
    warehouse.insert("f.t", row(null, null, null));
    QueryContext afterFirstRound = null;
    for (int i = 0; i < 5; i++) {
      delete("f.t", "id IN (%d, -5) OR id = 99".formatted(i - 5));
      delete("f.t", "day = DATE '%s' AND id >= 1".formatted(day.plusDays(i)));
      delete("f.t", "name = " + SqlLiterals.render(rows[10 + i][2]));
      delete("f.t", "id > %d AND id <= %d".formatted(9 + 7 * i, 15 + 7 * i));
      delete("f.t", "day = TIMESTAMP '%s 01:00:00'".formatted(day));
      afterFirstRound = i == 0 ? createContext() : afterFirstRound;
    }
    warehouse.insert("f.t", rows[0]);

    assertThat(query("SELECT id FROM f.t ORDER BY id")).isEqualTo("-5;0;16;23;30;37;44;null");
    assertThat(query(afterFirstRound, "SELECT count(*), min(id) FROM f.t")).isEqualTo("43,-4");
  }

  @Test
  void readsFilesThatAreNotUploadedYet() {
    engine = openEngine(config -> config);
    warehouse.createTable("f.t", "v INTEGER");
    for (int value = 0; value < 3; value++) {
      Change write =
          warehouse.createWrite("f.t", warehouse.stageRows("f.t", List.<Object[]>of(row(value))));
      QueryContext context =
          QueryContext.builder(
                  ProvisionalSnapshots.apply(warehouse.getSnapshot(), List.of(write)),
                  AccessPolicy.ALLOW_ALL)
              .setLocalFiles(
                  location ->
                      Optional.ofNullable(warehouse.getStagedFiles().get(location))
                          .map(ByteBuffer::wrap))
              .build();
      assertThat(query(context, "FROM f.t")).isEqualTo(Integer.toString(value));
    }
    assertThat(query("FROM f.t")).isEmpty();
    assertThat(warehouse.store.getRequestCount()).isZero();
  }

  @Test
  void sessionReadsChosenEntriesAndWritesParquet() {
    warehouse.createTable("f.t", "k INTEGER, v VARCHAR", "k");
    warehouse.insert("f.t", row(1, "a"), row(2, "b"), row(3, "c"));
    warehouse.insert("f.t", row(2, "B"));
    delete("f.t", "v = 'c'");
    Table table = warehouse.getTable("f.t");
    List<FileEntry> oldest = table.listEntries(Filter.all()).subList(0, 1);
    Path written;

    try (InternalSession session = engine.openSession(createContext())) {
      assertThat(format(session.query("FROM " + session.bindLiveRows(table, oldest)).readAllRows()))
          .isEqualTo("1,a");
      assertThat(
              session
                  .query("FROM " + session.bindFiles(table.getSchema().getKeyColumns(), oldest))
                  .readAllRows())
          .hasSize(3)
          .contains(List.of(2, oldest.getFirst().sequence()));
      InternalSession.ParquetOutput output =
          session.copyToParquet(
              "FROM " + session.bindTable(table, Filter.all()), table.getSchema().columns(), 1_000);
      written = output.file().path();
      assertThat(output.rowCount()).isEqualTo(2);
      assertThat(
              format(
                  session
                      .query(
                          "SELECT name, field_id FROM parquet_schema('" + written + "') OFFSET 1")
                      .readAllRows()))
          .isEqualTo("c1,1;c2,2");
      session.execute("CREATE TEMP TABLE source AS SELECT 2 AS k");
      session.exposeRelation("source");
      assertThat(
              format(
                  session
                      .query(
                          session.bindSelect("SELECT v FROM source JOIN f.t USING (k)", List.of()))
                      .readAllRows()))
          .isEqualTo("B");
      assertThat(session.getScans()).extracting(TableScan::name).containsExactly(table.getName());
    }
    assertThat(written).doesNotExist();
  }
}
