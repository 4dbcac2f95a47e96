package dev.lockstep.differential.grammar;

import dev.lockstep.differential.history.Query;
import dev.lockstep.differential.history.Statement;
import dev.lockstep.differential.history.Step;
import java.util.ArrayList;
import java.util.List;

/** Generates the steps of one history. They depend on the seed alone. */
public final class HistoryGenerator {
  /** Every seed that is a multiple of this has a table of several row groups. */
  private static final int LARGE_TABLE_PERIOD = 8;

  /** In every seed that is a multiple of this, that table grows until DuckDB reads its files. */
  private static final int PARQUET_TABLE_PERIOD = 32;

  /** This seed, and every 16th after it, ends with {@link TelemetrySteps}. */
  private static final int TELEMETRY_SEED = 12;

  /** One seed of this many ends with {@link NestedSteps}. */
  private static final int NESTED_PERIOD = 4;

  private static final int GROWTH_ROW_COUNT = 800_000;
  private static final int PHASE_COUNT = 2;
  private static final int CHANGES_PER_PHASE = 14;

  private final Choices choices;
  private final Schema schema = new Schema();
  private final Features features;
  private final DdlGenerator ddl;
  private final DmlGenerator dml;
  private final List<Step> steps = new ArrayList<>();

  private HistoryGenerator(long seed) {
    choices = new Choices(seed);
    features = Features.drawFeatures(choices);
    ddl = new DdlGenerator(choices, schema, features);
    dml = new DmlGenerator(choices, schema, features);
  }

