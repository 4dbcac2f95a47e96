package dev.lockstep.transaction.sql;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Asks DuckDB for the column names of a part of a statement, with the CTEs in its scope. */
final class SourceDescriber {
  private record Cte(List<Token> definition, boolean isRecursive) {}

  private final Function<String, List<ResultColumn>> describeQuery;
  private final List<Cte> ctes = new ArrayList<>();

  SourceDescriber(Function<String, List<ResultColumn>> describeQuery) {
    this.describeQuery = describeQuery;
  }

  /** Returns a copy, whose further CTEs this one does not see. */
  SourceDescriber openScope() {
    SourceDescriber inner = new SourceDescriber(describeQuery);
    inner.ctes.addAll(ctes);
    return inner;
  }

  void addCte(List<Token> definition, boolean isRecursive) {
    ctes.add(new Cte(definition, isRecursive));
  }

  /**
   * Returns the normalized names of a FROM item or a PIVOT statement, or none if it does not bind
   * by itself, as a lateral one does not.
   */
  List<String> listColumnNames(List<Token> source) {
    StringBuilder sql = new StringBuilder();
    for (Cte cte : ctes) {
      sql.append(cte.isRecursive() ? "WITH RECURSIVE " : "WITH ")
          .append(new SqlFragment(cte.definition()))
          .append(" FROM (");
    }
    sql.append(ColumnTracer.isAt(source, 0, "PIVOT") ? "" : "FROM ")
        .append(new SqlFragment(source))
        .repeat(")", ctes.size());
    try {
      return describeQuery.apply("FROM (" + sql + ")").stream()
          .map(column -> Identifiers.normalize(column.name()))
          .toList();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL && e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw e;
      }
      return List.of();
    }
  }
}
