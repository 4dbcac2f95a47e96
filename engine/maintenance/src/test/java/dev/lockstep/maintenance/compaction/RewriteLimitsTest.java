package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.RowGroup;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a table holds can be rewritten, into files of bounded size. */
class RewriteLimitsTest {
  private static final ColumnType BIGINT = ColumnType.of(TypeKind.BIGINT);
  private static final ColumnType VARCHAR = ColumnType.of(TypeKind.VARCHAR);
  private static final String UNPAIRED_JSON = "[\"ok \\ud83d\"]";

  @TempDir Path directory;
  private MaintainedWarehouse warehouse;

  @AfterEach
  void stopWarehouse() {
    warehouse.close();
  }

  /** Each type, with an expression of the row number {@code i} that is unique where it can be. */
  static List<Arguments> listTypes() {
    return List.of(
        Arguments.of(ColumnType.of(TypeKind.BOOLEAN), "i % 2 = 0"),
        Arguments.of(ColumnType.of(TypeKind.SMALLINT), "i - 1000"),
        Arguments.of(ColumnType.of(TypeKind.INTEGER), "i - 1000"),
        Arguments.of(BIGINT, "i - 1000"),
        Arguments.of(ColumnType.of(TypeKind.FLOAT), "i - 1000"),
        Arguments.of(ColumnType.of(TypeKind.DOUBLE), "i - 1000"),
        Arguments.of(ColumnType.ofDecimal(9, 2), "i - 1000"),
        Arguments.of(ColumnType.ofDecimal(38, 2), "i - 1000"),
        Arguments.of(VARCHAR, "i"),
        Arguments.of(ColumnType.of(TypeKind.JSON), "i::VARCHAR"),
        Arguments.of(ColumnType.of(TypeKind.BLOB), "encode(i::VARCHAR)"),
        Arguments.of(ColumnType.of(TypeKind.UUID), "md5(i::VARCHAR)"),
        Arguments.of(ColumnType.of(TypeKind.DATE), "DATE '1969-01-01' + i::INTEGER"),
        Arguments.of(ColumnType.of(TypeKind.TIMESTAMP), "make_timestamp(i - 1000)"),
        Arguments.of(ColumnType.of(TypeKind.TIMESTAMPTZ), "to_timestamp(i - 1000)"));
  }

  /** A merge that sorts strings runs in DuckDB. */
  @ParameterizedTest
  @MethodSource("listTypes")
  void dividesRewriteByColumnOfAnyType(ColumnType type, String expression) {
    warehouse = new MaintainedWarehouse(directory, /* maxOutputBytes= */ 32 << 10);
    List<Column> columns =
        List.of(new Column(1, "id", type, false), new Column(2, "name", VARCHAR, true));
    List<TableSchema> schemas = new ArrayList<>();
    if (type.kind() != TypeKind.BOOLEAN && type.kind() != TypeKind.JSON) {
      schemas.add(TableSchema.create(columns, List.of(1), List.of(2)));
    }
    if (type.kind() != TypeKind.JSON) {
      schemas.add(TableSchema.create(columns, List.of(), List.of(1, 2)));
    }
    schemas.add(TableSchema.create(columns, List.of(), List.of()));
    for (TableSchema schema : schemas) {
      TableName table = warehouse.createTable("rows" + schemas.indexOf(schema), schema);
      insertRows(
          table,
          "SELECT %s AS c1, md5(i::VARCHAR) AS c2 FROM range(4000) r(i)".formatted(expression));
      warehouse.deleteRows(table, "name < '1'");
      List<List<Object>> expected = computeDigest(table);
      warehouse.scheduler.setWallClockShift(Duration.ofHours(1 + schemas.indexOf(schema)));

      warehouse.compactUntilIdle(Long.MAX_VALUE - 1, /* maxRoundCount= */ 20);

      assertThat(warehouse.getTable(table).listEntries(Filter.all()))
          .hasSizeGreaterThan(1)
          .noneMatch(FileEntry::isDelete);
      assertThat(computeDigest(table)).isEqualTo(expected);
    }
  }

