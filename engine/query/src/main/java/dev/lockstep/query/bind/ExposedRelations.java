package dev.lockstep.query.bind;

import static java.util.stream.Collectors.joining;

import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The temporary relations of one connection that its statements may read. */
public final class ExposedRelations {
  private final Set<String> names = new HashSet<>();

  void addName(String name) {
    names.add(Identifiers.normalize(name));
  }

  boolean containsName(String name) {
    return !names.isEmpty() && names.contains(Identifiers.normalize(name));
  }

  static String renderName(String name) {
    return "temp.main." + Identifiers.quote(Identifiers.normalize(name));
  }

  static List<ResultColumn> describeColumns(Execution execution, String name) {
    return execution.startQuery("FROM %s LIMIT 0".formatted(renderName(name))).columns();
  }

  /** Returns a subquery with {@code columns} that any connection can plan. */
  static String renderStub(List<ResultColumn> columns) {
    return columns.stream()
        .map(ExposedRelations::renderNull)
        .collect(joining(", ", "(SELECT ", ")"));
  }

  /** The name of an ENUM type lacks its values. */
  public static String renderNull(ResultColumn column) {
    return SqlLiterals.cast("NULL", column.type().equals("ENUM") ? "VARCHAR" : column.type())
        + " AS "
        + Identifiers.quote(column.name());
  }
}
