package dev.lockstep.transaction.workspace;

import static dev.lockstep.transaction.sql.SqlText.joinColumns;
import static dev.lockstep.transaction.sql.SqlText.listPhysicalNames;

import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.ImportIds;
import dev.lockstep.format.table.Table;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.sql.filter.FilterSql;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.sql.NestedSql;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import dev.lockstep.transaction.sql.SqlFragment;
import dev.lockstep.transaction.sql.SqlText;
import dev.lockstep.transaction.sql.TrustedQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The DuckDB session of one statement on one table. A <em>relation</em> is trusted SQL that can
 * follow FROM: the name of a temporary table or a parenthesized subquery.
 */
public final class TableSession implements AutoCloseable {
  public static final int ROW_GROUP_ROW_COUNT = 122_880;
  public static final int MAX_FILE_ROW_COUNT = 16 * ROW_GROUP_ROW_COUNT;

  private static final String TYPED_ROW_PREFIX = " FROM (SELECT ";
  private static final String TYPED_ROW_SUFFIX = ") AS lockstep_typed_row";

  private final Workspace workspace;
  private final InternalSession session;
  private final BoundTable table;
  private final Table storedTable;
  private int nameCount;
  private boolean isTableExposed;

  /** The read of {@link #exposeEqualRows}, until it is recorded. */
  private @Nullable ValueLookup pendingLookup;

  private Filter exposedFilter = Filter.all();

  TableSession(Workspace workspace, InternalSession session, BoundTable table) {
    this.workspace = workspace;
    this.session = session;
    this.table = table;
    this.storedTable = workspace.getUnobservedSnapshot().getTable(table.name());
  }

  /** Returns the engine's session, for trusted SQL whose caller records what it reads. */
  public InternalSession getUnobservedSession() {
    return session;
  }

  /** Returns a filter on {@code columns} that every row of {@code relation} satisfies. */
  public Filter computeFilter(String relation, List<Column> columns) {
    return ValueFilters.computeFilter(session, relation, columns).filter();
  }

  public BoundTable getTable() {
    return table;
  }

  /**
   * Validates user SQL and returns it as a relation. The schemas of its other tables count as read.
   * A column that is added to the written table is NULL in either serial order, which only SQL can
   * observe that reads columns without naming them.
   */
  public String bindSelect(String sql) {
    return recordBinding(session.bindSelect(sql, List.of()));
  }

  /** Like {@link #bindSelect}; see {@link InternalSession#bindPrunedSelect}. */
  public String bindPrunedSelect(String sql, String pruningSql) {
    return recordBinding(session.bindPrunedSelect(sql, pruningSql));
  }

  private String recordBinding(String relation) {
    if (session.hasVolatileValue()
        || (session.readsNow() && workspace.isNowVolatile())
        || workspace.readsVolatileRows(getScans())) {
      workspace.markVolatile(table.id());
    }
    getScans().stream()
        .filter(scan -> scan.table().getId() != table.id())
        .forEach(scan -> workspace.getReads().recordSchema(scan.table().getName()));
    if (session.mayReadUnwrittenNames()
        && (isTableExposed
            || getScans().stream().anyMatch(scan -> scan.table().getId() == table.id()))) {
      workspace.getReads().recordSchema(table.name());
    }
    return relation;
  }

  /** See {@link InternalSession#hasRandomValue}. */
  public boolean hasRandomValue(String sql) {
    return session.hasRandomValue(sql);
  }

  /** Translates a condition in which the table has the name {@code visibleName}, if possible. */
  public Optional<RowPredicate> bindPredicate(TableName visibleName, String condition) {
    return session.bindPredicate(visibleName, table.schema(), condition);
  }

