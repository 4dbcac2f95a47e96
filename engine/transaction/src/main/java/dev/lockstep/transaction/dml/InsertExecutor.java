package dev.lockstep.transaction.dml;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static dev.lockstep.format.schema.Identifiers.quote;
import static dev.lockstep.transaction.sql.SqlText.joinColumns;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.transaction.sql.DmlStatement.CopySourceRow;
import dev.lockstep.transaction.sql.DmlStatement.DoNothing;
import dev.lockstep.transaction.sql.DmlStatement.Insert;
import dev.lockstep.transaction.sql.DmlStatement.OnConflict;
import dev.lockstep.transaction.sql.DmlStatement.QuerySource;
import dev.lockstep.transaction.sql.DmlStatement.UpdateRow;
import dev.lockstep.transaction.sql.DmlStatement.ValuesSource;
import dev.lockstep.transaction.sql.SqlFragment;
import dev.lockstep.transaction.sql.SqlText;
import dev.lockstep.transaction.sql.WithClause;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes one INSERT, with or without ON CONFLICT. */
final class InsertExecutor {
  private static final String PROPOSED = "lockstep_proposed";
  private static final String INPUT = "lockstep_input";
  private static final String EXCLUDED = "excluded";

  /**
   * The rows to insert.
   *
   * @param relation has the physical names and the types of all columns of the table
   * @param listedColumns the columns that the statement gives values for
   */
  private record Input(String relation, List<Column> listedColumns) {}

  private final Workspace workspace;
  private final TableSession session;
  private final ChangeQuery query;
  private final TableSchema schema;
  private final @Nullable Consumer<RowOutcome> outcomeListener;

  InsertExecutor(
      Workspace workspace,
      TableSession session,
      ChangeQuery query,
      @Nullable Consumer<RowOutcome> outcomeListener) {
    this.outcomeListener = outcomeListener;
    this.workspace = workspace;
    this.session = session;
    this.query = query;
    this.schema = query.table().schema();
  }

  long execute(Insert insert) {
    OnConflict onConflict = insert.onConflict();
    WithClause with =
        SharedCtes.storeShared(
            session,
            query.findWithClause(),
            insert.source().listFragments(),
            onConflict == null ? List.of() : onConflict.action().listFragments(onConflict.where()));
    Input proposed = bindInput(insert, with);
    String futureCondition =
        workspace
            .findFutureLimit(query.table())
            .filter(_ -> onConflict != null)
            .map(
                limit ->
                    limit.column().getPhysicalName() + " > " + SqlLiterals.render(limit.maxValue()))
            .orElse(null);
    Input input = futureCondition == null ? proposed : skipRows(proposed, futureCondition);
    String changes =
        onConflict == null
            ? "(SELECT %s FROM %s)"
                .formatted(
                    query.renderInsertion(
                        Maps.toMap(schema.declaredColumns(), Column::getPhysicalName)),
                    input.relation())
            : bindUpsert(input, onConflict, with);
    workspace.getReads().recordScans(session.getScans());
    ChangeApplier applier = new ChangeApplier(workspace, session, changes);
    if (outcomeListener != null && onConflict != null) {
      List<RowOutcome> outcomes = listOutcomes(onConflict, applier.bindWrittenKeys());
      (futureCondition == null ? outcomes : addSkippedOutcomes(outcomes, futureCondition))
          .forEach(outcomeListener);
    }
    return applier.applyInsert();
  }

  /** Evaluates {@code proposed} once, and returns its rows for which {@code condition} fails. */
  private Input skipRows(Input proposed, String condition) {
    createInputTable(PROPOSED, proposed);
    workspace.recordSkippedRows(
        session.countRows("(FROM %s WHERE %s)".formatted(PROPOSED, condition)));
    return new Input(
        "(FROM %s WHERE (%s) IS NOT TRUE ORDER BY rowid)".formatted(PROPOSED, condition),
        proposed.listedColumns());
  }

  private List<RowOutcome> addSkippedOutcomes(List<RowOutcome> outcomes, String condition) {
    Iterator<RowOutcome> remaining = outcomes.iterator();
    return session
        .readTexts(
            "SELECT ((%s) IS TRUE)::VARCHAR FROM %s ORDER BY rowid".formatted(condition, PROPOSED))
        .stream()
        .map(isSkipped -> Boolean.parseBoolean(isSkipped) ? RowOutcome.SKIPPED : remaining.next())
        .toList();
  }

