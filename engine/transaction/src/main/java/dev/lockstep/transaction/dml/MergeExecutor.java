package dev.lockstep.transaction.dml;

import static dev.lockstep.format.schema.Identifiers.quote;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.sql.filter.ConstantFolder;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.DmlStatement.CopySourceRow;
import dev.lockstep.transaction.sql.DmlStatement.DeleteRow;
import dev.lockstep.transaction.sql.DmlStatement.DoNothing;
import dev.lockstep.transaction.sql.DmlStatement.InsertRow;
import dev.lockstep.transaction.sql.DmlStatement.MatchKind;
import dev.lockstep.transaction.sql.DmlStatement.Merge;
import dev.lockstep.transaction.sql.DmlStatement.UpdateRow;
import dev.lockstep.transaction.sql.DmlStatement.WhenClause;
import dev.lockstep.transaction.sql.SqlFragment;
import dev.lockstep.transaction.sql.WithClause;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes one MERGE as a union of joins, one for each WHEN clause or for each kind of match. */
final class MergeExecutor {
  private static final String SOURCE = "lockstep_source";

  /** A WHEN clause. {@code change} is empty for DO NOTHING. */
  private record Branch(@Nullable SqlFragment condition, Optional<String> change) {
    boolean mayBeVolatile() {
      return condition != null && (condition.hasRandomCall() || condition.mayHaveSubquery());
    }

    String renderCase(String result) {
      return " WHEN (%s) THEN %s".formatted(condition == null ? "TRUE" : condition, result);
    }
  }

  private final Workspace workspace;
  private final TableSession session;
  private final ChangeQuery query;

  MergeExecutor(Workspace workspace, TableSession session, ChangeQuery query) {
    this.workspace = workspace;
    this.session = session;
    this.query = query;
  }

