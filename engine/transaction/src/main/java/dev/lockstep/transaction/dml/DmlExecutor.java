package dev.lockstep.transaction.dml;

import com.google.common.base.Ascii;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.RowPredicate.TransientSql;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.TableScan;
import dev.lockstep.transaction.sql.DmlStatement;
import dev.lockstep.transaction.sql.DmlStatement.Delete;
import dev.lockstep.transaction.sql.DmlStatement.Insert;
import dev.lockstep.transaction.sql.DmlStatement.Merge;
import dev.lockstep.transaction.sql.DmlStatement.Target;
import dev.lockstep.transaction.sql.DmlStatement.Truncate;
import dev.lockstep.transaction.sql.DmlStatement.Update;
import dev.lockstep.transaction.sql.SqlFragment;
import dev.lockstep.transaction.sql.ValueOrigins;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Executes DML statements in a workspace. */
public final class DmlExecutor {
  private record PredicateKey(String condition, List<Column> columns, @Nullable TableName table) {}

  private record Condition(SqlFragment sql, boolean hasSessionKeyword) {
    static Condition parse(String text) {
      SqlFragment sql = SqlFragment.parse(text);
      return new Condition(sql, sql.hasSessionKeyword());
    }
  }

  private final Workspace workspace;
  private final Map<String, Condition> conditions = new HashMap<>();
  private final Map<PredicateKey, Optional<RowPredicate>> predicates = new HashMap<>();

  public DmlExecutor(Workspace workspace) {
    this.workspace = workspace;
  }

  /**
   * Returns the number of affected rows.
   *
   * @param countsDeletedRows false lets a DELETE skip reading the table, and return no count
   */
  public OptionalLong execute(DmlStatement statement, boolean countsDeletedRows) {
    return switch (statement) {
      case Insert insert -> executeInsert(insert, null);
      case Merge merge ->
          runInSession(
              merge,
              merge.target(),
              (query, session) -> new MergeExecutor(workspace, session, query).execute(merge));
      case Update update ->
          runInSession(
              update, update.target(), (query, session) -> executeUpdate(update, query, session));
      case Delete delete -> deleteWithArchives(delete, countsDeletedRows);
      case Truncate(List<TableName> names) -> {
        for (TableName name : names) {
          BoundTable table = workspace.resolveWritableTable(name);
          deleteBlindly(table, RowPredicate.ALL_ROWS);
          new ArchiveDeletes(workspace, table).applyPredicate(RowPredicate.ALL_ROWS);
        }
        yield OptionalLong.empty();
      }
    };
  }

  /** Returns the number of affected rows. {@code Operation.SqlOptions} describes the listener. */
  public OptionalLong executeInsert(Insert insert, @Nullable Consumer<RowOutcome> outcomeListener) {
    return runInSession(
        insert,
        insert.target(),
        (query, session) ->
            new InsertExecutor(workspace, session, query, outcomeListener).execute(insert));
  }

  /** Deletes the rows that match {@code where}, without reading them if it can be stored. */
  public OptionalLong deleteWhere(TableName table, String where) {
    Condition condition = conditions.computeIfAbsent(where, Condition::parse);
    if (condition.hasSessionKeyword()) {
      // A column takes precedence over the keyword, and a cached schema may lack that column.
      // This call refuses cached tables, so the commit is bound again on its snapshot.
      var _ = workspace.getQueryContext();
    }
    return execute(new Delete(new Target(table, null, null), null, condition.sql()), false);
  }

  /** Inserts the rows that {@code select} returns in {@code context}, and returns their count. */
  public long insertQueryResult(BoundTable table, SqlFragment select, QueryContext context) {
    Target target = new Target(table.name(), null, null);
    Insert insert =
        new Insert(target, List.of(), new DmlStatement.QuerySource(select, false), null);
    return runInSession(
            insert,
            target,
            _ -> workspace.openSession(table, context),
            (query, session) -> new InsertExecutor(workspace, session, query, null).execute(insert))
        .orElseThrow();
  }