  private void createInputTable(String name, Input input) {
    session.createTypedTable(
        name,
        schema.declaredColumns().stream()
            .collect(toImmutableMap(Column::getPhysicalName, Column::type)),
        input.relation());
  }

  private List<RowOutcome> listOutcomes(OnConflict onConflict, String writtenKeys) {
    String sql =
        """
        SELECT CASE WHEN rowid NOT IN (SELECT min(rowid) FROM %1$s GROUP BY %2$s) THEN '%4$s'
          WHEN rowid IN (SELECT %1$s.rowid FROM %1$s SEMI JOIN %3$s USING (%2$s)) THEN 'WRITTEN'
          ELSE 'SKIPPED' END
        FROM %1$s ORDER BY rowid"""
            .formatted(
                INPUT,
                SqlText.listPhysicalNames(schema.getKeyColumns()),
                writtenKeys,
                onConflict.action() instanceof DoNothing
                    ? RowOutcome.SKIPPED
                    : RowOutcome.DEFERRED);
    return Lists.transform(session.readTexts(sql), RowOutcome::valueOf);
  }

  private Input bindInput(Insert insert, @Nullable WithClause with) {
    List<Column> listedColumns = query.resolveColumns(insert.columns());
    String sql =
        switch (insert.source()) {
          case ValuesSource(var rows) -> renderValues(rows, listedColumns);
          case QuerySource source -> source.query().toString();
        };
    String select = ChangeQuery.addWithClause(with, sql);
    String relation = session.bindPrunedSelect(select, select);
    List<ResultColumn> sourceColumns = session.describe(relation);
    List<String> sourceNames = Lists.transform(sourceColumns, ResultColumn::name);
    List<Column> columns =
        insert.source() instanceof QuerySource source && source.byName()
            ? query.resolveColumns(sourceNames)
            : listedColumns;
    List<String> positionalNames =
        IntStream.range(0, sourceNames.size()).mapToObj(i -> "s" + i).toList();
    List<Boolean> isComputed =
        insert.source() instanceof QuerySource source
            ? query.origins().classifyColumns(source.query(), sourceNames)
            : Collections.nCopies(sourceNames.size(), false);
    Map<Column, String> values =
        query.pairValues(
            columns,
            sourceNames.size(),
            index -> {
              String name = positionalNames.get(index);
              String sourceType = sourceColumns.get(index).type();
              Column column = columns.get(index);
              return ExactCasts.renderColumn(
                  name, sourceType, isComputed.get(index), column, query.table());
            });
    String selectList =
        joinColumns(
            schema.declaredColumns(),
            column ->
                ChangeQuery.renderCast(values.get(column), column)
                    + " AS "
                    + column.getPhysicalName());
    return new Input(
        "(SELECT %s FROM %s AS s(%s))"
            .formatted(selectList, relation, String.join(", ", positionalNames)),
        columns);
  }