  /**
   * Returns {@code condition} as an expression on one stored row, unless it depends on more than
   * that row. Call it before any other user SQL is bound.
   */
  public Optional<RowPredicate.TransientSql> bindRowCondition(String alias, SqlFragment condition) {
    if (condition.tokens().stream().anyMatch(token -> token.matches("SELECT"))) {
      return Optional.empty();
    }
    List<Column> columns = table.schema().columns();
    // The statement's rewrites need the column types, so the condition is bound on a typed row.
    String typedRow =
        joinColumns(
            columns,
            column -> SqlLiterals.cast("NULL", column.type()) + " AS " + column.getPhysicalName());
    String sql =
        bindSelect(
            "SELECT CAST((%s) AS BOOLEAN) FROM (SELECT %s%s) AS %s (%s)"
                .formatted(
                    removeDataset(condition, alias),
                    joinColumns(table.schema().declaredColumns(), NestedSql::renderValue),
                    TYPED_ROW_PREFIX + typedRow + TYPED_ROW_SUFFIX,
                    Identifiers.quote(alias),
                    joinColumns(
                        table.schema().declaredColumns(),
                        column -> Identifiers.quote(column.name()))));
    return removeTypedRow(sql)
        .map(RowPredicate.TransientSql::new)
        .filter(_ -> isDeterministic() && getScans().isEmpty());
  }

  /** Leaves the physical names free, so that they read the stored row. Empty if ambiguous. */
  private static Optional<String> removeTypedRow(String sql) {
    int suffixIndex = sql.indexOf(TYPED_ROW_SUFFIX);
    if (suffixIndex < 0 || suffixIndex != sql.lastIndexOf(TYPED_ROW_SUFFIX)) {
      return Optional.empty();
    }
    return Optional.of(
        sql.substring(0, sql.lastIndexOf(TYPED_ROW_PREFIX, suffixIndex))
            + sql.substring(suffixIndex + TYPED_ROW_SUFFIX.length()));
  }

  /** The row has no dataset, so {@code dataset.table.column} must become {@code table.column}. */
  private SqlFragment removeDataset(SqlFragment condition, String alias) {
    List<String> prefix =
        Stream.of(table.name().dataset(), ".", alias, ".").map(Identifiers::normalize).toList();
    List<String> texts =
        condition.tokens().stream()
            .map(
                token ->
                    Identifiers.normalize(
                        token.isIdentifier() ? token.getUnquotedText() : token.text()))
            .toList();
    List<Token> tokens = new ArrayList<>();
    for (int index = 0; index < texts.size(); index++) {
      Token token = condition.tokens().get(index);
      if (texts.subList(index, Math.min(index + prefix.size(), texts.size())).equals(prefix)) {
        index += 2;
        Token name = condition.tokens().get(index);
        token = new Token(name.kind(), name.text(), name.offset(), token.separator());
      }
      tokens.add(token);
    }
    return new SqlFragment(tokens);
  }

  /** Records the scans so far as reads. A lone scan read only the rows of {@code rowCondition}. */
  public void recordScans(Optional<RowPredicate.TransientSql> rowCondition) {
    List<TableScan> scans = getScans();
    if (rowCondition.isEmpty() || scans.size() != 1) {
      workspace.getReads().recordScans(scans);
      return;
    }
    TableSchema schema = table.schema();
    Filter filter = FilterSql.createCoveringPredicate(scans.getFirst().filter(), schema).filter();
    Map<Integer, ColumnType> types =
        Maps.toMap(schema.getColumnIds(), id -> schema.getColumn(id).type());
    workspace.getReads().recordRead(table, new RowPredicate(filter, types, rowCondition.get()));
  }

  /** Returns whether all user SQL so far has the same result whenever it runs on this version. */
  public boolean isDeterministic() {
    return session.isDeterministic();
  }

  /** Returns the scans of all user SQL so far. */
  public List<TableScan> getScans() {
    return session.getScans();
  }

  /** Returns the live rows of the table that equal a row of {@code relation} on {@code columns}. */
  public String bindEqualRows(String relation, List<Column> columns) {
    Filter filter =
        ValueFilters.computeScanFilter(
            session,
            relation,
            columns,
            ValueFilters.computeFilter(session, relation, columns),
            storedTable);
    return SqlText.renderSemiJoin(session.bindTable(storedTable, filter), relation, columns);
  }

