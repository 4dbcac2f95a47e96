package dev.lockstep.query.bind;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Suppliers;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The temporary relations of one connection that its statements may read. */
public final class ExposedRelations {
  private final Execution execution;
  private final Set<String> names = new HashSet<>();

  /** Returns the columns for the text of each relation. */
  private final Map<String, Supplier<List<ResultColumn>>> describers = new HashMap<>();

  ExposedRelations(Execution execution) {
    this.execution = execution;
  }

  void addName(String name) {
    names.add(Identifiers.normalize(name));
    describers.put(renderName(name), () -> describeColumns(name));
  }

  /** Registers the subquery of a system table, whose scan DuckDB cannot serialize. */
  void addRowSource(String subquery) {
    describers.put(
        subquery, Suppliers.memoize(() -> execution.describeColumns("FROM " + subquery)));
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
    return replaceRelations(
        sql,
        relation ->
            requireNonNull(describers.get(relation)).get().stream()
                .map(ExposedRelations::renderNull)
                .collect(joining(", ", "(SELECT ", ")")));
  }

  /** Replaces each relation in {@code sql} with what {@code renderer} returns for its text. */
  String replaceRelations(String sql, UnaryOperator<String> renderer) {
    String result = sql;
    for (String relation : describers.keySet()) {
      if (sql.contains(relation)) {
        result = result.replace(relation, renderer.apply(relation));
      }
    }
    return result;
  }

  /** The name of an ENUM type lacks its values. */
  public static String renderNull(ResultColumn column) {
    return SqlLiterals.cast("NULL", column.type().equals("ENUM") ? "VARCHAR" : column.type())
        + " AS "
        + Identifiers.quote(column.name());
  }
}
