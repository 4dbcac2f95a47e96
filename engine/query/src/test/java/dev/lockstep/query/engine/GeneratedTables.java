package dev.lockstep.query.engine;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tables with a column of each {@link GeneratedType}, and a random history of upserts and deletes.
 * Each version is stored in a schema of plain DuckDB, and in several datasets with different file
 * layouts, which decide the order of rows, the batches and what can be pruned. The first dataset is
 * never compacted. The others are at random versions, the second into one file, and the rest into
 * files that are sorted by random columns. {@link #PADDED_DATASET} has large files, which have
 * deleted rows at every second version.
 */
final class GeneratedTables {
  static final int VERSION_COUNT = 6;
  static final String PADDED_DATASET = "padded";
  static final int LARGE_KEY_COUNT = Integer.getInteger("executor.rows", 7_000);
  private static final List<GeneratedType> TYPES = List.of(GeneratedType.values());

  private static final int LAYOUT_COUNT = Integer.getInteger("executor.layouts", 3);

  private record TableSpec(String name, int keyCount, boolean hasPrimaryKey, int weight) {}

  private static final List<TableSpec> TABLES =
      List.of(
          new TableSpec("tiny", 6, true, 2),
          new TableSpec("small", 40, true, 4),
          new TableSpec("unkeyed", 25, false, 3),
          new TableSpec("large", LARGE_KEY_COUNT, true, 1));

  private final TestWarehouse warehouse;
  private final QueryEngine engine;
  private final ReferenceResults reference;
  private final Random random;

  /** Separate, so that the rows and statements of a seed do not depend on the number of layouts. */
  private final Random layoutRandom;

  private final List<StatementGenerator.Source> sources;
  private final List<Snapshot> snapshots = new ArrayList<>();

  GeneratedTables(
      TestWarehouse warehouse, QueryEngine engine, ReferenceResults reference, Random random)
      throws SQLException {
    this.warehouse = warehouse;
    this.engine = engine;
    this.reference = reference;
    this.random = random;
    this.layoutRandom = new Random(random.nextLong());
    this.sources = createTables();
    for (int version = 0; version < VERSION_COUNT; version++) {
      reference.execute("CREATE SCHEMA v" + version);
      for (TableSpec table : TABLES) {
        upsertRows(table);
        for (String name : listNames(table).subList(2, LAYOUT_COUNT)) {
          if (layoutRandom.nextBoolean()) {
            sortFiles(table, name);
          }
        }
        deleteRows(table);
        if (layoutRandom.nextInt(3) == 0) {
          warehouse.compact(engine, listNames(table).get(1));
        }
        if (version % 2 == 0) {
          writePaddedFile(table);
        }
        reference.execute("CREATE TABLE v%d.%2$s AS FROM main.%2$s".formatted(version, table.name));
      }
      snapshots.add(warehouse.getSnapshot());
    }
  }

  List<StatementGenerator.Source> getSources() {
    return sources;
  }

  /** Returns a context for each file layout. */
  List<QueryContext> listContexts(int version) {
    QueryContext context = QueryContext.of(snapshots.get(version), AccessPolicy.ALLOW_ALL);
    return listDatasets().map(name -> context.toBuilder().setDefaultDataset(name).build()).toList();
  }

  /** Gives every table the policy {@code condition}, after all versions. */
  void createPolicies(String condition) {
    TABLES.forEach(
        table -> listNames(table).forEach(name -> warehouse.editPolicy(name, "tenant", condition)));
  }

  /** Deletes the rows that fail {@code condition} from each version of the reference. */
  void restrictReference(String condition) throws SQLException {
    for (int version = 0; version < VERSION_COUNT; version++) {
      for (TableSpec table : TABLES) {
        reference.execute(
            "CREATE OR REPLACE TABLE v%1$d.%2$s AS FROM v%1$d.%2$s WHERE %3$s"
                .formatted(version, table.name, condition));
      }
    }
  }

  private static List<String> listNames(TableSpec table) {
    return Stream.concat(listDatasets(), Stream.of(PADDED_DATASET))
        .map(dataset -> dataset + "." + table.name)
        .toList();
  }

  private static Stream<String> listDatasets() {
    return IntStream.range(0, LAYOUT_COUNT).mapToObj(index -> "layout_" + index);
  }

  private List<StatementGenerator.Source> createTables() throws SQLException {
    List<StatementGenerator.Term> columns =
        new ArrayList<>(List.of(new StatementGenerator.Term("id", GeneratedType.INTEGER)));
    TYPES.forEach(
        type ->
            columns.add(new StatementGenerator.Term(Ascii.toLowerCase(type.name()) + "_", type)));
    String definitions =
        columns.stream()
            .map(column -> column.sql() + " " + column.type().sql)
            .collect(joining(", "));
    List<StatementGenerator.Source> created = new ArrayList<>();
    for (TableSpec table : TABLES) {
      List<String> names = listNames(table);
      for (int layout = 0; layout < names.size(); layout++) {
        warehouse.createClusteredTable(
            names.get(layout),
            definitions,
            listClusteringIds(layout),
            table.hasPrimaryKey ? new String[] {"id"} : new String[0]);
      }
      reference.execute("CREATE TABLE %s (%s)".formatted(table.name, definitions));
      // Statements that use few columns often filter, join and group by the same one.
      for (int i = 0; i < 3 * table.weight; i++) {
        created.add(
            new StatementGenerator.Source(
                table.name,
                columns.stream()
                    .filter(
                        column ->
                            column.sql().equals(created.size() % 2 == 0 ? "integer_" : "code_")
                                || random.nextInt(4) == 0)
                    .toList(),
                table.keyCount));
      }
    }
    created.add(
        new StatementGenerator.Source(
            "range(5, -3, -2)",
            List.of(new StatementGenerator.Term("range", GeneratedType.BIGINT)),
            4));
    created.add(
        new StatementGenerator.Source(
            "(FROM (VALUES (1, 'a'), (NULL, 'BB'), (2, NULL)) v(n, s))",
            List.of(
                new StatementGenerator.Term("n", GeneratedType.INTEGER),
                new StatementGenerator.Term("s", GeneratedType.VARCHAR)),
            3));
    return created;
  }

  /**
   * Clustering decides which statements run in key ranges. Most use one of the first two columns.
   */
  private static List<Integer> listClusteringIds(int layout) {
    GeneratedType key =
        switch (layout % 3) {
          case 1 -> GeneratedType.CODE;
          case 2 -> GeneratedType.INTEGER;
          default ->
              List.of(GeneratedType.VARCHAR, GeneratedType.EVENT_TIME, GeneratedType.DECIMAL)
                  .get(layout / 3 % 3);
        };
    return layout == 0 ? List.of() : List.of(TYPES.indexOf(key) + 2);
  }

  private void upsertRows(TableSpec table) throws SQLException {
    List<Object[]> rows = new ArrayList<>();
    int nullPercent = random.nextInt(3) * 12;
    for (int id = 0; id < table.keyCount; id++) {
      if (id == 0 || random.nextInt(3) == 0) {
        rows.add(
            Stream.concat(
                    Stream.of(id),
                    TYPES.stream()
                        .map(
                            type ->
                                type != GeneratedType.CODE && random.nextInt(100) < nullPercent
                                    ? null
                                    : type.chooseValue(random)))
                .toArray());
      }
    }

    listNames(table).forEach(name -> warehouse.write(name, warehouse.stageRows(name, rows)));
    if (table.hasPrimaryKey) {
      reference.execute(
          "DELETE FROM %s WHERE id IN (SELECT unnest('%s'::INTEGER[]))"
              .formatted(table.name, Lists.transform(rows, row -> row[0])));
    }
    reference.insertRows(table.name, rows);
  }

  private void sortFiles(TableSpec table, String name) throws SQLException {
    GeneratedType key =
        layoutRandom.nextBoolean()
            ? GeneratedType.EVENT_TIME
            : TYPES.get(layoutRandom.nextInt(TYPES.size()));
    List<Object[]> rows =
        reference
            .queryRows(
                "FROM %s ORDER BY %s%s_, COLUMNS(*)"
                    .formatted(table.name, layoutRandom.nextBoolean() ? "code_, " : "", key))
            .rows()
            .stream()
            .map(List::toArray)
            .toList();
    TableSchema schema = warehouse.getTable(name).getSchema();
    List<EntryContent> files = new ArrayList<>();
    for (List<Object[]> fileRows :
        Lists.partition(rows, 1 + rows.size() / layoutRandom.nextInt(1, 4))) {
      files.add(
          new EntryContent.Rows(
              warehouse.stageFile(
                  schema,
                  schema.columns(),
                  fileRows,
                  1 + fileRows.size() / layoutRandom.nextInt(1, 3))));
    }
    warehouse.replaceEntries(name, files);
  }

  private void writePaddedFile(TableSpec table) throws SQLException {
    String name = PADDED_DATASET + "." + table.name;
    List<Object[]> rows =
        Lists.transform(reference.queryRows("FROM " + table.name).rows(), List::toArray);
    warehouse.replaceEntries(
        name,
        rows.isEmpty()
            ? List.of()
            : List.of(warehouse.stagePaddedRows(name, rows, 1 + rows.size() / 3)));
  }

  private void deleteRows(TableSpec table) throws SQLException {
    boolean deletesKey = table.hasPrimaryKey && random.nextBoolean();
    int id = random.nextInt(table.keyCount);
    String predicate =
        deletesKey ? "id = " + id : "smallint_ = " + GeneratedType.SMALLINT.chooseValue(random);
    for (String name : listNames(table)) {
      warehouse.write(
          name,
          deletesKey
              ? warehouse.stageEqualityDelete(name, List.<Object[]>of(new Object[] {id}))
              : warehouse.bindDelete(engine, name, predicate));
    }
    reference.execute("DELETE FROM " + table.name + " WHERE " + predicate);
  }
}