  /** Records a read of at least the rows of {@link #bindEqualRows}. */
  public void recordEqualRows(String relation, List<Column> columns) {
    new ValueLookup(table, relation, columns, Filter.all())
        .recordRead(session, workspace.getReads());
  }

  public String bindMatchingRows(RowPredicate predicate) {
    return "(FROM %s WHERE %s)"
        .formatted(
            session.bindTable(storedTable, predicate.filter()), session.renderPredicate(predicate));
  }

  /** Returns a name under which user SQL can read {@code relation}. */
  public String exposeRelation(String relation) {
    String name = Scan.EXPOSED_PREFIX + nameCount++;
    session.execute("CREATE TEMP VIEW %s AS SELECT * FROM %s".formatted(name, relation));
    session.exposeRelation(name);
    return name;
  }

  /** Like {@link #exposeRelation}, but evaluates {@code relation} once. */
  public String exposeCopy(String relation) {
    String name = "lockstep_copy_" + nameCount++;
    createTemporaryTable(name, relation);
    return exposeRelation(name);
  }

  /**
   * Returns a name under which user SQL can read the table, and records the read. The result of
   * that SQL must not depend on rows that fail {@code filter}.
   */
  public String exposeTable(Filter filter) {
    recordFilter(filter);
    return exposeRows(filter);
  }

  /**
   * Like {@link #exposeTable}, for the rows that satisfy {@code otherRows}, and those that satisfy
   * {@code condition} and equal a row of {@code relation} on {@code columns}. {@link #recordLookup}
   * completes the read.
   */
  public String exposeEqualRows(
      String relation, List<Column> columns, Filter condition, Filter otherRows) {
    ValueFilters.Result values = ValueFilters.computeFilter(session, relation, columns);
    Filter filter = Filter.or(List.of(otherRows, Filter.and(List.of(condition, values.filter()))));
    if (values.isExact()) {
      return exposeTable(filter);
    }
    recordFilter(otherRows);
    pendingLookup = new ValueLookup(table, relation, columns, condition);
    exposedFilter = filter;
    Filter keys = ValueFilters.computeScanFilter(session, relation, columns, values, storedTable);
    return exposeRows(Filter.or(List.of(otherRows, Filter.and(List.of(condition, keys)))));
  }

  /** Records the read of {@link #exposeEqualRows}. The caller has recorded {@code writtenKeys}. */
  public void recordLookup(String writtenKeys) {
    if (pendingLookup != null) {
      pendingLookup.omitKeys(writtenKeys).recordRead(session, workspace.getReads());
      pendingLookup = null;
    }
  }

  private void recordFilter(Filter filter) {
    workspace
        .getReads()
        .recordRead(table, FilterSql.createCoveringPredicate(filter, table.schema()));
  }

  private String exposeRows(Filter filter) {
    workspace.getRights().checkReadable(table.name().dataset());
    isTableExposed = true;
    return exposeRelation(
        "(SELECT %s FROM %s)"
            .formatted(
                NestedSql.renderColumns(table.schema().columns()),
                session.bindTable(storedTable, filter)));
  }

