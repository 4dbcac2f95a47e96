package dev.lockstep.query.bind;

import com.google.common.base.Ascii;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.live.LiveRows;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.query.sql.filter.FilterBinder;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.sql.ResultColumn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The standard views and DESCRIBE, for the readable datasets of the version being read. */
final class InformationSchema {
  private static final String NAME = "information_schema";
  private static final String CATALOG = Scan.CATALOG_NAME;

  /** The views that a tenant may read, since they have no statistic. */
  private static final Set<String> TENANT_VIEWS =
      Set.of("schemata", "tables", "views", "columns", "table_constraints", "key_column_usage");

  private static final Set<ErrorCode> VIEW_ERRORS =
      Set.of(ErrorCode.INVALID_SQL, ErrorCode.TABLE_NOT_FOUND, ErrorCode.PERMISSION_DENIED);

  /** A column of a table or view. */
  private record ColumnInfo(ResultColumn column, boolean nullable, boolean key) {}

  private final StatementBinder binder;
  private final RelationResolver resolver;

  InformationSchema(StatementBinder binder) {
    this.binder = binder;
    this.resolver = binder.getScope().resolver();
  }

  static boolean contains(TableName name) {
    return Ascii.equalsIgnoreCase(name.dataset(), NAME);
  }

  SystemTable readScan(Scan scan, TableName name, FilterBinder.Restriction restriction) {
    return switch (scan.subject()) {
      case ROWS -> read(name, restriction, scan.columnNames());
      case COLUMNS -> describe(name);
      case DEFINITION -> createDefinitions().showStatement(name);
    };
  }

  private SystemTable describe(TableName name) {
    SystemTable result =
        SystemTable.declare("column_name", "column_type", "null", "key", "default", "extra");
    List<ColumnInfo> columns;
    if (contains(name)) {
      columns =
          read(name, _ -> Filter.none(), null).columns().stream()
              .map(column -> describeColumn(column, false))
              .toList();
    } else {
      columns = listColumns(name);
    }
    columns.forEach(
        info ->
            result.addRow(
                info.column().name(),
                info.column().type(),
                toYesNo(info.nullable()),
                info.key() ? "PRI" : null,
                null,
                null));
    return result;
  }

  private SystemTable read(
      TableName name, FilterBinder.Restriction restriction, @Nullable Set<String> columnNames) {
    if (!TENANT_VIEWS.contains(Identifiers.normalize(name.name()))) {
      resolver.getAccessPolicy().checkUnrestricted(name.toString());
    }
    return switch (Identifiers.normalize(name.name())) {
      case "policies" -> listPolicies();
      case "schemata" -> {
        SystemTable result = SystemTable.declare("catalog_name", "schema_name");
        resolver.listDatasets().forEach(dataset -> result.addRow(CATALOG, dataset.name()));
        yield result;
      }
      case "tables" ->
          fill(
              declare("table_type"),
              restriction,
              (result, table, relation) ->
                  result.addRow(
                      CATALOG,
                      table.dataset(),
                      table.name(),
                      RelationResolver.findView(relation).isPresent() ? "VIEW" : "BASE TABLE"));
      case "views" ->
          fill(
              declare("view_definition"),
              restriction,
              (result, table, relation) ->
                  RelationResolver.findView(relation)
                      .ifPresent(
                          view ->
                              result.addRow(CATALOG, table.dataset(), table.name(), view.sql())));
      case "materialized_views" ->
          fill(
              declare(
                  "base_table_name",
                  "view_definition",
                  "file_count#",
                  "aggregated_file_count#",
                  "pending_file_count#"),
              restriction,
              this::addMaterializedView);
      case "definitions" -> listDefinitions(restriction);
      case "table_options" -> listOptions(restriction);
      case "columns" ->
          fill(
              declare(
                  "column_name",
                  "ordinal_position#",
                  "column_default",
                  "is_nullable",
                  "data_type",
                  "character_maximum_length#",
                  "numeric_precision#",
                  "numeric_scale#"),
              restriction,
              (result, table, _) -> addColumns(result, table));
      case "table_constraints" ->
          fill(
              declare(
                  "constraint_catalog", "constraint_schema", "constraint_name", "constraint_type"),
              restriction,
              (result, table, _) -> addConstraint(result, table));
      case "key_column_usage" ->
          fill(
              declare(
                  "constraint_catalog",
                  "constraint_schema",
                  "constraint_name",
                  "column_name",
                  "ordinal_position#"),
              restriction,
              (result, table, _) -> addKeyColumns(result, table));
      default ->
          readLiveTable(
              LiveTable.findTable(name.name())
                  .orElseThrow(() -> resolver.createNotFoundError(name)),
              restriction,
              columnNames);
    };
  }