  long execute(Merge merge) {
    // The select list of the change query would accept them, and unnest changes its row count.
    if (listClauseFragments(merge).stream().anyMatch(SqlFragment::hasUnnestOrWindowCall)) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "table %s: the clauses of a MERGE can call unnest or a window function only in a subquery; call it in the source"
              .formatted(query.table().name()));
    }
    WithClause with =
        SharedCtes.storeShared(
            session, query.findWithClause(), List.of(merge.source()), listClauseFragments(merge));
    // Every clause must see the same source rows, even if the source is volatile.
    String sourceSql = ChangeQuery.addWithClause(with, "SELECT * FROM " + merge.source());
    session.createTemporaryTable(SOURCE, session.bindPrunedSelect(sourceSql, sourceSql));
    List<ResultColumn> sourceColumns = session.describe(SOURCE);
    Optional<String> sourceTable = merge.findSourceTable().map(TableName::toSql);
    String source =
        session.exposeRelation(SOURCE)
            + sourceTable.map("."::concat).orElse(" AS " + quote(merge.sourceAlias()));
    String sourceQualifier =
        sourceTable.filter(_ -> merge.hasDuplicateName()).orElse(quote(merge.sourceAlias()));
    String target = query.renderTarget(exposeTarget(merge, sourceColumns));
    List<String> selects = new ArrayList<>();
    for (MatchKind kind : MatchKind.values()) {
      String tables =
          switch (kind) {
            case MATCHED -> target + " JOIN " + source;
            case NOT_MATCHED_BY_TARGET -> source + " ANTI JOIN " + target;
            case NOT_MATCHED_BY_SOURCE -> target + " ANTI JOIN " + source;
          };
      List<Branch> branches =
          merge.clauses().stream()
              .filter(clause -> clause.matchKind() == kind)
              .map(
                  clause ->
                      new Branch(
                          clause.condition(), renderChange(clause, sourceQualifier, sourceColumns)))
              .toList();
      selects.addAll(renderSelects(branches, tables + " " + renderJoin(merge)));
    }
    if (selects.isEmpty()) {
      return 0;
    }
    if (selects.size() > 1 && merge.condition() != null) {
      with = storeRandomCtes(with, merge.condition(), target + " JOIN " + source);
    }
    String changes =
        session.bindSelect(ChangeQuery.addWithClause(with, String.join(" UNION ALL ", selects)));
    workspace.getReads().recordScans(session.getScans());
    try {
      return new ChangeApplier(workspace, session, changes).applyChanges();
    } catch (LockstepException e) {
      throw String.valueOf(e.getMessage()).contains("must appear in the GROUP BY clause")
          ? new LockstepException(
              e.getCode(),
              "table %s: the values of a WHEN clause cannot be aggregates, and a subquery must group the columns that it does not aggregate: %s"
                  .formatted(query.table().name(), e.getMessage()),
              e)
          : e;
    }
  }

  /**
   * Each join evaluates the ON {@code condition} again, and all must find the same matches. Stores
   * the CTEs of a random condition, and refuses one that is random even then.
   */
  private @Nullable WithClause storeRandomCtes(
      @Nullable WithClause with, SqlFragment condition, String tables) {
    if (!isRandom(with, condition, tables)) {
      return with;
    }
    WithClause stored =
        SharedCtes.storeShared(session, with, List.of(condition), List.of(condition));
    if (isRandom(stored, condition, tables)) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "table %s: the ON condition of a MERGE with several clauses cannot call a random function or draw a sample, even through a view; move it to the source, a CTE or a WHEN condition"
              .formatted(query.table().name()));
    }
    return stored;
  }

  private boolean isRandom(@Nullable WithClause with, SqlFragment condition, String tables) {
    return condition.hasRandomCall()
        || (condition.mayHaveSubquery()
            && session.hasRandomValue(
                ChangeQuery.addWithClause(
                    SharedCtes.retainReadCtes(with, condition),
                    "SELECT 1 FROM %s ON (%s)".formatted(tables, condition))));
  }

  private static List<SqlFragment> listClauseFragments(Merge merge) {
    return Stream.concat(
            Stream.ofNullable(merge.condition()),
            merge.clauses().stream()
                .flatMap(clause -> clause.action().listFragments(clause.condition()).stream()))
        .toList();
  }

  /** Exposes at least the target rows that affect the result. */
  private String exposeTarget(Merge merge, List<ResultColumn> sourceColumns) {
    List<Filter> filters = new ArrayList<>();
    for (WhenClause clause : merge.clauses()) {
      if (clause.matchKind() == MatchKind.NOT_MATCHED_BY_SOURCE) {
        filters.add(deriveFilter(merge, clause.condition(), sourceColumns));
      }
    }
    if (filters.contains(Filter.all())) {
      return session.exposeTable(Filter.all());
    }
    Filter unmatchedRows = Filter.or(filters);
    Filter condition = deriveFilter(merge, merge.condition(), sourceColumns);
    Map<Column, String> joinColumns = JoinColumns.find(merge, query, sourceColumns);
    if (joinColumns.isEmpty() || session.mayHaveCollation(SOURCE)) {
      return session.exposeTable(Filter.or(List.of(unmatchedRows, condition)));
    }
    String values =
        joinColumns.entrySet().stream()
            .map(
                pair ->
                    "TRY_CAST(%s AS %s) AS %s"
                        .formatted(
                            quote(pair.getValue()),
                            pair.getKey().type(),
                            pair.getKey().getPhysicalName()))
            .collect(joining(", ", "(SELECT ", " FROM " + SOURCE + ")"));
    return session.exposeEqualRows(
        values, List.copyOf(joinColumns.keySet()), condition, unmatchedRows);
  }

  /** Returns the operands of {@code condition} that compare the target with constants. */
  private Filter deriveFilter(
      Merge merge, @Nullable SqlFragment condition, List<ResultColumn> sourceColumns) {
    if (condition == null || merge.hasDuplicateName()) {
      return Filter.all();
    }
    TableName visibleName =
        new TableName(merge.target().table().dataset(), merge.target().getVisibleName());
    return Filter.and(
        condition.splitConjunction().stream()
            .filter(
                operand ->
                    operand.tokens().stream()
                        .noneMatch(token -> mayNameSource(token, merge, sourceColumns)))
            .flatMap(operand -> session.bindPredicate(visibleName, operand.toString()).stream())
            .map(RowPredicate::filter)
            .toList());
  }

  /** A source column takes precedence over a keyword such as current_date, which is a constant. */
  private static boolean mayNameSource(Token token, Merge merge, List<ResultColumn> sourceColumns) {
    return (token.isIdentifier()
            && Ascii.equalsIgnoreCase(token.getUnquotedText(), merge.sourceAlias()))
        || (ConstantFolder.isSessionKeyword(token)
            && sourceColumns.stream()
                .anyMatch(column -> Ascii.equalsIgnoreCase(column.name(), token.text())));
  }

  private static String renderJoin(Merge merge) {
    return merge.condition() != null
        ? "ON (" + merge.condition() + ")"
        : merge.usingColumns().stream()
            .map(Identifiers::quote)
            .collect(joining(", ", "USING (", ")"));
  }

  /** A row of {@code join} belongs to the first of {@code branches} whose condition is true. */
  private static List<String> renderSelects(List<Branch> branches, String join) {
    if (branches.stream().allMatch(branch -> branch.change.isEmpty())) {
      return List.of();
    }
    if (branches.stream().limit(branches.size() - 1).anyMatch(Branch::mayBeVolatile)) {
      // One CASE evaluates each condition once. It runs the subqueries of every value on all rows.
      String cases =
          branches.stream()
              .map(
                  branch ->
                      branch.renderCase(branch.change.map("row(%s)"::formatted).orElse("NULL")))
              .collect(joining());
      return List.of(
          "SELECT unnest(changes.change) FROM (SELECT CASE%s END FROM %s) AS changes(change) WHERE change[1] OR change[2]"
              .formatted(cases, join));
    }
    List<String> selects = new ArrayList<>();
    StringBuilder earlierCases = new StringBuilder();
    for (Branch branch : branches) {
      branch.change.ifPresent(
          change ->
              selects.add(
                  "SELECT %s FROM %s WHERE CASE%s%s END"
                      .formatted(change, join, earlierCases, branch.renderCase("true"))));
      earlierCases.append(branch.renderCase("false"));
    }
    return selects;
  }

  private Optional<String> renderChange(
      WhenClause clause, String sourceQualifier, List<ResultColumn> sourceColumns) {
    return switch (clause.action()) {
      case DoNothing _ -> Optional.empty();
      case DeleteRow _ -> Optional.of(query.renderDeletion());
      case UpdateRow(var assignments) ->
          Optional.of(query.renderUpdate(query.bindAssignments(assignments)));
      case InsertRow(var columns, var values) -> {
        // With a column in the select list, DuckDB refuses an aggregate, which would return a row
        // for no input. The other changes already read the target's columns.
        String column = sourceQualifier + "." + quote(sourceColumns.getFirst().name());
        yield Optional.of(
            "%s IS NULL AND ".formatted(column)
                + query.renderInsertion(query.bindValues(query.resolveColumns(columns), values)));
      }
      case CopySourceRow(boolean byName) -> {
        List<String> sourceNames = Lists.transform(sourceColumns, ResultColumn::name);
        List<Boolean> isComputed = query.origins().classifySourceColumns(sourceNames);
        List<Column> columns = query.resolveColumns(byName ? sourceNames : List.of());
        Map<Column, String> values =
            query.pairValues(
                columns,
                sourceColumns.size(),
                index -> {
                  ResultColumn source = sourceColumns.get(index);
                  String value = sourceQualifier + "." + quote(source.name());
                  return ExactCasts.renderColumn(
                      value,
                      source.type(),
                      isComputed.get(index),
                      columns.get(index),
                      query.table());
                });
        yield Optional.of(
            clause.matchKind() == MatchKind.MATCHED
                ? query.renderUpdate(values)
                : query.renderInsertion(values));
      }
    };
  }
}