  /**
   * Copies {@code relation}, by position, into a temporary table with exactly {@code columnTypes}.
   * That drops any collation, under which distinct keys would compare equal.
   */
  public void createTypedTable(String name, Map<String, ColumnType> columnTypes, String relation) {
    if (describe(relation).size() != columnTypes.size()) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "table %s: a value expands to several columns, as COLUMNS(*) does"
              .formatted(table.name()));
    }
    String columns = Joiner.on(", ").withKeyValueSeparator(' ').join(columnTypes);
    session.execute("CREATE TEMP TABLE %s (%s)".formatted(name, columns));
    session.execute("INSERT INTO %s SELECT * FROM %s".formatted(name, relation));
  }

  /** Returns false only if no column of the temporary table {@code name} has a collation. */
  public boolean mayHaveCollation(String name) {
    return countRows(
            "(FROM duckdb_tables() WHERE temporary AND table_name = %s AND sql ILIKE '%%COLLATE%%')"
                .formatted(SqlLiterals.quote(name)))
        > 0;
  }

  public void createTemporaryTable(String name, String relation) {
    session.execute("CREATE TEMP TABLE %s AS SELECT * FROM %s".formatted(name, relation));
  }

  public List<ResultColumn> describe(String relation) {
    try (QueryResult result = session.query("SELECT * FROM %s LIMIT 0".formatted(relation))) {
      return result.getColumns();
    }
  }

  public long countRows(String relation) {
    return TrustedQueries.countRows(session, relation);
  }

  /** Returns the first column of the small result of the trusted query {@code sql}. */
  public List<String> readTexts(String sql) {
    return session.query(sql).readAllRows().stream()
        .map(row -> String.valueOf(row.getFirst()))
        .toList();
  }

  /** Returns {@code columns} of any one row, for an error message. */
  public Optional<String> describeFirstRow(String relation, List<Column> columns) {
    return TrustedQueries.findFirstRow(
            session, "SELECT %s FROM %s".formatted(SqlText.renderDescription(columns), relation))
        .map(row -> String.valueOf(row.getFirst()));
  }

  /** Stages {@code columns} of {@code relation}, which is deterministic and has unique keys. */
  public List<StagedFile> stageRelation(String relation, List<Column> columns) {
    return stageRows(relation, columns, table.schema());
  }

  /**
   * Stages the live rows of {@code source}, whose columns have the same ids, with this table's
   * types. Imported rows keep their origin, so that their files cannot be imported again.
   */
  public List<StagedFile> stageCopy(Table source) {
    List<FileEntry> entries = source.listEntries(Filter.all());
    TableSchema schema = ImportIds.extendSchema(table.schema(), entries);
    List<Long> importIds = ImportIds.listIds(entries);
    return stageRows(session.bindLiveRows(source, entries), schema.columns(), schema).stream()
        .map(staged -> new StagedFile(staged.file().withImportIds(importIds), staged.keyHashes()))
        .toList();
  }

  private List<StagedFile> stageRows(String relation, List<Column> columns, TableSchema schema) {
    String select = "SELECT %s FROM ".formatted(listPhysicalNames(columns));
    for (Column column : columns) {
      // The statistics of the file show the NULLs of all other columns.
      if (column.isNested()
          && !column.nullable()
          && countRows("(FROM %s WHERE %s IS NULL)".formatted(relation, column.getPhysicalName()))
              > 0) {
        throw InvalidInputException.forNullValue(column).withPosition("table " + table.name());
      }
    }
    long rowCount = countRows(relation);
    if (rowCount <= MAX_FILE_ROW_COUNT) {
      return rowCount == 0 ? List.of() : List.of(stageFile(select + relation, columns, schema));
    }
    String name = "lockstep_rows_" + nameCount++;
    createTemporaryTable(name, relation);
    List<StagedFile> files = new ArrayList<>();
    for (long start = 0; start < rowCount; start += MAX_FILE_ROW_COUNT) {
      String range =
          " WHERE rowid >= %d AND rowid < %d".formatted(start, start + MAX_FILE_ROW_COUNT);
      files.add(stageFile(select + name + range, columns, schema));
    }
    long stagedCount = files.stream().mapToLong(file -> file.file().rowCount()).sum();
    if (stagedCount != rowCount) {
      throw new IllegalStateException("staged %d of %d rows".formatted(stagedCount, rowCount));
    }
    return files;
  }

  private StagedFile stageFile(String sql, List<Column> columns, TableSchema schema) {
    try {
      Stager stager = workspace.getStager();
      LocalFile file = session.copyToParquet(sql, columns, ROW_GROUP_ROW_COUNT).file();
      return workspace.runLoad(() -> stager.adoptFile(schema, file));
    } catch (InvalidInputException e) {
      throw e.withPosition("table " + table.name());
    }
  }

  @Override
  public void close() {
    // The statement has ended early, and its error can reveal any of the exposed rows.
    if (pendingLookup != null) {
      recordFilter(exposedFilter);
    }
    session.close();
  }
}