  private SystemTable readLiveTable(
      LiveTable table, FilterBinder.Restriction restriction, @Nullable Set<String> columnNames) {
    SystemTable empty = new SystemTable(table.getColumns(), List.of(), List.of());
    BiPredicate<String, String> mayEqual = createValueTest(empty, restriction);
    LiveRows.Selection selection =
        new LiveRows.Selection(
            binder.getScope().context().snapshot().getBaseVersion(),
            dataset -> mayEqual.test("table_schema", dataset),
            column -> columnNames == null || columnNames.contains(column));
    return new SystemTable(
        table.getColumns(), List.of(), () -> binder.readLiveRows(table, selection).iterator());
  }

  private Definitions createDefinitions() {
    return new Definitions(resolver, this::findViewError, binder::listViewSources);
  }

  private SystemTable listDefinitions(FilterBinder.Restriction restriction) {
    Definitions definitions = createDefinitions();
    SystemTable result = Definitions.declareTable();
    BiPredicate<String, String> mayEqual = createValueTest(result, restriction);
    resolver.listDatasets().stream()
        .filter(dataset -> mayEqual.test("table_schema", dataset.name()))
        .forEach(dataset -> definitions.addDataset(result, dataset));
    return fill(result, restriction, definitions::addRelation);
  }

  private static SystemTable declare(String... ownColumns) {
    return SystemTable.declare(
        Stream.concat(
                Stream.of("table_catalog", "table_schema", "table_name"), Stream.of(ownColumns))
            .toArray(String[]::new));
  }

  @FunctionalInterface
  private interface RowProducer {
    void addRows(SystemTable result, TableName table, Relation relation);
  }

  /** Returns whether a row in which a column has a given text can satisfy {@code restriction}. */
  private static BiPredicate<String, String> createValueTest(
      SystemTable table, FilterBinder.Restriction restriction) {
    Filter filter = restriction.toFilter(table::findColumn);
    return (column, text) ->
        filter.mayOverlap(
            Filter.equalTo(table.findColumn(column).orElseThrow().id(), Value.ofString(text)));
  }

  /** Reads only the datasets and tables whose names can satisfy the statement's condition. */
  private SystemTable fill(
      SystemTable result, FilterBinder.Restriction restriction, RowProducer producer) {
    BiPredicate<String, String> mayEqual = createValueTest(result, restriction);
    for (Dataset dataset : resolver.listDatasets()) {
      if (mayEqual.test("table_schema", dataset.name())) {
        resolver.listRelations(dataset, view -> !listReadableColumns(view).isEmpty()).stream()
            .filter(relation -> mayEqual.test("table_name", relation.name()))
            .forEach(
                relation ->
                    producer.addRows(
                        result, new TableName(dataset.name(), relation.name()), relation));
      }
    }
    return result;
  }

  private SystemTable listPolicies() {
    SystemTable result = declare("policy_name", "condition");
    resolver.listDatasets().forEach(dataset -> addPolicies(result, dataset));
    return result;
  }

  private void addPolicies(SystemTable result, Dataset dataset) {
    List<Relation.Policies> entries = resolver.listPolicies(dataset);
    Map<Long, String> namesById = new HashMap<>();
    if (!entries.isEmpty()) {
      resolver
          .listTables(dataset)
          .forEach(
              source -> namesById.put(source.table().getId(), source.table().getName().name()));
    }
    for (Relation.Policies entry : entries) {
      entry
          .conditionsByName()
          .forEach(
              (name, condition) ->
                  result.addRow(
                      CATALOG, dataset.name(), namesById.get(entry.tableId()), name, condition));
    }
  }

