package dev.lockstep.transaction.dml;

import static dev.lockstep.format.schema.Identifiers.quote;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.transaction.sql.DmlStatement.CopySourceRow;
import dev.lockstep.transaction.sql.DmlStatement.DeleteRow;
import dev.lockstep.transaction.sql.DmlStatement.DoNothing;
import dev.lockstep.transaction.sql.DmlStatement.InsertRow;
import dev.lockstep.transaction.sql.DmlStatement.MatchKind;
import dev.lockstep.transaction.sql.DmlStatement.Merge;
import dev.lockstep.transaction.sql.DmlStatement.UpdateRow;
import dev.lockstep.transaction.sql.DmlStatement.WhenClause;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Executes one MERGE as a union of one join for each WHEN clause. */
final class MergeExecutor {
  private static final String SOURCE = "lockstep_source";

  private final Workspace workspace;
  private final TableSession session;
  private final ChangeQuery query;

  MergeExecutor(Workspace workspace, TableSession session, ChangeQuery query) {
    this.workspace = workspace;
    this.session = session;
    this.query = query;
  }

  long execute(Merge merge) {
    // Every clause must see the same source rows, even if the source is volatile.
    session.createTemporaryTable(
        SOURCE, session.bindSelect(query.addWithClause("SELECT * FROM " + merge.source())));
    List<ResultColumn> sourceColumns = session.describe(SOURCE);
    String source = session.exposeRelation(SOURCE) + " AS " + quote(merge.sourceAlias());
    String target =
        session.exposeTable(computeTargetFilter(merge, sourceColumns)) + " AS " + query.getAlias();
    List<String> selects = new ArrayList<>();
    for (int i = 0; i < merge.clauses().size(); i++) {
      WhenClause clause = merge.clauses().get(i);
      String tables =
          switch (clause.matchKind()) {
            case MATCHED -> target + " JOIN " + source;
            case NOT_MATCHED_BY_TARGET -> source + " ANTI JOIN " + target;
            case NOT_MATCHED_BY_SOURCE -> target + " ANTI JOIN " + source;
          };
      String condition = renderCondition(clause, merge.clauses().subList(0, i));
      renderSelect(clause, merge.sourceAlias(), sourceColumns)
          .map(
              select ->
                  "%s FROM %s %s WHERE %s".formatted(select, tables, renderJoin(merge), condition))
          .ifPresent(selects::add);
    }
    if (selects.isEmpty()) {
      return 0;
    }
    String changes = session.bindSelect(query.addWithClause(String.join(" UNION ALL ", selects)));
    workspace.getReads().recordScans(session.getScans());
    return new ChangeApplier(workspace, session, changes).applyChanges();
  }

  /** Returns a filter that every target row that affects the result satisfies. */
  private Filter computeTargetFilter(Merge merge, List<ResultColumn> sourceColumns) {
    if (merge.clauses().stream()
        .anyMatch(clause -> clause.matchKind() == MatchKind.NOT_MATCHED_BY_SOURCE)) {
      return Filter.all();
    }
    Map<Column, String> joinColumns = JoinColumns.find(merge, query, sourceColumns);
    if (joinColumns.isEmpty() || session.mayHaveCollation(SOURCE)) {
      return Filter.all();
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
    return session.computeValueFilter(values, List.copyOf(joinColumns.keySet()));
  }

  private static String renderJoin(Merge merge) {
    return merge.condition() != null
        ? "ON (" + merge.condition() + ")"
        : merge.usingColumns().stream()
            .map(Identifiers::quote)
            .collect(joining(", ", "USING (", ")"));
  }

  /** A row belongs to the first clause of its kind whose condition is true. */
  private static String renderCondition(WhenClause clause, List<WhenClause> earlierClauses) {
    StringBuilder cases = new StringBuilder("CASE");
    earlierClauses.stream()
        .filter(earlier -> earlier.matchKind() == clause.matchKind())
        .forEach(earlier -> cases.append(renderCase(earlier, false)));
    return cases.append(renderCase(clause, true)).append(" END").toString();
  }

  private static String renderCase(WhenClause clause, boolean result) {
    return " WHEN (%s) THEN %s"
        .formatted(clause.condition() == null ? "TRUE" : clause.condition(), result);
  }

  private Optional<String> renderSelect(
      WhenClause clause, String sourceAlias, List<ResultColumn> sourceColumns) {
    return switch (clause.action()) {
      case DoNothing _ -> Optional.empty();
      case DeleteRow _ -> Optional.of(query.renderDeleteSelect());
      case UpdateRow(var assignments) ->
          Optional.of(query.renderUpdateSelect(query.bindAssignments(assignments)));
      case InsertRow(var columns, var values) ->
          Optional.of(
              query.renderInsertSelect(query.bindValues(query.resolveColumns(columns), values)));
      case CopySourceRow(boolean byName) -> {
        List<Column> columns =
            query.resolveColumns(
                byName ? Lists.transform(sourceColumns, ResultColumn::name) : List.of());
        Map<Column, String> values =
            query.pairValues(
                columns,
                sourceColumns.size(),
                index -> {
                  ResultColumn source = sourceColumns.get(index);
                  String value = quote(sourceAlias) + "." + quote(source.name());
                  return query.origins().hasComputedColumns()
                      ? value
                      : ExactCasts.renderCast(value, source.type(), columns.get(index));
                });
        yield Optional.of(
            clause.matchKind() == MatchKind.MATCHED
                ? query.renderUpdateSelect(values)
                : query.renderInsertSelect(values));
      }
    };
  }
}
