package dev.lockstep.query.bind;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.live.LiveRows;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.query.sql.filter.ConstantFolder;
import dev.lockstep.query.sql.filter.FilterBinder;
import dev.lockstep.query.sql.filter.FilterBinder.Restriction;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.sql.ResultColumn;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Resolves, analyzes and binds the statements of one execution. Not thread-safe. */
public final class StatementBinder {
  /** The text is rendered in a growing buffer, copied, and encoded for DuckDB. */
  private static final long HEAP_BYTES_PER_CHARACTER = 8;

  private final StatementCaches caches;
  private final Supplier<Execution> execution;
  private final ExposedRelations exposedRelations = new ExposedRelations();
  private final ResolvedStatement.Scope scope;
  private final Map<LiveTable, List<List<@Nullable Object>>> liveRows = new HashMap<>();
  private @Nullable FilterBinder filters;
  private long reservedLength;

  StatementBinder(StatementCaches caches, Supplier<Execution> execution, QueryContext context) {
    this.caches = caches;
    this.execution = execution;
    this.scope =
        new ResolvedStatement.Scope(
            context,
            new RelationResolver(context),
            caches.resolveNow(context),
            caches.isFollowed,
            exposedRelations::containsName,
            new ArrayDeque<>());
  }

  /** Lets statements read the connection's temporary relation {@code name}. */
  public void exposeRelation(String name) {
    exposedRelations.addName(name);
  }

  /** Returns a folder that has the same {@code now()} as the statements. */
  public ConstantFolder createFolder() {
    return caches.createFolder(getExecution(), scope.now());
  }

  public StatementParser.Parsed parse(String sql) {
    StatementParser.Parsed parsed = caches.getParser().parse(execution, sql);
    getExecution().setShape(parsed.shape());
    return parsed;
  }

  /** Binds a statement for DuckDB. {@code parameters} are SQL literals. */
  public BoundStatement bind(StatementParser.Parsed parsed, List<String> parameters) {
    ResolvedStatement statement = new ResolvedStatement(parsed, parameters, scope, this::parseView);
    var _ = reserveExpansion(statement);
    OpenValues values = new OpenValues(statement.values);
    return ScanBinder.bindScans(
        statement,
        analyze(statement, values),
        values,
        execution,
        getFilters(),
        caches.pruningEnabled);
  }

  /** Resolves a statement with the shared templates of {@link StatementParser#parseForPlanning}. */
  ResolvedStatement resolveShared(StatementParser.Parsed parsed, List<String> parameters) {
    return new ResolvedStatement(
        parsed, parameters, scope, sql -> caches.getParser().parseForPlanning(execution, sql));
  }

  AnalyzedStatement analyze(ResolvedStatement statement, OpenValues values) {
    return caches.analyses.getAnalysis(
        statement, values, () -> new StatementAnalyzer(this, statement).analyzeStatement(values));
  }

  /** Returns the types that a query of the view has. It needs DuckDB only for a new shape. */
  public List<ResultColumn> describeView(TableName name) {
    try {
      return describeColumns(resolveShared(parseSelection(name), List.of()));
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      // The message for a shared template may show generated aliases.
      return describeColumns(resolveSelection(name));
    }
  }

  private List<ResultColumn> describeColumns(ResolvedStatement statement) {
    OpenValues values = new OpenValues(statement.values);
    return analyze(statement, values).describeColumns(execution, statement, values);
  }

  private ResolvedStatement resolveSelection(TableName name) {
    return new ResolvedStatement(parseSelection(name), List.of(), scope, this::parseView);
  }

  private StatementParser.Parsed parseSelection(TableName name) {
    return caches.getParser().parseForPlanning(execution, "SELECT * FROM " + name.toSql());
  }

  /** Returns the signature of {@code view} for those of its sources that exist and bind. */
  public ViewSignature createSignature(TableName view, String sql, boolean hasFixedTypes) {
    StatementParser.Parsed parsed;
    try {
      parsed = parse(sql);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return new ViewSignature(List.of(), hasFixedTypes);
    }
    scope.resolver().prefetchTables(parsed.template(), view.dataset());
    return new ViewColumns(getExecution(), view, parsed, scope.resolver(), this::findSourceColumns)
        .createSignature(hasFixedTypes);
  }

  private Optional<List<ResultColumn>> findSourceColumns(TableName name) {
    try {
      return Optional.of(new StatementAnalyzer(this, resolveSelection(name)).describeSource());
    } catch (LockstepException e) {
      if (!ResolvedStatement.isInvalidSource(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  Execution getExecution() {
    return execution.get();
  }

  ResolvedStatement.Scope getScope() {
    return scope;
  }

  FilterBinder getFilters() {
    if (filters == null) {
      filters = new FilterBinder(caches.constants, getExecution());
    }
    return filters;
  }

  StatementParser.Parsed parseView(String sql) {
    return caches.getParser().parse(execution, sql);
  }

  /** Returns the columns of {@code sql}, which reads only empty tables. */
  List<ResultColumn> describeSubquery(String sql) {
    return caches.describeSubquery(getExecution(), "(" + sql + ")");
  }

  SystemTable readSystemTable(Scan scan, TableName name, Restriction restriction) {
    return new InformationSchema(this).readScan(scan, name, restriction);
  }

  /** Returns the tables and views that {@code view} reads, directly or not, and itself. */
  List<TableName> listViewSources(TableName view) {
    return resolveShared(parseSelection(view), List.of()).names;
  }

  /** DuckDB's threads call this. All scans of a table in one execution see the same rows. */
  synchronized List<List<@Nullable Object>> readLiveRows(
      LiveTable table, LiveRows.Selection selection) {
    List<List<@Nullable Object>> rows = liveRows.get(table);
    if (rows == null) {
      rows = scope.context().liveRows().readRows(table, selection);
      getExecution().reserveHeap(rows.size() * LiveRows.HEAP_BYTES_PER_ROW);
      // These rows depend on the selection, and the version fixes them.
      if (table != LiveTable.TABLE_STORAGE) {
        liveRows.put(table, rows);
      }
    }
    return rows;
  }

  /** Checks and returns what the views and the repeated values add to the text. */
  ViewExpansion reserveExpansion(ResolvedStatement statement) {
    ViewExpansion expansion = statement.expansion.copy();
    for (ResolvedQuery query : statement.queries) {
      expansion.addCharacters(query.template.body().countRepeatedCharacters(query.arguments));
    }
    reserveHeap(expansion);
    return expansion;
  }

  /** Statements are rendered one at a time, so the longest one counts. */
  void reserveHeap(ViewExpansion expansion) {
    if (expansion.getLength() > reservedLength) {
      getExecution()
          .reserveHeap(HEAP_BYTES_PER_CHARACTER * (expansion.getLength() - reservedLength));
      reservedLength = expansion.getLength();
    }
  }
}