  /**
   * {@code expectsVectors} appends deletes that a small {@code compacted-file-size} turns into
   * vectors.
   */
  public static List<Step> generateHistory(long seed, boolean expectsVectors) {
    HistoryGenerator generator = new HistoryGenerator(seed);
    generator.addTables(seed % LARGE_TABLE_PERIOD == 0);
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      for (int change = 0; change < CHANGES_PER_PHASE; change++) {
        generator.addChange();
      }
      generator.addBulkUploads();
      generator.addCompaction();
    }
    if (seed % PARQUET_TABLE_PERIOD == 0) {
      generator.growLargeTables();
    }
    generator.addRewritableStatements();
    if (seed % LARGE_TABLE_PERIOD == 0) {
      generator.addManyGroupQueries();
    }
    if (expectsVectors) {
      generator.schema.listTables().stream()
          .filter(Table::isLarge)
          .findFirst()
          .ifPresent(generator::addVectorDeletes);
    }
    if (seed % (2 * LARGE_TABLE_PERIOD) == TELEMETRY_SEED) {
      generator.steps.addAll(
          new TelemetrySteps(generator.choices, generator.schema, generator.features)
              .generateSteps());
    }
    if (seed % NESTED_PERIOD == 1) {
      generator.steps.addAll(new NestedSteps(generator.choices).generateSteps());
    }
    return List.copyOf(generator.steps);
  }

  private void addVectorDeletes(Table table) {
    steps.add(
        dml.generateBulkInsert(
            table, /* firstKey= */ 5 * GROWTH_ROW_COUNT, /* rowCount= */ 50_000));
    steps.add(new Step.Compaction());
    for (int remainder = 0; remainder < 3; remainder++) {
      steps.add(
          Step.Write.of(
              Statement.of(
                  "DELETE FROM %s WHERE hash(%s) %% 97 = %d"
                      .formatted(
                          table.getQualifiedName(),
                          String.join(", ", table.listColumnNames()),
                          remainder))));
      steps.add(new Step.VectorWait());
      steps.add(new Step.Read(createContentQuery(table)));
      steps.add(dml.generateWrite(table));
      RewritableStatements generator = new RewritableStatements(choices, schema, features);
      steps.addAll(choices.generateList(6, 6, () -> generator.generateRead(table)));
    }
  }

  private void addBulkUploads() {
    for (Table table : schema.listTables().stream().filter(Table::isLarge).toList()) {
      steps.add(dml.generateBulkUpload(table, choices.pickOne(List.of(0, 60_000, 120_000))));
      steps.add(dml.generateWrite(table));
    }
  }

  private void growLargeTables() {
    for (Table table : schema.listTables().stream().filter(Table::isLarge).toList()) {
      for (int index = 1; index <= 3; index++) {
        steps.add(dml.generateBulkInsert(table, index * GROWTH_ROW_COUNT, GROWTH_ROW_COUNT));
        steps.add(dml.generateWrite(table));
      }
      steps.add(new Step.Read(createContentQuery(table)));
      choices
          .generateList(20, 20, this::generateQuery)
          .forEach(query -> steps.add(new Step.Read(query)));
      RewritableStatements generator = new RewritableStatements(choices, schema, features);
      steps.addAll(choices.generateList(20, 20, () -> generator.generateRead(table)));
    }
  }

  private void addManyGroupQueries() {
    ManyGroupQueries generator = new ManyGroupQueries(choices);
    steps.addAll(choices.generateList(3, 3, () -> new Step.Read(generator.generateQuery())));
  }

  private void addRewritableStatements() {
    RewritableStatements generator = new RewritableStatements(choices, schema, features);
    for (Table table : schema.listTables()) {
      steps.addAll(choices.generateList(4, 8, () -> generator.generateRead(table)));
      steps.add(generator.generateDelete(table));
      steps.add(new Step.Read(createContentQuery(table)));
    }
  }

  private void addTables(boolean hasLargeTable) {
    for (int index = 0; index < 3; index++) {
      steps.add(ddl.createTable(hasLargeTable && index == 0));
    }
    for (Table table : schema.listTables()) {
      if (table.isLarge()) {
        steps.add(dml.generateBulkInsert(table));
      } else if (features.falliblePercent() > 0) {
        steps.addAll(dml.generateInsertAndDelete(table));
        steps.add(new Step.Read(createContentQuery(table)));
      }
      steps.addAll(choices.generateList(1, 3, () -> dml.generateInsert(table)));
    }
    steps.add(ddl.createView());
    steps.add(ddl.saveTable(choices.pickOne(schema.listTables())));
  }

  private void addChange() {
    Table table = choices.pickOne(schema.listTables());
    if (choices.drawBoolean(22)) {
      List<Table> oldTables = schema.listTables();
      steps.addAll(ddl.generateChange(table));
      for (Table newTable : schema.listTables()) {
        if (!oldTables.contains(newTable)) {
          steps.add(new Step.Read(createContentQuery(newTable)));
          steps.add(dml.generateInsert(newTable));
        }
      }
    } else {
      steps.add(choices.drawBoolean(15) ? generateTransaction(table) : dml.generateWrite(table));
      // Not always, because a full read changes what the caches hold for the next query.
      if (choices.drawBoolean(70)) {
        steps.add(new Step.Read(createContentQuery(table)));
      }
    }
    for (Query query : choices.generateList(0, 8, this::generateQuery)) {
      steps.add(choices.drawBoolean(15) ? new Step.DeferredRead(query) : new Step.Read(query));
    }
  }

  /**
   * Error probes read the state before the commit, so its operations have no fallible expression.
   */
  private Step.Write generateTransaction(Table table) {
    DmlGenerator generator =
        new DmlGenerator(choices, schema, features.withoutFallibleExpressions());
    List<Step.Write> writes =
        choices.generateList(
            2,
            3,
            () ->
                generator.generateWrite(
                    choices.drawBoolean(60) ? table : choices.pickOne(schema.listTables())));
    return new Step.Write(
        writes.stream().flatMap(write -> write.operations().stream()).toList(),
        writes.stream().flatMap(write -> write.referenceStatements().stream()).toList());
  }

  /** Runs the same queries before and after a compaction. */
  private void addCompaction() {
    List<Query> queries = new ArrayList<>(choices.generateList(8, 12, this::generateQuery));
    schema.listTables().forEach(table -> queries.addFirst(createContentQuery(table)));
    queries.forEach(query -> steps.add(new Step.Read(query)));
    steps.add(new Step.Compaction());
    queries.forEach(query -> steps.add(new Step.Read(query)));
  }

  private Query generateQuery() {
    Table table = choices.pickOne(schema.listTables());
    Table.Column column = choices.pickOne(table.columns());
    List<String> templates = Templates.listFallible(column.type().getFamily());
    if (!templates.isEmpty() && choices.drawBoolean(3)) {
      // Every live row is evaluated, so both sides must agree on whether this fails.
      return Query.of(
          "SELECT sum(%s) AS total FROM %s"
              .formatted(
                  choices.pickOne(templates).replace("#", column.name()),
                  table.getQualifiedName()));
    }
    return new QueryGenerator(choices, schema, new ExpressionGenerator(choices, schema, features))
        .generateQuery();
  }

  private static Query createContentQuery(Table table) {
    String items =
        table.isLarge()
            ? "count(*) AS row_count, sum(hash("
                + String.join(", ", table.listColumnNames())
                + ")) AS checksum"
            : "*";
    return new Query(
        Statement.of("SELECT " + items + " FROM " + table.getQualifiedName()), List.of(), "", true);
  }
}