  private long executeUpdate(Update update, ChangeQuery query, TableSession session) {
    Optional<RowPredicate> predicate =
        findStoredPredicate(update.target(), update.from(), update.where(), session::bindPredicate);
    Optional<TransientSql> rowCondition =
        predicate.isPresent()
            ? Optional.empty()
            : findRowCondition(update.target(), update.from(), update.where(), session);
    String change = query.renderUpdate(query.bindAssignments(update.assignments()));
    String changes = bindChanges(session, query, change, update.from(), update.where());
    List<TableScan> scans = session.getScans();
    // A scan's filter is only a necessary condition, so prefer the exact predicate.
    if (predicate.isPresent() && scans.size() == 1) {
      workspace.getReads().recordRead(query.table(), predicate.get());
    } else {
      session.recordScans(rowCondition);
    }
    ChangeApplier applier = new ChangeApplier(workspace, session, changes);
    return predicate.isPresent() && !query.table().schema().hasPrimaryKey()
        ? applier.applyReplacement(predicate.get())
        : applier.applyChanges();
  }

  private OptionalLong deleteWithArchives(Delete delete, boolean countsRows) {
    BoundTable table = workspace.resolveWritableTable(delete.target().table());
    if (table.schema().listArchivedRollups().isEmpty()) {
      return executeDelete(delete, countsRows);
    }
    ArchiveDeletes archives = new ArchiveDeletes(workspace, table);
    Optional<RowPredicate> predicate =
        findStoredPredicate(
            delete.target(),
            delete.using(),
            delete.where(),
            (name, condition) -> bindPredicate(name, table.schema(), condition));
    if (predicate.isPresent()) {
      archives.applyPredicate(predicate.get());
      return executeDelete(delete, countsRows);
    }
    // A subquery must see neither the table's nor an archive's part of this statement.
    QueryContext previousContext = workspace.getQueryContext();
    OptionalLong rowCount = executeDelete(delete, countsRows);
    archives.applyStatement(delete, previousContext);
    return rowCount;
  }

  private OptionalLong executeDelete(Delete delete, boolean countsRows) {
    BoundTable table = workspace.resolveWritableTable(delete.target().table());
    if (!countsRows) {
      Optional<RowPredicate> predicate =
          findStoredPredicate(
              delete.target(),
              delete.using(),
              delete.where(),
              (name, condition) -> bindPredicate(name, table.schema(), condition));
      if (predicate.isPresent()) {
        deleteBlindly(table, predicate.get());
        return OptionalLong.empty();
      }
    }
    return runInSession(
        delete,
        delete.target(),
        (query, session) -> {
          Optional<RowPredicate> predicate =
              countsRows
                  ? findStoredPredicate(
                      delete.target(), delete.using(), delete.where(), session::bindPredicate)
                  : Optional.empty();
          Optional<TransientSql> rowCondition =
              predicate.isPresent()
                  ? Optional.empty()
                  : findRowCondition(delete.target(), delete.using(), delete.where(), session);
          String changes =
              bindChanges(session, query, query.renderDeletion(), delete.using(), delete.where());
          if (predicate.isEmpty()) {
            session.recordScans(rowCondition);
            return new ChangeApplier(workspace, session, changes).applyDeletions();
          }
          long rowCount = session.countRows(changes);
          workspace.getReads().recordRead(table, predicate.get());
          if (rowCount > 0) {
            workspace.deleteRows(table, predicate.get());
          }
          return rowCount;
        });
  }

  /** The overwrites of a commit often repeat one condition on tables with equal columns. */
  private Optional<RowPredicate> bindPredicate(
      TableName name, TableSchema schema, String condition) {
    boolean mayNameTable =
        condition.contains("\"")
            || Identifiers.normalize(condition).contains(Identifiers.normalize(name.name()));
    return predicates.computeIfAbsent(
        new PredicateKey(condition, schema.declaredColumns(), mayNameTable ? name : null),
        _ -> workspace.getEngine().bindPredicate(name, schema, condition, workspace.getNow()));
  }