  /** Returns none for a broken or unreadable view, which must not hide everything else. */
  private List<ColumnInfo> listReadableColumns(TableName table) {
    try {
      return listColumns(table);
    } catch (LockstepException e) {
      if (VIEW_ERRORS.contains(e.getCode())) {
        return List.of();
      }
      throw e;
    }
  }

  private Optional<LockstepException> findViewError(TableName view) {
    try {
      var _ = binder.describeView(view);
      return Optional.empty();
    } catch (LockstepException e) {
      if (VIEW_ERRORS.contains(e.getCode())) {
        return Optional.of(e);
      }
      throw e;
    }
  }

  private void addColumns(SystemTable result, TableName table) {
    int position = 0;
    for (ColumnInfo info : listReadableColumns(table)) {
      ColumnType decimal =
          info.column()
              .findColumnType()
              .filter(type -> type.kind() == TypeKind.DECIMAL)
              .orElse(null);
      result.addRow(
          CATALOG,
          table.dataset(),
          table.name(),
          info.column().name(),
          ++position,
          null,
          toYesNo(info.nullable()),
          info.column().type(),
          null,
          decimal == null ? null : decimal.precision(),
          decimal == null ? null : decimal.scale());
    }
  }

  private void addMaterializedView(SystemTable result, TableName name, Relation relation) {
    Relation.View view = RelationResolver.findView(relation).orElse(null);
    if (view != null && view.isMaterialized()) {
      RollupProgress progress =
          RollupProgress.countFiles(
              resolver
                  .findTable(new TableName(name.dataset(), view.baseTable()))
                  .orElseThrow()
                  .table(),
              view.name());
      result.addRow(
          CATALOG,
          name.dataset(),
          name.name(),
          view.baseTable(),
          view.sql(),
          progress.fileCount(),
          progress.aggregatedFileCount(),
          progress.pendingFileCount());
    }
  }

  private SystemTable listOptions(FilterBinder.Restriction restriction) {
    return fill(
        declare("option_name", "option_value"),
        restriction,
        (result, table, _) ->
            resolver
                .findSchema(table)
                .map(TableSchema::describeProperties)
                .orElse(Map.of())
                .forEach(
                    (name, value) ->
                        result.addRow(CATALOG, table.dataset(), table.name(), name, value)));
  }

  private void addConstraint(SystemTable result, TableName table) {
    if (!listKeyColumns(table).isEmpty()) {
      result.addRow(
          CATALOG,
          table.dataset(),
          table.name(),
          CATALOG,
          table.dataset(),
          getKeyName(table),
          "PRIMARY KEY");
    }
  }

  private void addKeyColumns(SystemTable result, TableName table) {
    int position = 0;
    for (Column key : listKeyColumns(table)) {
      result.addRow(
          CATALOG,
          table.dataset(),
          table.name(),
          CATALOG,
          table.dataset(),
          getKeyName(table),
          key.name(),
          ++position);
    }
  }

  private List<ColumnInfo> listColumns(TableName name) {
    TableSchema schema = resolver.findSchema(name).orElse(null);
    return schema == null
        ? binder.describeView(name).stream()
            .map(column -> new ColumnInfo(column, true, false))
            .toList()
        : schema.declaredColumns().stream()
            .map(column -> describeColumn(column, schema.primaryKey().contains(column.id())))
            .toList();
  }

  private List<Column> listKeyColumns(TableName name) {
    return resolver.findSchema(name).map(TableSchema::getKeyColumns).orElse(List.of());
  }

  private static ColumnInfo describeColumn(Column column, boolean key) {
    return new ColumnInfo(
        new ResultColumn(column.name(), column.type().toString()), column.nullable(), key);
  }

  private static String getKeyName(TableName table) {
    return table.name() + "_pkey";
  }

  private static String toYesNo(boolean value) {
    return value ? "YES" : "NO";
  }
}