  /** Casts each value by itself: a VALUES list would first unify the types of a column's values. */
  private String renderValues(List<List<SqlFragment>> rows, List<Column> columns) {
    rows.forEach(row -> query.checkValueCount(columns, row.size()));
    return rows.stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(
                        i ->
                            ChangeQuery.renderCast(
                                query.renderValue(row.get(i), columns.get(i)), columns.get(i)))
                    .collect(joining(", ", "(", ")")))
        .collect(joining(", ", "VALUES ", ""));
  }

  private String bindUpsert(Input input, OnConflict onConflict, @Nullable WithClause with) {
    checkConflictTarget(onConflict);
    List<Column> keyColumns = schema.getKeyColumns();
    createInputTable(INPUT, input);
    String target = session.exposeEqualRows(INPUT, keyColumns, Filter.all(), Filter.none());
    String rowName = chooseRowName(onConflict);
    String source = exposeInput(renderDeduplication(onConflict), rowName);
    Function<Column, String> renderInput = column -> rowName + "." + quote(column.name());
    String join =
        "JOIN %s ON %s"
            .formatted(
                query.renderTarget(target),
                keyColumns.stream()
                    .map(
                        column ->
                            query.renderTargetColumn(column) + " = " + renderInput.apply(column))
                    .collect(joining(" AND ")));
    String sql =
        "SELECT %s FROM %s ANTI %s"
            .formatted(
                query.renderInsertion(Maps.toMap(schema.declaredColumns(), renderInput::apply)),
                source,
                join);
    if (!(onConflict.action() instanceof DoNothing)) {
      Map<Column, String> values =
          onConflict.action() instanceof UpdateRow(var assignments)
              ? query.bindAssignments(assignments)
              : Maps.toMap(input.listedColumns(), renderInput::apply);
      for (String rows : listUpdateSources(onConflict, rowName, source)) {
        sql +=
            " UNION ALL SELECT %s FROM %s %s WHERE (%s)"
                .formatted(
                    query.renderUpdate(values),
                    rows,
                    join,
                    onConflict.where() == null ? "TRUE" : onConflict.where());
      }
    }
    return session.bindSelect(ChangeQuery.addWithClause(with, sql));
  }

  /**
   * No row may follow one that has updated its key, even if WHERE excludes it. The rows that have a
   * successor are therefore applied twice, which fails if one of them satisfies WHERE.
   */
  private List<String> listUpdateSources(OnConflict onConflict, String rowName, String source) {
    if (onConflict.where() == null || !renderDeduplication(onConflict).isEmpty()) {
      return List.of(source);
    }
    String filter =
        "WHERE rowid NOT IN (SELECT max(rowid) FROM %s GROUP BY %s)"
            .formatted(INPUT, SqlText.listPhysicalNames(schema.getKeyColumns()));
    return session.readTexts("SELECT '' FROM %s %s LIMIT 1".formatted(INPUT, filter)).isEmpty()
        ? List.of(source)
        : List.of(source, exposeInput(filter, rowName));
  }

  /** Returns the name of the proposed row, which only the text of DO UPDATE can refer to. */
  private String chooseRowName(OnConflict onConflict) {
    if (!(onConflict.action() instanceof UpdateRow)) {
      return Scan.EXPOSED_PREFIX + "row";
    }
    if (Ascii.equalsIgnoreCase(query.target().getVisibleName(), EXCLUDED)) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "table %s: the name %s is ambiguous between the target and the proposed row; give the target another alias"
              .formatted(query.table().name(), EXCLUDED));
    }
    return EXCLUDED;
  }

  /** Returns a FROM item in which {@code rowName.column} is a value of the input. */
  private String exposeInput(String filter, String rowName) {
    String rows = "(FROM %s %s)".formatted(INPUT, filter);
    if (schema.findColumn(rowName).isPresent()) {
      return "%s AS %s(%s)"
          .formatted(
              session.exposeRelation(rows),
              rowName,
              joinColumns(schema.declaredColumns(), column -> quote(column.name())));
    }
    // As a struct, the row leaves unqualified names to the target, as in DuckDB.
    String fields =
        joinColumns(schema.declaredColumns(), c -> quote(c.name()) + " := " + c.getPhysicalName());
    return session.exposeRelation(
        "(SELECT struct_pack(%s) AS %s FROM %s)".formatted(fields, rowName, rows));
  }

  /**
   * Of several input rows with one key, DO NOTHING keeps the first, and OR REPLACE is an upsert.
   */
  private String renderDeduplication(OnConflict onConflict) {
    if (onConflict.action() instanceof UpdateRow && outcomeListener == null) {
      return "";
    }
    // QUALIFY row_number() = 1 would do, but DuckDB then returns 0.0 for -0.0 in other columns.
    return "WHERE rowid IN (SELECT %s FROM %s GROUP BY %s)"
        .formatted(
            onConflict.action() instanceof CopySourceRow && outcomeListener == null
                ? SqlText.renderWinningIndex(schema, "rowid")
                : "min(rowid)",
            INPUT,
            SqlText.listPhysicalNames(schema.getKeyColumns()));
  }

  private void checkConflictTarget(OnConflict onConflict) {
    if (!schema.hasPrimaryKey()
        || !(onConflict.keyColumns().isEmpty()
            || Set.copyOf(query.resolveColumns(onConflict.keyColumns()))
                .equals(Set.copyOf(schema.getKeyColumns())))) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "table %s: ON CONFLICT needs the columns of the primary key, which are %s"
              .formatted(
                  query.table().name(), Lists.transform(schema.getKeyColumns(), Column::name)));
    }
  }
}