  /** A stored predicate takes effect in commit order, so this reads nothing. */
  private void deleteBlindly(BoundTable table, RowPredicate predicate) {
    workspace.deleteRows(table, predicate);
    workspace.getReads().recordClientRead(table, predicate);
  }

  private static Optional<RowPredicate> findStoredPredicate(
      Target target,
      @Nullable SqlFragment otherTables,
      @Nullable SqlFragment where,
      BiFunction<TableName, String, Optional<RowPredicate>> binder) {
    if (otherTables != null) {
      return Optional.empty();
    }
    if (where == null) {
      return Optional.of(RowPredicate.ALL_ROWS);
    }
    return binder.apply(
        new TableName(target.table().dataset(), target.getVisibleName()), where.toString());
  }

  private static Optional<TransientSql> findRowCondition(
      Target target,
      @Nullable SqlFragment otherTables,
      @Nullable SqlFragment where,
      TableSession session) {
    return otherTables != null || where == null || target.withClause() != null
        ? Optional.empty()
        : session.bindRowCondition(target.getVisibleName(), where);
  }

  private static boolean mayRepeatName(@Nullable SqlFragment otherTables, Target target) {
    return otherTables != null
        && otherTables.tokens().stream()
            .anyMatch(
                token -> Ascii.equalsIgnoreCase(token.getUnquotedText(), target.getVisibleName()));
  }

  /** Binds the select list {@code change}, and prunes by the joins and subqueries of its rows. */
  static String bindChanges(
      TableSession session,
      ChangeQuery query,
      String change,
      @Nullable SqlFragment otherTables,
      @Nullable SqlFragment where) {
    String sql = addTables(query, change, otherTables, where);
    // The casts of assigned values have no Java plan, and only a subquery among them reads rows.
    if (SqlFragment.parse(change).mayHaveSubquery()) {
      return session.bindPrunedSelect(sql, sql);
    }
    return otherTables != null || (where != null && where.mayHaveSubquery())
        ? session.bindPrunedSelect(sql, addTables(query, "1", otherTables, where))
        : session.bindSelect(sql);
  }

  /** The target comes last, because DuckDB lets a FROM item see the columns to its left. */
  static String addTables(
      ChangeQuery query,
      String change,
      @Nullable SqlFragment otherTables,
      @Nullable SqlFragment where) {
    if (otherTables != null
        && (SqlFragment.parse(change).hasPositionalReference()
            || (where != null && where.hasPositionalReference()))) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "a positional reference such as #1 is not supported in UPDATE ... FROM or DELETE ... USING; name the column");
    }
    return query.addWithClause(
        ("SELECT " + change)
            + (" FROM " + (otherTables == null ? "" : otherTables + ", ") + query.renderTarget())
            + (where == null ? "" : " WHERE (" + where + ")"));
  }

  private OptionalLong runInSession(
      DmlStatement statement, Target target, ToLongBiFunction<ChangeQuery, TableSession> executor) {
    return runInSession(statement, target, workspace::openSession, executor);
  }

  private OptionalLong runInSession(
      DmlStatement statement,
      Target target,
      Function<BoundTable, TableSession> sessionFactory,
      ToLongBiFunction<ChangeQuery, TableSession> executor) {
    BoundTable table = workspace.resolveWritableTable(target.table());
    boolean hasOtherTables =
        (statement instanceof Update update && mayRepeatName(update.from(), target))
            || (statement instanceof Delete delete && mayRepeatName(delete.using(), target))
            || (statement instanceof Merge merge && merge.hasDuplicateName());
    try (TableSession session = sessionFactory.apply(table)) {
      ValueOrigins origins =
          ValueOrigins.analyzeStatement(
              target,
              statement,
              sql -> workspace.getEngine().describe(workspace.getQueryContext(), sql).columns());
      long rowCount =
          executor.applyAsLong(new ChangeQuery(table, target, origins, hasOtherTables), session);
      if (rowCount == 0) {
        // No write carries the schema that the statement was bound on.
        workspace.getReads().recordClientDefinitionRead(table);
      }
      return OptionalLong.of(rowCount);
    } catch (LockstepException e) {
      throw ExactCasts.translateError(e, table.name());
    }
  }
}
