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
final class ExposedRelations {
  private final Execution execution;
  private final Set<String> names = new HashSet<>();

  ExposedRelations(Execution execution) {
    this.execution = execution;
  }

  void addName(String name) {
    names.add(Identifiers.normalize(name));
  }

  boolean containsName(String name) {
    return names.contains(Identifiers.normalize(name));
  }

  boolean isEmpty() {
    return names.isEmpty();
  }

  static String renderName(String name) {
    return "temp.main." + Identifiers.quote(Identifiers.normalize(name));
  }

  List<ResultColumn> describeColumns(String name) {
    return execution.startQuery("FROM %s LIMIT 0".formatted(renderName(name))).columns();
  }

  /** Returns {@code sql} with equal types, in a form that any connection can plan. */
  String replaceWithStubs(String sql) {
    String result = sql;
    for (String name : names) {
      if (sql.contains(renderName(name))) {
        String stub =
            describeColumns(name).stream()
                .map(ExposedRelations::renderNull)
                .collect(joining(", ", "(SELECT ", ")"));
        result = result.replace(renderName(name), stub);
      }
    }
    return result;
  }

  /** The name of an ENUM type lacks its values. */
  static String renderNull(ResultColumn column) {
    return SqlLiterals.cast("NULL", column.type().equals("ENUM") ? "VARCHAR" : column.type())
        + " AS "
        + Identifiers.quote(column.name());
  }
}