  /** Clustering by the string makes DuckDB write the output. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void boundsRowGroupsOfAdjacentLongValues(int clusteringId) {
    warehouse = new MaintainedWarehouse(directory);
    int valueCount = clusteringId == 1 ? 100 : 150;
    TableName table =
        warehouse.createTable(
            "events",
            TableSchema.create(
                List.of(
                    new Column(1, "code", BIGINT, true),
                    new Column(2, "kind", VARCHAR, true),
                    new Column(3, "payload", VARCHAR, true)),
                List.of(),
                List.of(clusteringId)));
    insertRows(
        table,
        """
        SELECT is_long::BIGINT AS c1, is_long::VARCHAR AS c2,
          CASE WHEN is_long THEN i || repeat('x', 1000000) END AS c3
        FROM (SELECT i, i %% 1000 = 0 AS is_long FROM range(%d) r(i))
        """
            .formatted(valueCount * 1_000));
    List<List<Object>> expected = computeDigest(table);
    assertThat(listRowGroups(table)).allMatch(group -> group.getTotal_byte_size() <= 128 << 20);
    alterTable(table, schema -> schema.requestClustering(List.of(clusteringId)));

    warehouse.compactFully();

    assertThat(listRowGroups(table)).allMatch(group -> group.getTotal_byte_size() <= 40 << 20);
    assertThat(computeDigest(table)).isEqualTo(expected);
  }

  @Test
  void rewritesManyAdjacentLongValuesWithinQueryMemory() {
    warehouse =
        new MaintainedWarehouse(
            directory,
            DatasetCompactor.DEFAULT_MAX_OUTPUT_BYTES,
            QueryConfig.builder(directory.resolve("query"))
                .setThreadCount(16)
                .setMemoryLimitBytes(1536L << 20)
                .build());
    List<Column> columns =
        List.of(new Column(1, "kind", VARCHAR, true), new Column(2, "payload", VARCHAR, true));
    TableName table =
        warehouse.createTable("events", TableSchema.create(columns, List.of(), List.of(1)));
    insertRows(
        table,
        """
        SELECT lpad(i::VARCHAR, 6, '0') AS c1,
          CASE WHEN i < 2800 THEN i || repeat('x', 75000) END AS c2
        FROM range(500000) r(i)
        """);
    List<List<Object>> expected = computeDigest(table);
    alterTable(table, schema -> schema.requestClustering(List.of(1)));

    warehouse.compactFully();

    assertThat(listFiles(table))
        .allMatch(file -> file.schemaId() == warehouse.getTable(table).getSchema().id());
    assertThat(computeDigest(table)).isEqualTo(expected);
  }

  @Test
  void rewritesLongValuesOfTwoTablesOneAtATime() throws InterruptedException {
    warehouse = new MaintainedWarehouse(directory);
    List<Column> columns =
        List.of(new Column(1, "kind", VARCHAR, true), new Column(2, "payload", VARCHAR, true));
    // Three copies of a table's two values exceed half of the eighth of the heap that merges get.
    long valueLength = Runtime.getRuntime().maxMemory() / 80;
    List<Thread> compactors = new ArrayList<>();
    for (String name : List.of("first", "second")) {
      TableName table =
          warehouse.createTable(name, TableSchema.create(columns, List.of(), List.of()));
      insertRows(
          table,
          "SELECT i::VARCHAR AS c1, i || repeat('x', %d) AS c2 FROM range(2) r(i)"
              .formatted(valueLength));
      alterTable(table, schema -> schema.requestClustering(List.of(1)));
      compactors.add(
          Thread.ofPlatform()
              .unstarted(
                  () ->
                      warehouse.compactor.compactLargeFiles(
                          warehouse.getLatest(),
                          warehouse.getTable(table),
                          Long.MAX_VALUE - 1,
                          () -> {})));
    }
    AtomicInteger uploadCount = new AtomicInteger();
    AtomicInteger overlappingUploadCount = new AtomicInteger(-1);
    Thread second = compactors.getLast();
    warehouse.store.runBeforeEachUpload(
        () -> {
          if (uploadCount.incrementAndGet() == 1) {
            second.start();
            while (second.isAlive() && !isWaitingForMemory(second)) {
              LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            }
            overlappingUploadCount.set(uploadCount.get() - 1);
          }
        });

    compactors.getFirst().start();
    for (Thread compactor : compactors) {
      compactor.join();
    }

    assertThat(overlappingUploadCount).hasValue(0);
    assertThat(warehouse.metrics.compactionCount.sum()).isEqualTo(2);
  }

  private static boolean isWaitingForMemory(Thread thread) {
    return thread.getState() == Thread.State.WAITING
        && Stream.of(thread.getStackTrace())
            .map(StackTraceElement::getClassName)
            .dropWhile(name -> !name.startsWith("dev.lockstep."))
            .limit(1)
            .anyMatch(MergeMemory.class.getName()::equals);
  }

  @Test
  void rewritesOversizedFileOfEarlierRelease() {
    TableName table =
        createTableWithOneRowGroup(/* valueCount= */ 140, /* valueLength= */ 1_000_000);
    List<List<Object>> expected = computeDigest(table);

    warehouse.compactFully();

    assertThat(listRowGroups(table)).allMatch(group -> group.getTotal_byte_size() <= 128 << 20);
    assertThat(computeDigest(table)).isEqualTo(expected);
  }

  @Test
  void keepsOversizedFileWhoseRewriteCouldBeOversized() {
    TableName table =
        createTableWithOneRowGroup(/* valueCount= */ 8, /* valueLength= */ 17_000_000);
    List<DataFile> files = listFiles(table);

    warehouse.compactFully();

    assertThat(listFiles(table)).isEqualTo(files);
  }

  /** The table has one sealed file. */
  private TableName createTableWithOneRowGroup(int valueCount, int valueLength) {
    warehouse = new MaintainedWarehouse(directory);
    TableSchema schema =
        TableSchema.create(List.of(new Column(1, "payload", VARCHAR, true)), List.of(), List.of());
    TableName name = warehouse.createTable("documents", schema);
    ObjIntConsumer<ColumnBuffer> filler =
        (values, _) ->
            IntStream.range(0, valueCount)
                .forEach(i -> values.addString(i + "x".repeat(valueLength)));
    warehouse.commit(
        stager -> {
          DataFile file =
              stager
                  .withoutPacking()
                  .stageFile(
                      schema, valueCount, encoder -> encoder.writeRowGroup(valueCount, filler));
          return List.of(
              new Change.WriteRows(
                  TableTarget.of(warehouse.getTable(name)),
                  List.of(new EntryContent.Rows(file)),
                  null));
        });
    warehouse.compact(warehouse.getLatest(), -1);
    assertThat(listFiles(name)).extracting(DataFile::level).containsExactly(1);
    assertThat(listRowGroups(name)).allMatch(group -> group.getTotal_byte_size() > 128 << 20);
    return name;
  }

  /** The long values are adjacent in the range column, or equal on it. */
  @ParameterizedTest
  @ValueSource(strings = {"100000 + i", "i >= 200"})
  void dividesRewriteByBytes(String expression) {
    long maxOutputBytes = 256 << 10;
    warehouse = new MaintainedWarehouse(directory, maxOutputBytes);
    List<Column> columns =
        List.of(new Column(1, "code", VARCHAR, true), new Column(2, "payload", VARCHAR, true));
    TableName table =
        warehouse.createTable("events", TableSchema.create(columns, List.of(), List.of(1)));
    insertRows(
        table,
        "SELECT %s AS c1, CASE WHEN i < 200 THEN i || repeat('x', 50000) END AS c2 FROM range(20000) r(i)"
            .formatted(expression));
    List<List<Object>> expected = computeDigest(table);
    alterTable(table, schema -> schema.requestClustering(List.of(1)));

    warehouse.compact(warehouse.getLatest(), -1);

    assertThat(listFiles(table))
        .hasSizeGreaterThan(1)
        .allMatch(file -> file.decodedBytes() <= 6 * maxOutputBytes);
    assertThat(computeDigest(table)).isEqualTo(expected);
  }

  @Test
  void rewritesFileWithFalseRowCount() {
    warehouse = new MaintainedWarehouse(directory);
    TableName name = warehouse.createTable("events", false);
    Table table = warehouse.getTable(name);
    warehouse.commit(
        stager -> {
          var write =
              (Change.WriteRows)
                  warehouse.stageRows(
                      stager, name, List.of(MaintainedWarehouse.createRow(1, 1L, "a")));
          DataFile file = write.contents().getFirst().findFile().orElseThrow();
          DataFile inflated =
              new DataFile(
                      file.location(),
                      3_000_000_000L,
                      file.schemaId(),
                      file.columnIds(),
                      List.of(),
                      file.bounds())
                  .withDecodedBytes(file.decodedBytes());
          return List.of(
              new Change.WriteRows(
                  TableTarget.of(table), List.of(new EntryContent.Rows(inflated)), null));
        });

    warehouse.compactFully();

    assertThat(listFiles(name)).extracting(DataFile::rowCount).containsExactly(1L);
  }

  @Test
  void rewritesStoredJsonThatDuckDbRefuses() {
    TableName table = createTableWithUnpairedSurrogate();
    warehouse.deleteRows(table, "name = '7'");
    alterTable(table, schema -> schema.requestClustering(List.of(1)));

    warehouse.compactFully();

    Table rewritten = warehouse.getTable(table);
    assertThat(rewritten.findSummary().orElseThrow().rowCount()).isEqualTo(1_999);
    assertThat(warehouse.readRows(table)).hasSize(1_999).contains(List.of("1", UNPAIRED_JSON));
  }

  @Test
  void passesStoredJsonWithUnpairedSurrogateToDuckDb() {
    TableName table = createTableWithUnpairedSurrogate();

    assertThat(computeDigest(table).getFirst().getFirst()).isEqualTo(2_000L);
  }

  /** Bypasses the check of ingest, which older releases did not have. */
  private TableName createTableWithUnpairedSurrogate() {
    warehouse = new MaintainedWarehouse(directory, /* maxOutputBytes= */ 8 << 10);
    TableSchema schema =
        TableSchema.create(
            List.of(
                new Column(1, "name", VARCHAR, true),
                new Column(2, "attributes", ColumnType.of(TypeKind.JSON), true)),
            List.of(),
            List.of(1));
    TableName name = warehouse.createTable("events", schema);
    List<Object[]> rows =
        IntStream.range(0, 2_000)
            .mapToObj(id -> new Object[] {String.valueOf(id), id == 1 ? UNPAIRED_JSON : "[1]"})
            .toList();
    warehouse.commit(
        stager -> {
          DataFile file =
              stager
                  .withoutPacking()
                  .stageFile(schema, rows.size(), encoder -> encoder.writeRowGroup(rows));
          return List.of(
              new Change.WriteRows(
                  TableTarget.of(warehouse.getTable(name)),
                  List.of(new EntryContent.Rows(file)),
                  null));
        });
    return name;
  }

  @Test
  void splitsLargeRowGroupWithEveryType() {
    warehouse = new MaintainedWarehouse(directory);
    List<Column> columns = new ArrayList<>(List.of(new Column(1, "payload", VARCHAR, false)));
    StringBuilder sql = new StringBuilder("SELECT i || repeat('x', 50000) AS c1");
    for (Arguments arguments : listTypes()) {
      int id = columns.size() + 1;
      ColumnType type = (ColumnType) arguments.get()[0];
      columns.add(new Column(id, "value" + id, type, true));
      sql.append(
          ", CASE WHEN i %% 7 > 0 THEN (%s)::%s ELSE TRY_CAST(['-infinity', 'infinity', 'NaN'][i %% 4] AS %2$s) END AS c%d"
              .formatted(arguments.get()[1], type, id));
    }
    sql.append(" FROM range(3000) r(i)");
    TableName table =
        warehouse.createTable("documents", TableSchema.create(columns, List.of(), List.of()));

    insertRows(table, sql.toString());

    assertThat(listRowGroups(table)).allMatch(group -> group.getTotal_byte_size() <= 40 << 20);
    assertThat(computeDigest(table)).isEqualTo(computeDigest("(" + sql + ")"));
  }

  @Test
  void refusesValueThatNoNodeCouldRead() {
    warehouse = new MaintainedWarehouse(directory);
    TableName table = warehouse.createTable("events", false);

    assertThatThrownBy(
            () -> insertRows(table, "SELECT 1 AS c1, 1 AS c2, repeat('x', 135000000) AS c3"))
        .hasMessage(
            "column 'payload' has a value of 135000000 bytes, above the limit of 134217728");
  }

  @Test
  void countsColumnsThatInputsLack() {
    long maxOutputBytes = 256 << 10;
    warehouse = new MaintainedWarehouse(directory, maxOutputBytes);
    TableName table = warehouse.createTable("events", false);
    insertRows(table, "SELECT i AS c1, 1 AS c2, '' AS c3 FROM range(10000) r(i)");
    warehouse.compactFully();
    alterTable(
        table,
        schema -> {
          List<Column> columns = new ArrayList<>(schema.columns());
          for (int id = 4; id < 74; id++) {
            columns.add(new Column(id, "added" + id, BIGINT, true));
          }
          return schema.evolve(columns, List.of());
        });
    alterTable(table, schema -> schema.requestClustering(List.of(1)));

    warehouse.compact(warehouse.getLatest(), -1);

    assertThat(listFiles(table))
        .allMatch(file -> file.columnIds().size() == 73)
        .allMatch(file -> file.decodedBytes() <= 5 * maxOutputBytes);
    assertThat(warehouse.readRows(table)).hasSize(10_000);
  }

  @Test
  void scansNoColumnsThatNarrowInputsLack() {
    warehouse = new MaintainedWarehouse(directory, /* maxOutputBytes= */ 32 << 10);
    TableName name = warehouse.createTable("events", true);
    insertRows(name, "SELECT i AS c1, 1 AS c2, i AS c3 FROM range(4000) r(i)");
    List<Column> columns = new ArrayList<>(warehouse.getTable(name).getSchema().columns());
    StringBuilder sql = new StringBuilder("SELECT i * 10 AS c1, 2 AS c2, '' AS c3");
    for (Arguments arguments : listTypes()) {
      int id = columns.size() + 1;
      columns.add(new Column(id, "added" + id, (ColumnType) arguments.get()[0], true));
      sql.append(", %s AS c%d".formatted(arguments.get()[1], id));
    }
    alterTable(name, schema -> schema.evolve(columns, List.of()));
    insertRows(name, sql + " FROM range(500) r(i)");
    Table table = warehouse.getTable(name);
    List<List<Object>> expected = computeDigest(name);

    List<Integer> scannedCounts = new ArrayList<>();
    try (InternalSession session = openSession()) {
      InternalSession recorder =
          Reflection.newProxy(
              InternalSession.class,
              (_, method, arguments) -> {
                scannedCounts.add(((List<?>) arguments[1]).size());
                return method.invoke(session, arguments);
              });
      String relation =
          RewriteInputs.bindLiveRows(recorder, table, columns, table.listEntries(Filter.all()));
      assertThat(computeDigest(session, relation)).isEqualTo(expected);
    }
    assertThat(scannedCounts).containsExactlyInAnyOrder(3, columns.size());

    alterTable(name, schema -> schema.requestClustering(List.of(3)));
    warehouse.compactUntilIdle(Long.MAX_VALUE - 1, /* maxRoundCount= */ 50);
    assertThat(computeDigest(name)).isEqualTo(expected);
  }

  private void alterTable(TableName name, UnaryOperator<TableSchema> change) {
    Table table = warehouse.getTable(name);
    warehouse.commit(
        _ ->
            List.of(new Change.AlterTable(TableTarget.of(table), change.apply(table.getSchema()))));
  }

  /** Writes one file with DuckDB, as DML does. */
  private void insertRows(TableName name, String sql) {
    Table table = warehouse.getTable(name);
    try (InternalSession session = openSession()) {
      var output = session.copyToParquet(sql, table.getSchema().columns(), 122_880);
      warehouse.commit(
          stager -> {
            DataFile file = stager.adoptStandaloneFile(table.getSchema(), output.file()).file();
            return List.of(
                new Change.WriteRows(
                    TableTarget.of(table), List.of(new EntryContent.Rows(file)), null));
          });
    }
  }

  private InternalSession openSession() {
    return warehouse.engine.openSession(
        QueryContext.builder(warehouse.getLatest(), AccessPolicy.ALLOW_ALL)
            .setTimeout(Duration.ofMinutes(5))
            .build());
  }

  private List<List<Object>> computeDigest(TableName name) {
    try (InternalSession session = openSession()) {
      return computeDigest(session, session.bindTable(warehouse.getTable(name), Filter.all()));
    }
  }

  private List<List<Object>> computeDigest(String relation) {
    try (InternalSession session = openSession()) {
      return computeDigest(session, relation);
    }
  }

  private static List<List<Object>> computeDigest(InternalSession session, String relation) {
    return session.query("SELECT count(*), sum(hash(t)) FROM " + relation + " t").readAllRows();
  }

  private List<DataFile> listFiles(TableName name) {
    return warehouse.getTable(name).listEntries(Filter.all()).stream()
        .map(FileWeights::getFile)
        .toList();
  }

  private List<RowGroup> listRowGroups(TableName name) {
    return listFiles(name).stream()
        .map(file -> warehouse.objects.getObject(file.location().objectKey()))
        .flatMap(content -> ParquetFooter.read(content).getRowGroups().stream())
        .toList();
  }
}
